package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage;
import io.shardgate.simulator.cluster.AdminHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Makes the balancer move shards during the faults, which last for less time than it measures before a move. */
public final class RandomBalancing {
    private static final int COMMAND_COUNT = 6;

    private RandomBalancing() {}

    /**
     * Empties a group unless a region may need it, runs until the balancer is about to refill it, and schedules pins, dry runs and
     * rebalances. With fewer shards than groups, the balancer also splits.
     */
    public static void startBalancing(SimulatedCluster cluster) {
        SimulationContext context = cluster.getContext();
        SeededRandom random = context.random();
        AdminHost admin = cluster.getAdmin();
        cluster.waitUntilHealthy();
        if (cluster.getSettings().pools().initialPools().stream()
                .allMatch(pool -> pool.region().isEmpty())) {
            cluster.runCommand(new AdminCommand.DrainGroup(0), AdminResult.Done.class);
            cluster.runCommand(new AdminCommand.CancelDrain(0), AdminResult.Done.class);
        }
        context.scheduler().runFor(20 * SECOND);
        countAutomaticSplits(cluster);
        AdminCommand start = new AdminCommand.SetBalancer(true);
        context.recordEvent("balancer.started", cluster.runCommand(start, AdminResult.Balancer.class));
        for (int index = 0; index < COMMAND_COUNT; index++) {
            int shardId = random.nextInt(cluster.getSettings().shardCount());
            AdminCommand command = random.chooseElement(List.of(
                    new AdminCommand.PinShard(shardId),
                    new AdminCommand.UnpinShard(shardId),
                    new AdminCommand.PreviewBalancer(),
                    new AdminCommand.RebalanceGroups()));
            context.scheduler()
                    .scheduleAction(
                            random.nextLong(4 * SECOND),
                            () -> admin.sendCommand(
                                    command, 2 * SECOND, result -> admin.recordResult(command, result)));
        }
    }

    private static void countAutomaticSplits(SimulatedCluster cluster) {
        Set<Integer> knownShardIds = new HashSet<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof AdminRequest request
                    && request.command() instanceof AdminCommand.SplitShard split) {
                knownShardIds.add(split.shardId());
            } else if (envelope.message() instanceof ControlMessage.SplitRequest request
                    && request.isSwitchDue()
                    && knownShardIds.add(request.route().shardId())) {
                cluster.getContext().recordEvent("balancer.split", request.route());
            }
        });
    }
}
