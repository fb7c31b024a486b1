package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.cluster.RandomPlacement;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.fault.RandomBackup;
import io.shardgate.simulator.fault.RandomBalancing;
import io.shardgate.simulator.fault.RandomMoves;
import io.shardgate.simulator.fault.RandomPools;
import io.shardgate.simulator.recovery.RecoverySimulation;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.ExpiringKeys;
import io.shardgate.simulator.workload.Players;
import io.shardgate.simulator.workload.StaleRouter;
import io.shardgate.simulator.workload.TradeWorkload;
import io.shardgate.simulator.workload.Workload;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One seeded run: it creates a cluster, injects faults under load, and then requires the cluster to recover. */
public final class Simulation {
    private static final int OPERATION_COUNT = 200;

    /**
     * The result of a run.
     *
     * @param failure the violation or unexpected exception that ended the run, if any
     * @param fingerprint a hash of the time and order of all events
     */
    public record Result(
            long seed,
            @Nullable Throwable failure,
            long simulatedNanos,
            long eventCount,
            long fingerprint,
            SortedMap<String, Long> coverage) {}

    private Simulation() {}

    /** Runs {@code seed}. The trace, if {@code traceOutput} is not null, does not change the run. */
    public static Result runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        SimulationContext context = new SimulationContext(seed, traceOutput);
        Throwable failure = null;
        try {
            runPhases(context, seed);
        } catch (AssertionError | RuntimeException | StackOverflowError e) {
            failure = e;
        }
        Scheduler scheduler = context.scheduler();
        return new Result(
                seed,
                failure,
                scheduler.getNowNanos(),
                scheduler.getEventCount(),
                scheduler.getFingerprint(),
                context.coverage().getCounts());
    }

    static boolean hasForcedRecoveries(long seed) {
        return Math.floorMod(seed, 10) == 3;
    }

    static boolean hasBackup(long seed) {
        return Math.floorMod(seed, 3) == 1;
    }

    private static boolean hasThirdCopyBatching(long seed) {
        return Math.floorMod(seed, 7) == 5;
    }

    static boolean hasTrades(long seed) {
        return Math.floorMod(seed, 4) < 2;
    }

    private static void runPhases(SimulationContext context, long seed) {
        SeededRandom random = context.random();
        ClusterSettings settings = ClusterSettings.createRandom(random);
        RandomPlacement placement = hasForcedRecoveries(seed)
                ? random.chooseElement(List.of(RandomPlacement.NONE, RandomPlacement.REGIONS))
                : RandomPlacement.choosePlacement(random);
        List<String> regions = placement.listRegions(settings.groupCount());
        PoolSettings pools = PoolSettings.createRandom(random, settings.shardCount(), regions);
        SimulatedCluster cluster = new SimulatedCluster(
                context,
                settings.withPlacement(placement.createSettings(random)).withPools(pools));
        placement.assignLocations(cluster);
        cluster.setRecordLifetime(random.chooseElement(List.of(RecordLifetime.values())));
        context.writeTrace(() -> cluster.getSettings() + " recordLifetime=" + cluster.getRecordLifetime());
        if (random.nextBoolean(0.4)) {
            cluster.getRouters().getLast().setOrderedTimeout(random.nextLogUniform(100, 1_500));
        }
        if (hasThirdCopyBatching(seed)) {
            long intervalNanos = random.nextLogUniform(1, 30) * 1_000_000;
            cluster.listStorageHosts().forEach(host -> host.setThirdCopyIntervalNanos(intervalNanos));
            cluster.getRouters().getFirst().preferPrimaryReads();
        }
        Checkers checkers = Checkers.attachTo(cluster);
        cluster.getNetwork().addObserver(new MessageCoverage(context.coverage()));
        Optional<RandomBackup> backup =
                hasBackup(seed) ? Optional.of(new RandomBackup(cluster, checkers)) : Optional.empty();
        backup.ifPresent(RandomBackup::scheduleSteps);
        if (hasForcedRecoveries(seed)) {
            RandomPools.scheduleCommands(cluster, regions);
            RecoverySimulation recovery = new RecoverySimulation(cluster);
            recovery.runPhases();
            backup.ifPresent(RandomBackup::checkRecovery);
            recovery.runRestore();
            return;
        }
        Players players = new Players(cluster, random.nextInt(1, 4));
        Workload workload = new Workload(cluster, players);
        StaleRouter staleRouter = new StaleRouter(cluster, players, checkers.shards());
        Optional<TradeWorkload> trades =
                hasTrades(seed) ? Optional.of(new TradeWorkload(cluster, players)) : Optional.empty();
        IntConsumer burstStarter = shardId -> {
            workload.startBurst(shardId);
            trades.ifPresent(TradeWorkload::startBurst);
        };
        FaultInjector faults = new FaultInjector(cluster, () -> burstStarter.accept(-1));
        RandomMoves moves = new RandomMoves(cluster, burstStarter);

        cluster.createCluster();
        if (Math.floorMod(seed, 10) == 7
                && pools.initialPools().stream().allMatch(pool -> pool.region().isEmpty())
                && settings.groupCount() > 1
                && settings.shardCount() >= settings.groupCount()) {
            RandomBalancing.startBalancing(cluster);
        } else if (random.nextBoolean(0.9)) {
            cluster.waitUntilHealthy();
        }

        long durationNanos = random.nextLogUniform(2000 * MILLISECOND, 12 * SECOND);
        workload.startLoad(durationNanos / OPERATION_COUNT, OPERATION_COUNT);
        ExpiringKeys expiringKeys = new ExpiringKeys(cluster, players);
        if (Math.floorMod(seed, 2) == 0) {
            expiringKeys.startLoad(durationNanos);
        }
        trades.ifPresent(load -> load.startLoad(3 * durationNanos / OPERATION_COUNT));
        staleRouter.startProcess();
        faults.startInjection();
        moves.startMoves();
        RandomPools.scheduleCommands(cluster, regions);
        context.scheduler().runFor(durationNanos);

        context.writeTrace(() -> "* recovery phase");
        faults.stopInjection();
        faults.recoverBlockedGroups();
        moves.stopMoves();
        workload.stopLoad();
        expiringKeys.stopLoad();
        trades.ifPresent(TradeWorkload::stopLoad);
        staleRouter.killProcess();
        cluster.waitUntilResolved(() -> cluster.getAdmin().hasRunningCommand()
                ? Optional.of("an administrative command has not ended")
                : Optional.empty());
        cluster.runCommand(new AdminCommand.SetBalancer(false), AdminResult.Balancer.class);
        RandomPools.waitUntilAdded(cluster);
        cluster.waitUntilHealthy();
        workload.checkFinalState();
        expiringKeys.checkFinalState();
        trades.ifPresent(TradeWorkload::checkFinalState);
        ConvergenceChecker.waitUntilConverged(cluster);
        backup.ifPresent(RandomBackup::checkRecovery);
    }
}
