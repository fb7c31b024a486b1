package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.simulator.cluster.AdminHost;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.List;

/** An operator who adds pools and changes their bindings during the faults, and does not wait for either. */
public final class RandomPools {
    private static final long COMMAND_PERIOD_NANOS = 6 * SECOND;

    private RandomPools() {}

    public static void scheduleCommands(SimulatedCluster cluster, List<String> regions) {
        SeededRandom random = cluster.getContext().random();
        PoolSettings pools = cluster.getSettings().pools();
        pools.addedPools().forEach(pool -> scheduleCommand(cluster, new AdminCommand.AddPool(pool)));
        for (PoolSpecification pool : pools.initialPools()) {
            while (!regions.isEmpty() && random.nextBoolean(0.4)) {
                scheduleCommand(
                        cluster,
                        new AdminCommand.BindPool(
                                pool.name(), random.nextBoolean(0.2) ? "" : random.chooseElement(regions)));
            }
        }
    }

    /** Waits until no proposal is left. A rollback of the metadata may have lost one that no group had stored. */
    public static void waitUntilAdded(SimulatedCluster cluster) {
        cluster.waitUntilResolved(() -> cluster.fetchStatus().problems().stream()
                .filter(problem -> problem.contains("is being added"))
                .findFirst());
    }

    private static void scheduleCommand(SimulatedCluster cluster, AdminCommand command) {
        SimulationContext context = cluster.getContext();
        AdminHost admin = cluster.getAdmin();
        context.scheduler()
                .scheduleAction(
                        1 + context.random().nextLong(COMMAND_PERIOD_NANOS),
                        () -> admin.sendCommand(command, 4 * SECOND, result -> admin.recordResult(command, result)));
    }
}
