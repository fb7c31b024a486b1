package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.Optional;

/** An operator who creates the cluster at an earlier format level, and repeats {@code cluster upgrade} from a random time on until it succeeds. */
public final class RandomUpgrade {
    private static final AdminCommand COMMAND = new AdminCommand.UpgradeCluster();

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private boolean isUpgraded;

    public RandomUpgrade(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
    }

    /** Afterwards, every process supports the highest level. */
    public void createCluster(int formatLevel) {
        cluster.getHosts().forEach(host -> host.setMaxFormatLevel(formatLevel));
        cluster.createCluster();
        isUpgraded = formatLevel == FormatLevels.MAX_SUPPORTED;
        if (isUpgraded) {
            return;
        }
        cluster.waitUntilHealthy();
        for (Host host : cluster.getHosts()) {
            host.killProcess();
            host.setMaxFormatLevel(FormatLevels.MAX_SUPPORTED);
            host.startProcess();
            context.scheduler()
                    .runFor(GroupSupervisor.ROUTER_DISCOVERY_MILLIS
                            * MILLISECOND
                            / cluster.getHosts().size());
            cluster.waitUntilHealthy();
        }
        context.recordEvent("upgrade.fromLevel" + cluster.fetchStatus().formatLevel(), formatLevel);
    }

    public void scheduleUpgrade(long maxDelayNanos) {
        if (!isUpgraded) {
            context.scheduler().scheduleAction(context.random().nextLong(maxDelayNanos), this::sendCommand);
        }
    }

    public void waitUntilUpgraded() {
        cluster.waitUntilResolved(() -> isUpgraded ? Optional.empty() : Optional.of("the upgrade has not succeeded"));
    }

    private void sendCommand() {
        cluster.getAdmin().sendCommand(COMMAND, 2 * SECOND, result -> {
            cluster.getAdmin().recordResult(COMMAND, result);
            isUpgraded = result instanceof AdminResult.Done;
            scheduleUpgrade(SECOND);
        });
    }
}
