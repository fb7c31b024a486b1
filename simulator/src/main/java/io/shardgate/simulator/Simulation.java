package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.check.ConvergenceChecker;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.PoolSettings;
import io.shardgate.simulator.cluster.RandomPlacement;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.fault.FaultInjector;
import io.shardgate.simulator.fault.RandomBackup;
import io.shardgate.simulator.fault.RandomBalancing;
import io.shardgate.simulator.fault.RandomMoves;
import io.shardgate.simulator.fault.RandomPools;
import io.shardgate.simulator.fault.RandomUpgrade;
import io.shardgate.simulator.recovery.ArchiveRestoreSimulation;
import io.shardgate.simulator.recovery.BackupReaders;
import io.shardgate.simulator.recovery.RecoverySimulation;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulationContext;
import io.shardgate.simulator.workload.ErasedTags;
import io.shardgate.simulator.workload.ExpiringKeys;
import io.shardgate.simulator.workload.FeatureLoad;
import io.shardgate.simulator.workload.Players;
import io.shardgate.simulator.workload.StaleRouter;
import io.shardgate.simulator.workload.TradeWorkload;
import io.shardgate.simulator.workload.Workload;
import java.util.ArrayList;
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

    private final SimulationContext context;
    private final SeededRandom random;
    private final Features features;
    private final SimulatedCluster cluster;
    private final RandomPlacement placement;
    private final List<String> regions;
    private final Checkers checkers;
    private final Players players;
    private final RandomUpgrade upgrade;
    private final Optional<RandomBackup> backup;
    private final List<FeatureLoad> featureLoads = new ArrayList<>();
    private Optional<BackupReaders> backupReaders = Optional.empty();
    private Optional<ArchiveRestoreSimulation> archiveRestore = Optional.empty();

    private Simulation(SimulationContext context) {
        this.context = context;
        random = context.random();
        features = Features.createRandom(random);
        ClusterSettings settings = ClusterSettings.createRandom(random);
        // The further members of a process join no group before the upgrade.
        if (features.hasSharedProcesses() && features.initialFormatLevel() >= FormatLevels.SHARED_PROCESSES) {
            settings = settings.withMembersPerProcess(random.nextInt(2, 4));
        }
        placement = usesLedgers()
                ? random.chooseElement(List.of(RandomPlacement.NONE, RandomPlacement.REGIONS))
                : RandomPlacement.choosePlacement(random);
        regions = placement.listRegions(settings.groupCount());
        PoolSettings pools = PoolSettings.createRandom(random, settings.shardCount(), regions);
        cluster = new SimulatedCluster(
                context,
                settings.withPlacement(placement.createSettings(random)).withPools(pools));
        placement.assignLocations(cluster);
        configureHosts();
        context.writeTrace(
                () -> features + " " + cluster.getSettings() + " recordLifetime=" + cluster.getRecordLifetime());
        checkers = Checkers.attachTo(cluster);
        cluster.getNetwork().addObserver(new MessageCoverage(context.coverage()));
        players = new Players(cluster, random.nextInt(1, 4));
        upgrade = new RandomUpgrade(cluster);
        backup = features.hasBackup() ? Optional.of(new RandomBackup(cluster, checkers)) : Optional.empty();
        createFeatureLoads();
    }

    /** Runs {@code seed}. The trace, if {@code traceOutput} is not null, does not change the run. */
    public static Result runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        SimulationContext context = new SimulationContext(seed, traceOutput);
        Throwable failure = null;
        try {
            new Simulation(context).runPhases();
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

    /** Returns whether the seed needs clients whose checks hold although writes are lost or tokens are refused. */
    private boolean usesLedgers() {
        return features.hasForcedRecoveries() || features.hasDirectoryRestore() || features.hasGroupReplacement();
    }

    private void configureHosts() {
        cluster.setRecordLifetime(random.chooseElement(List.of(RecordLifetime.values())));
        if (random.nextBoolean(0.4)) {
            cluster.getRouters().getLast().setOrderedTimeout(random.nextLogUniform(100, 1_500));
        }
        if (random.nextBoolean(0.25)) {
            cluster.listStorageHosts().forEach(StorageHost::enableYielding);
        }
        long intervalNanos = features.hasThirdCopyBatching() ? random.nextLogUniform(1, 30) * 1_000_000 : 0;
        cluster.listStorageHosts().forEach(host -> host.setThirdCopyIntervalNanos(intervalNanos));
        if (random.nextBoolean(0.14)) {
            cluster.getRouters().getFirst().preferPrimaryReads();
        }
    }

    private void createFeatureLoads() {
        if (features.hasTrades()) {
            featureLoads.add(new TradeWorkload(cluster, players));
        }
        if (features.hasExpiry()) {
            featureLoads.add(new ExpiringKeys(cluster, players));
        }
        if (features.hasErasure()) {
            featureLoads.add(new ErasedTags(cluster, players));
        }
    }

    private void runPhases() {
        if (usesLedgers()) {
            runRecoveriesAndRestore();
        } else {
            runFaults();
        }
        archiveRestore.ifPresent(restore -> restore.runPhases(players, featureLoads));
    }

    private void checkBackup() {
        backup.ifPresent(RandomBackup::checkRecovery);
        backupReaders.ifPresent(BackupReaders::finishReads);
        archiveRestore =
                backup.filter(_ -> random.nextBoolean()).map(_ -> new ArchiveRestoreSimulation(cluster, placement));
    }

    private void createCluster() {
        upgrade.createCluster(features.initialFormatLevel());
        if (features.hasBalancer() && cluster.getSettings().groupCount() > 1) {
            RandomBalancing.startBalancing(cluster);
        } else if (usesLedgers() || random.nextBoolean(0.9)) {
            cluster.waitUntilHealthy();
        }
        backup.ifPresent(RandomBackup::scheduleSteps);
        backupReaders = backup.map(_ -> new BackupReaders(cluster, players));
        backupReaders.ifPresent(BackupReaders::scheduleReads);
        RandomPools.scheduleCommands(cluster, regions);
    }

    private void runRecoveriesAndRestore() {
        RecoverySimulation recovery = new RecoverySimulation(cluster, featureLoads);
        createCluster();
        upgrade.scheduleUpgrade(features.hasForcedRecoveries() ? 10 * SECOND : SECOND);
        if (features.hasForcedRecoveries()) {
            cluster.getNetwork().addObserver(players.getLosses());
            checkers.shards().setLossTest(players.getLosses()::isSequenceLost);
            recovery.runPhases();
            players.getLosses().endLosses();
        }
        upgrade.waitUntilUpgraded();
        if (features.hasGroupReplacement()) {
            recovery.runGroupReplacement();
        }
        checkBackup();
        // Most of these seeds would otherwise restore no traces of a forced recovery.
        if (!features.hasGroupReplacement() && (features.hasDirectoryRestore() || random.nextBoolean())) {
            recovery.runRestore();
        }
    }

    private void runFaults() {
        players.countWrites();
        Workload workload = new Workload(cluster, players);
        if (features.hasFullTokens()) {
            workload.fillTokens();
        }
        if (random.nextBoolean()) {
            workload.startSplitReaders();
        }
        StaleRouter staleRouter = new StaleRouter(cluster, players, checkers.shards());
        IntConsumer burstStarter = shardId -> {
            workload.startBurst(shardId);
            featureLoads.forEach(FeatureLoad::startBurst);
        };
        FaultInjector faults = new FaultInjector(cluster, () -> burstStarter.accept(-1));
        RandomMoves moves = new RandomMoves(cluster, burstStarter);
        createCluster();

        long durationNanos = random.nextLogUniform(2000 * MILLISECOND, 12 * SECOND);
        workload.startLoad(durationNanos / OPERATION_COUNT, OPERATION_COUNT);
        featureLoads.forEach(load -> load.startLoad(durationNanos));
        staleRouter.startProcess();
        faults.startInjection();
        moves.startMoves();
        upgrade.scheduleUpgrade(durationNanos);
        context.scheduler().runFor(durationNanos);

        context.writeTrace(() -> "* recovery phase");
        faults.stopInjection();
        faults.recoverBlockedGroups();
        moves.stopMoves();
        workload.stopLoad();
        featureLoads.forEach(FeatureLoad::stopLoad);
        staleRouter.killProcess();
        upgrade.waitUntilUpgraded();
        cluster.waitUntilResolved(() -> cluster.getAdmin().hasRunningCommand()
                ? Optional.of("an administrative command has not ended")
                : Optional.empty());
        cluster.runCommand(new AdminCommand.SetBalancer(false), AdminResult.Balancer.class);
        RandomPools.waitUntilAdded(cluster);
        cluster.waitUntilHealthy();
        workload.checkFinalState();
        featureLoads.forEach(FeatureLoad::checkFinalState);
        ConvergenceChecker.waitUntilConverged(cluster);
        checkBackup();
    }
}
