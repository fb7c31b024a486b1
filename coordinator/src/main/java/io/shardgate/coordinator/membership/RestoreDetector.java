package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the forced recovery that a restore needs at a format level without restart skips, if a router proves that restore. */
record RestoreDetector(CoordinatorContext context, ClusterState state) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDetector.class);

    /** Returns whether a router may yet report a later term of {@code group}. */
    boolean isAwaitingRouters(Group group) {
        return context.getMillis() < GroupSupervisor.ROUTER_DISCOVERY_MILLIS && state.mayBeRestored(group);
    }

    /** Gives up no write: with all three disks, the recovery chooses the log that an ordinary appointment would. */
    void startRecoveryIfRestored(Group group, long routerTerm) {
        int diskCount = group.listNodes(
                        node -> node.isActive() && !node.getHeartbeat().isBlank())
                .size();
        if (state.mayBeRestored(group)
                && diskCount == 3
                && routerTerm > group.getAllocatedTerm()
                && AppointmentRule.canAppoint(group)) {
            LOGGER.warn(
                    "groupId={} was restored from a backup: a router knows term={}, but no disk does",
                    group.id,
                    routerTerm);
            state.saveCluster(state.getRecord().withMinRecoveredGeneration(context.getWallClockSeconds()));
            group.updateRecord(stored -> stored.withRecovering(true));
        }
    }
}
