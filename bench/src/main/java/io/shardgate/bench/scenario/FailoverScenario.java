package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createTarget;

import io.shardgate.bench.ClusterControl.Group;
import io.shardgate.bench.ClusterControl.Topology;
import io.shardgate.bench.load.LatencyLog;
import io.shardgate.bench.load.LatencyLog.Interval;
import io.shardgate.bench.load.LatencyLog.StreamLogs;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.Latency;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Injects faults into the first group of a local cluster, and measures the gap in its acknowledged writes. */
final class FailoverScenario implements Scenario {
    private static final double DEFAULT_RATE = 20_000;
    private static final String FAULTY_STREAM = "faulty";
    private static final String OTHER_STREAM = "other";
    private static final String BASELINE_PREFIX = "before ";
    private static final Duration PHASE_DURATION = Duration.ofSeconds(3);
    /** A gap starts at an acknowledged write, so a phase needs some before its fault. */
    private static final Duration FAULT_DELAY = Duration.ofMillis(300);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final double MAX_P99_RATIO = 1.2;

    /** From this time after a kill, the group's p99 must be within {@link #MAX_RECOVERED_P99_RATIO} of that before. */
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(1);

    private static final double MAX_RECOVERED_P99_RATIO = 2;

    private enum Fault {
        /** The control: how much the figures differ between two phases on this machine anyway. */
        NONE("no fault", Double.POSITIVE_INFINITY, false),
        SWITCHOVER("switchover", 50, false),
        PAUSED_FOLLOWER("paused follower", 300, true),
        PAUSED_PRIMARY("paused primary", 1_500, true),
        KILLED_PRIMARY("killed primary", 500, true);

        final String phaseName;
        final double maxGapMillis;
        final boolean isLimitRequired;

        Fault(String phaseName, double maxGapMillis, boolean isLimitRequired) {
            this.phaseName = phaseName;
            this.maxGapMillis = maxGapMillis;
            this.isLimitRequired = isLimitRequired;
        }
    }

    private final List<Long> killNanos = new ArrayList<>();
    private int groupId;

    /** While the servers still compile, the phases before a fault are slow, which would hide its effect. */
    @Override
    public Duration getDefaultWarmUp() {
        return Duration.ofSeconds(30);
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        Topology topology = run.refreshTopology();
        Group group = topology.groups().getFirst();
        groupId = group.id();
        if (!group.isHealthy()) {
            throw new IllegalArgumentException("groupId=" + groupId + " must be healthy before faults are injected");
        }
        run.findProcess(group.primary());
        List<Integer> shardGroupIds = topology.shardGroupIds();
        if (!shardGroupIds.contains(groupId) || shardGroupIds.stream().allMatch(id -> id == groupId)) {
            throw new IllegalArgumentException(
                    "the failover scenario needs shards on groupId=" + groupId + " and on another group");
        }
        run.getContext().enableLatencyLogs(FAULTY_STREAM);
        IntPredicate isFaulty = shardId -> shardGroupIds.get(shardId) == groupId;
        return List.of(createStream(run, FAULTY_STREAM, isFaulty), createStream(run, OTHER_STREAM, isFaulty.negate()));
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        for (Fault fault : Fault.values()) {
            for (int trial = 0; trial < run.scenarioOptions.getTrialCount(); trial++) {
                waitUntilHealthy(run);
                run.beginPhase(BASELINE_PREFIX + fault.phaseName);
                Thread.sleep(PHASE_DURATION);
                run.beginPhase(fault.phaseName);
                Thread.sleep(FAULT_DELAY);
                runTrial(run, fault, waitUntilHealthy(run));
            }
        }
        waitUntilHealthy(run);
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        List<Check> checks = new ArrayList<>();
        for (Fault fault : Fault.values()) {
            List<PhaseReport> trials = listPhases(report, fault.phaseName);
            List<PhaseReport> baselines = listPhases(report, BASELINE_PREFIX + fault.phaseName);
            if (fault != Fault.NONE) {
                checks.add(checkWriteGap(fault, trials));
            }
            checks.addAll(compareP99(fault, "read", StreamReport::reads, trials, baselines));
            checks.addAll(compareP99(fault, "write", StreamReport::writes, trials, baselines));
        }
        StreamLogs logs = run.getContext().enableLatencyLogs(FAULTY_STREAM);
        checks.add(checkRecovery(run, "read", logs.reads()));
        checks.add(checkRecovery(run, "write", logs.writes()));
        return checks;
    }

    private Check checkRecovery(BenchRun run, String kind, LatencyLog log) {
        Latency before = summarizeAroundKills(log, PHASE_DURATION.negated(), FAULT_DELAY.negated());
        Latency after = summarizeAroundKills(log, RECOVERY_TIME, PHASE_DURATION.minus(FAULT_DELAY));
        double ratio = Check.divideP99(after, before);
        return new Check(
                Fault.KILLED_PRIMARY.phaseName + ": " + kind + " p99 from 1 s after the kill / before",
                run.getContext().dataset.hasRealPlayers(),
                ratio,
                MAX_RECOVERED_P99_RATIO,
                ratio <= MAX_RECOVERED_P99_RATIO);
    }

    private Latency summarizeAroundKills(LatencyLog log, Duration startOffset, Duration endOffset) {
        return Latency.summarizeMicros(log.createHistogram(killNanos.stream()
                .map(nanos -> new Interval(nanos + startOffset.toNanos(), nanos + endOffset.toNanos()))
                .toList()));
    }

    private static LoadStream createStream(BenchRun run, String name, IntPredicate isShardIncluded) {
        WorkloadOptions options = run.workloadOptions;
        int[] playerIds =
                HotShardScenario.selectPlayers(run.getContext(), (options.getPlayerCount() + 1) / 2, isShardIncluded);
        return options.createStream(
                run.getContext(), name, playerIds, options.getRate(DEFAULT_RATE) / 2, 0, options.createMix(0));
    }

    private void runTrial(BenchRun run, Fault fault, Group group) throws IOException, InterruptedException {
        switch (fault) {
            case NONE -> finishPhase(run);
            case SWITCHOVER -> {
                run.getCluster().switchPrimary(groupId);
                finishPhase(run);
            }
            case PAUSED_FOLLOWER, PAUSED_PRIMARY -> {
                String nodeId = fault == Fault.PAUSED_PRIMARY ? group.primary() : group.syncFollower();
                try (ProcessPause _ = new ProcessPause(run.findProcess(nodeId))) {
                    finishPhase(run);
                }
            }
            case KILLED_PRIMARY -> {
                run.findProcess(group.primary()).destroyForcibly();
                killNanos.add(System.nanoTime());
                finishPhase(run);
                run.getCluster().startNode(group.primary());
            }
        }
    }

    private static void finishPhase(BenchRun run) throws InterruptedException {
        Thread.sleep(PHASE_DURATION.minus(FAULT_DELAY));
        run.endPhase();
    }

    private Group waitUntilHealthy(BenchRun run) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + BenchRun.RECOVERY_TIMEOUT.toNanos();
        do {
            Group group = run.refreshTopology().groups().getFirst();
            if (group.isHealthy()) {
                return group;
            }
            Thread.sleep(POLL_INTERVAL);
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new IOException(
                "groupId=" + groupId + " is not healthy after " + BenchRun.RECOVERY_TIMEOUT.toSeconds() + " s");
    }

    private static List<PhaseReport> listPhases(BenchReport report, String name) {
        return report.phases().stream()
                .filter(phase -> phase.name().equals(name))
                .toList();
    }

    private Check checkWriteGap(Fault fault, List<PhaseReport> trials) {
        double gapMillis = trials.stream()
                .mapToDouble(trial -> trial.longestWriteGapMillisByGroup().getOrDefault(groupId, trial.seconds() * 1e3))
                .max()
                .orElseThrow();
        String name = fault.phaseName + ": longest write gap (ms)";
        return new Check(name, fault.isLimitRequired, gapMillis, fault.maxGapMillis, gapMillis <= fault.maxGapMillis);
    }

    private static List<Check> compareP99(
            Fault fault,
            String kind,
            Function<StreamReport, Latency> selector,
            List<PhaseReport> trials,
            List<PhaseReport> baselines) {
        double[] trialMillis = listSortedP99(trials, selector);
        double[] baselineMillis = listSortedP99(baselines, selector);
        int worstIndex = trials.size() - 1;
        int medianIndex = trials.size() / 2;
        return List.of(
                createTarget(
                        fault.phaseName + ": other groups' worst " + kind + " p99 (ms)",
                        trialMillis[worstIndex],
                        MAX_P99_RATIO * baselineMillis[worstIndex]),
                createTarget(
                        fault.phaseName + ": other groups' median " + kind + " p99 (ms)",
                        trialMillis[medianIndex],
                        MAX_P99_RATIO * baselineMillis[medianIndex]));
    }

    private static double[] listSortedP99(List<PhaseReport> phases, Function<StreamReport, Latency> selector) {
        return phases.stream()
                .mapToDouble(
                        phase -> selector.apply(phase.findStream(OTHER_STREAM)).p99Millis())
                .sorted()
                .toArray();
    }
}
