package io.shardgate.bench.scenario;

import io.shardgate.bench.ClusterControl.Group;
import io.shardgate.bench.ClusterControl.MoveState;
import io.shardgate.bench.ClusterControl.Topology;
import io.shardgate.bench.load.WriteWindow;
import io.shardgate.bench.report.MovesReport.MoveReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Moves shards and measures the writes to them meanwhile. A failed move is recorded, and does not end the run. */
final class ShardMover {
    private static final Duration FAILURE_BACKOFF = Duration.ofMillis(500);
    private static final Duration LAST_MOVE_TIMEOUT = Duration.ofMinutes(2);
    private static final int BUSY_PLAYER_COUNT = 32;
    private static final String TIMED_OUT_PHASE = "TIMEOUT";

    private final BenchRun run;
    private final Queue<Move> moves = new ConcurrentLinkedQueue<>();

    /**
     * The report is made at the end of the run, because a write can end after its move.
     *
     * @param copyNanos from the start until the first report after the copy, or 0 if there was none before the end
     * @param switchNanos the same for the first report after the switch
     */
    record Move(
            int shardId,
            int sourceId,
            int targetId,
            MoveState state,
            long copyNanos,
            long switchNanos,
            WriteWindow window) {
        /** The cluster still runs such a move. */
        boolean hasTimedOut() {
            return state.phase().equals(TIMED_OUT_PHASE);
        }

        MoveReport createReport() {
            return new MoveReport(
                    shardId,
                    sourceId,
                    targetId,
                    state.phase(),
                    state.reason(),
                    window.getDurationNanos() / 1e6,
                    state.copiedBytes(),
                    copyNanos / 1e6,
                    state.freezeNanos().stream().map(nanos -> nanos / 1e6).toList(),
                    window.getSlowestWriteNanos() / 1e6,
                    window.getLongestGapNanos() / 1e6,
                    window.getWritesPerSecond());
        }
    }

    ShardMover(BenchRun run) {
        this.run = run;
    }

    List<MoveReport> listMoves() {
        return moves.stream().map(Move::createReport).toList();
    }

    boolean hasTimedOutMove() {
        return moves.stream().anyMatch(Move::hasTimedOut);
    }

    int countMoves() {
        return moves.size();
    }

    void checkGroupCount() throws IOException {
        int groupCount = run.getCluster().getTopology().groups().size();
        if (groupCount < 2) {
            throw new IllegalArgumentException("moves need at least 2 groups, but the cluster has " + groupCount);
        }
    }

    /** Moves a shard to the group {@code groupOffset} positions after its own, and returns whether that completed. */
    boolean moveShard(int shardId, int groupOffset) throws InterruptedException {
        return runMove(shardId, groupOffset).state.isCompleted();
    }

    /** Like {@link #moveShard}, and returns the times of the move. */
    Move runMove(int shardId, int groupOffset) throws InterruptedException {
        int sourceId = -1;
        int targetId = -1;
        MoveState state;
        Duration timeout = run.scenarioOptions.getMoveTimeout();
        AtomicLong copyNanos = new AtomicLong();
        AtomicLong switchNanos = new AtomicLong();
        WriteWindow window = run.getContext().beginWindow(shardId);
        long startNanos = window.getStartNanos();
        try {
            Topology topology = run.refreshTopology();
            List<Integer> groupIds = topology.groups().stream().map(Group::id).toList();
            sourceId = topology.shardGroupIds().get(shardId);
            targetId = groupIds.get(Math.floorMod(groupIds.indexOf(sourceId) + groupOffset, groupIds.size()));
            state = run.getCluster().moveShard(run.scenarioOptions.createMoveRequest(shardId, targetId), progress -> {
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw new CancellationException("phase=" + progress.phase() + " continues after --move-timeout="
                            + timeout.toSeconds() + "s");
                }
                if (!progress.phase().equals("COPYING")) {
                    copyNanos.compareAndSet(0, System.nanoTime() - startNanos);
                }
                if (progress.phase().equals("SWITCHED")) {
                    switchNanos.compareAndSet(0, System.nanoTime() - startNanos);
                }
            });
        } catch (CancellationException e) {
            state = new MoveState(TIMED_OUT_PHASE, 0, List.of(), String.valueOf(e.getMessage()));
        } catch (IOException e) {
            state = new MoveState("ERROR", 0, List.of(), String.valueOf(e.getMessage()));
        }
        run.getContext().endWindow(shardId, window);
        Move move = new Move(shardId, sourceId, targetId, state, copyNanos.get(), switchNanos.get(), window);
        moves.add(move);
        Thread.sleep(state.isCompleted() ? run.scenarioOptions.getMoveInterval() : FAILURE_BACKOFF);
        return move;
    }

    /** Moves the shards of busy players to another group and back until the phase ends. */
    void moveConstantly(Duration duration) throws IOException, InterruptedException {
        int groupCount = run.refreshTopology().groups().size();
        AtomicBoolean isStopped = new AtomicBoolean();
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            while (!isStopped.get() && !hasTimedOutMove()) {
                moveThereAndBack(groupCount, isStopped);
            }
            return true;
        });
        Thread thread = Thread.ofPlatform().name("bench-moves").daemon().start(task);
        try {
            run.waitForPhaseEnd(duration);
            run.endPhase();
            isStopped.set(true);
            if (!thread.join(LAST_MOVE_TIMEOUT)) {
                run.printProgress("the last move has not ended after " + LAST_MOVE_TIMEOUT.toSeconds() + " s");
            } else if (task.state() == Future.State.FAILED) {
                throw new IllegalStateException("the moves stopped before the end of the phase", task.exceptionNow());
            }
        } finally {
            isStopped.set(true);
            thread.interrupt();
        }
    }

    private void moveThereAndBack(int groupCount, AtomicBoolean isStopped) throws InterruptedException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int playerId = random.nextInt(Math.min(BUSY_PLAYER_COUNT, run.workloadOptions.getPlayerCount()));
        int shardId = run.getContext().computeShardId(playerId);
        int groupOffset = random.nextInt(1, groupCount);
        if (moveShard(shardId, groupOffset) && !isStopped.get()) {
            moveShard(shardId, -groupOffset);
        }
    }
}
