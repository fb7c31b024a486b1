package io.shardgate.bench.scenario;

import static io.shardgate.bench.report.Check.createRequirement;
import static io.shardgate.bench.report.Check.createTarget;

import io.shardgate.bench.driver.Dataset;
import io.shardgate.bench.load.LoadContext;
import io.shardgate.bench.load.LoadStream;
import io.shardgate.bench.load.Mix;
import io.shardgate.bench.options.WorkloadOptions;
import io.shardgate.bench.report.BenchReport;
import io.shardgate.bench.report.Check;
import io.shardgate.bench.report.MovesReport;
import io.shardgate.bench.report.MovesReport.MoveReport;
import io.shardgate.bench.report.PhaseReport;
import io.shardgate.bench.report.PhaseReport.StreamReport;
import io.shardgate.bench.scenario.MoveWindows.Window;
import io.shardgate.bench.scenario.ShardMover.Move;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One shard takes mostly purchases, while the other shards take the mixed workload. Moves of that shard alternate with
 * equally long control windows, so that both see the same noise of the machine.
 */
final class HotShardScenario implements Scenario {
    private static final double DEFAULT_RATE = 8000;
    static final String HOT_STREAM = "hot";
    private static final String BACKGROUND_STREAM = "background";
    private static final String REFUSED_WRITE = "write NOT_APPLIED TRYAGAIN";

    private static final Duration MAX_AFTER_SWITCH = Duration.ofSeconds(10);

    /** Sampling the servers for a new phase delays requests, as does a change of shard. No window may include that. */
    private static final Duration TRANSITION_TIME = Duration.ofMillis(500);

    /** Keeps 200 moves of a small shard within a few minutes. */
    private static final Duration SHORT_AFTER_SWITCH = Duration.ofMillis(300);

    /**
     * Request records grow a hot shard by about 30 MB a minute. Each move would thus lengthen the next one, and the run
     * time would be exponential in the number of moves. So the load continues on another shard after this many.
     */
    private static final int MOVES_PER_SMALL_SHARD = 25;

    private final MoveWindows windows = new MoveWindows();
    private int firstShardId;

    /** The shards from {@link #firstShardId} on that are hot, one after the other. */
    private int hotShardCount = 1;

    private int hotPlayerCount;

    /** Returns the lowest {@code playerCount} player IDs whose shard {@code isShardIncluded} accepts. */
    static int[] selectPlayers(LoadContext context, long playerCount, IntPredicate isShardIncluded) {
        int[] playerIds = IntStream.range(0, Integer.MAX_VALUE)
                .filter(playerId -> isShardIncluded.test(context.computeShardId(playerId)))
                .limit(playerCount)
                .toArray();
        if (playerIds.length < playerCount) {
            throw new IllegalArgumentException(
                    "too few player IDs for playerCount=" + playerCount + "; increase --profile-size");
        }
        return playerIds;
    }

    @Override
    public List<LoadStream> createStreams(BenchRun run) throws IOException {
        if (run.workloadOptions.getGeneratorIndex() == 0) {
            run.mover.checkGroupCount();
        }
        LoadContext context = run.getContext();
        WorkloadOptions options = run.workloadOptions;
        firstShardId = run.scenarioOptions.getShardId(context.driver.getShardCount());
        boolean hasRealPlayers = context.dataset.hasRealPlayers();
        if (!hasRealPlayers && !run.scenarioOptions.hasShardOptions() && options.getGeneratorCount() == 1) {
            int neededCount = Math.ceilDiv(run.scenarioOptions.getMoveCount(), MOVES_PER_SMALL_SHARD);
            hotShardCount = Math.clamp(context.driver.getShardCount() / 2, 1, neededCount);
        }
        Dataset.Parameters parameters = context.dataset.getParameters();
        long hotCount = hasRealPlayers
                ? run.scenarioOptions.getShardBytes(2_000_000_000) / parameters.playerBytes()
                : run.scenarioOptions.getShardBytes(2_000_000) / parameters.profileBytes();
        double writeRate = options.getRate(DEFAULT_RATE);
        double loginRate = hasRealPlayers ? run.scenarioOptions.getLoginRate(30) : 0;
        double readRate = run.scenarioOptions.getReadRate(hasRealPlayers ? 4000 : 1000) + loginRate;
        Mix mix = options.createHotMix().withWriteShare(writeRate / (writeRate + readRate));
        if (hasRealPlayers && readRate > 0) {
            mix = mix.withLoginShare(loginRate / readRate);
        }
        List<LoadStream> streams = new ArrayList<>();
        int[] hotIds = selectPlayers(context, Math.max(1, hotCount), id -> id == firstShardId);
        hotPlayerCount = hotIds.length;
        streams.add(options.createStream(run.getContext(), HOT_STREAM, hotIds, writeRate + readRate, 0, mix));
        context.enableLatencyLogs(HOT_STREAM);
        double backgroundRate = run.scenarioOptions.getBackgroundRate();
        if (backgroundRate > 0 && context.driver.getShardCount() > 1) {
            int otherCount = hasRealPlayers ? options.getPlayerCount(500) : options.getPlayerCount();
            int[] otherIds =
                    selectPlayers(context, otherCount, id -> id < firstShardId || id >= firstShardId + hotShardCount);
            streams.add(options.createStream(
                    run.getContext(), BACKGROUND_STREAM, otherIds, backgroundRate, 0, options.createMix(0)));
        }
        return streams;
    }

    @Override
    public void runPhases(BenchRun run) throws IOException, InterruptedException {
        List<int[]> laterPlayerIds = createLaterPlayers(run);
        try (LagInjector injector = new LagInjector(run)) {
            injector.injectRequestedLag();
            run.runPhase("without moves", false);
            PhaseRecorder phase = run.beginPhase("with moves");
            phase.runControlInterval(TRANSITION_TIME.toNanos());
            long baselineStartNanos = System.nanoTime();
            phase.runControlInterval(run.workloadOptions.getDuration().toNanos() / 2);
            int moveCount = run.scenarioOptions.getMoveCount();
            int movesPerShard = Math.ceilDiv(moveCount, hotShardCount);
            for (int index = 0; index < moveCount; index++) {
                if (index > 0 && index % movesPerShard == 0) {
                    run.getContext().replacePlayers(HOT_STREAM, laterPlayerIds.removeFirst());
                    phase.runControlInterval(TRANSITION_TIME.toNanos());
                }
                Window window = runMove(run, firstShardId + index / movesPerShard, index, baselineStartNanos);
                windows.addWindow(window);
                if (run.mover.hasTimedOutMove()) {
                    phase.runControlInterval(TRANSITION_TIME.toNanos());
                    break;
                }
                phase.runControlInterval(window.endNanos() - window.startNanos());
                baselineStartNanos = window.endNanos();
            }
        }
    }

    /** Creates the players of each hot shard but the first. */
    private List<int[]> createLaterPlayers(BenchRun run) throws IOException, InterruptedException {
        List<int[]> playerIdsByShard = new ArrayList<>();
        for (int offset = 1; offset < hotShardCount; offset++) {
            int shardId = firstShardId + offset;
            int[] playerIds = selectPlayers(run.getContext(), hotPlayerCount, id -> id == shardId);
            run.requests.runTasks(
                    "create the players", playerIds.length, index -> run.requests.createPlayer(playerIds[index]));
            IntStream.of(playerIds).forEach(run.extraPlayerIds::set);
            playerIdsByShard.add(playerIds);
        }
        return playerIdsByShard;
    }

    /** Moves the shard, and waits until the move's window ends. */
    private Window runMove(BenchRun run, int shardId, int index, long baselineStartNanos) throws InterruptedException {
        // With three groups the order is A, B, C, B, C, A: it reaches every group and returns to former owners.
        Move move = run.mover.runMove(shardId, index % 4 == 2 ? -1 : 1);
        long moveNanos = move.window().getDurationNanos();
        long startNanos = move.window().getStartNanos();
        long switchNanos = startNanos + (move.switchNanos() == 0 ? moveNanos : move.switchNanos());
        long minNanos = MoveWindows.READ_INTERVAL.toNanos();
        boolean isShortened = index >= MoveChecks.FIRST_MOVE_COUNT && moveNanos < minNanos;
        Duration afterSwitch = run.scenarioOptions.getAfterSwitch(
                isShortened
                        ? SHORT_AFTER_SWITCH
                        : Duration.ofNanos(Math.clamp(moveNanos, minNanos, MAX_AFTER_SWITCH.toNanos())));
        Thread.sleep(afterSwitch);
        long copyEndNanos = move.copyNanos() == 0 ? switchNanos : startNanos + move.copyNanos();
        return new Window(baselineStartNanos, startNanos, copyEndNanos, switchNanos, System.nanoTime());
    }

    @Override
    public List<Check> evaluateChecks(BenchRun run, BenchReport report) {
        OperationCosts.addFigures(report.phases().getFirst(), run.figures);
        PhaseReport moving = report.phases().get(1);
        StreamReport hot = moving.findStream(HOT_STREAM);
        MovesReport moves = report.moves();
        double maxFreezeMillis = run.scenarioOptions.getMaxFreeze().toNanos() / 1e6;
        long refusedCount = hot.errorCounts().getOrDefault(REFUSED_WRITE, 0L);
        long retryCount = moving.retryCounts().values().stream()
                .mapToLong(Long::longValue)
                .sum();
        List<Check> checks = new ArrayList<>(List.of(
                createRequirement("failed moves", (double) moves.failedCount(), 0),
                createRequirement(
                        "errors and client retries, without refusals of --no-retry-refused",
                        (double) (report.errorCount() + retryCount - refusedCount),
                        0),
                createRequirement("slowest admitted write (ms)", hot.writes().maxMillis(), maxFreezeMillis),
                createTarget(
                        "refused writes (%)",
                        100.0
                                * refusedCount
                                / Math.max(1, refusedCount + hot.writes().count()),
                        0),
                createTarget("freeze p50 (ms)", moves.freeze().p50Millis(), 3),
                createTarget("freeze p99 (ms)", moves.freeze().p99Millis(), 10)));
        LoadContext context = run.getContext();
        checks.addAll(new MoveChecks(
                        windows, context.enableLatencyLogs(HOT_STREAM), context.dataset.hasRealPlayers(), run.figures)
                .evaluateChecks(moves));
        if (!run.scenarioOptions.getLag(Duration.ZERO).isZero() && !context.dataset.hasRealPlayers()) {
            double longestMillis = moves.details().stream()
                    .mapToDouble(MoveReport::durationMillis)
                    .max()
                    .orElseThrow();
            checks.add(createRequirement("longest move under lag (ms)", longestMillis, 1000));
            checks.add(createTarget("longest move under lag (ms)", longestMillis, 150));
        }
        if (moving.streams().stream().anyMatch(stream -> stream.name().equals(BACKGROUND_STREAM))) {
            StreamReport control = moving.findStream(BACKGROUND_STREAM + PhaseRecorder.CONTROL_SUFFIX);
            checks.addAll(Check.compareP99("other shards", moving.findStream(BACKGROUND_STREAM), control, 1.2));
        }
        return checks;
    }
}
