package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

/**
 * Limits the rate of a move's change stream by the latencies of both groups. The time budget of {@link ImportPacer}
 * protects only the event loops, whereas an import also takes the disks, and the cores of worker and compaction threads.
 */
final class CatchUpRateController {
    static final long MIN_BYTES_PER_SECOND = 8 << 20;
    /** This rate still spreads the batches over iterations of the source's event loop. */
    static final long MAX_BYTES_PER_SECOND = 400 << 20;

    /** Keeps the target committing, so that its reported latency stays recent. */
    static final long PAUSED_BYTES_PER_SECOND = 512 << 10;

    /** At this multiple of the write rate, the catch-up takes as long as the last round of the copy. */
    private static final int MIN_WRITE_RATE_MULTIPLE = 2;

    private static final long LATENCY_MARGIN_NANOS = MILLISECOND / 2;

    /** The flushes of an import follow it with a delay, so a faster increase would overshoot. */
    private static final double INCREASE_FACTOR = 1.15;

    private static final double DECREASE_FACTOR = 1.5;

    /** The median commit latencies of the two groups. */
    record Latencies(long sourceCommitNanos, long targetCommitNanos) {}

    private final Latencies usual;
    private final boolean mayPause;
    private double bytesPerSecond = MIN_BYTES_PER_SECOND;

    /** {@code usual} precedes the catch-up. {@code mayPause} applies to a move that may as well stay undone. */
    CatchUpRateController(Latencies usual, boolean mayPause) {
        this.usual = usual;
        this.mayPause = mayPause;
    }

    long getBytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** Runs at each tick. The players have priority, so an overload lowers the rate even below that of their writes. */
    void updateRate(Latencies recent, double writeBytesPerSecond, boolean isSourceOverloaded) {
        boolean isCongested = isCongested(recent.sourceCommitNanos, usual.sourceCommitNanos)
                || isCongested(recent.targetCommitNanos, usual.targetCommitNanos);
        boolean isOverloaded =
                isSourceOverloaded || SourceLoad.isSlow(recent.targetCommitNanos, usual.targetCommitNanos);
        if (isOverloaded && mayPause && writeBytesPerSecond > SourceLoad.HIGH_WRITE_BYTES_PER_SECOND) {
            bytesPerSecond = PAUSED_BYTES_PER_SECOND;
            return;
        }
        double nextRate =
                isCongested || isOverloaded ? bytesPerSecond / DECREASE_FACTOR : bytesPerSecond * INCREASE_FACTOR;
        double minRate =
                Math.max(MIN_BYTES_PER_SECOND, isOverloaded ? 0 : MIN_WRITE_RATE_MULTIPLE * writeBytesPerSecond);
        bytesPerSecond = Math.max(Math.min(nextRate, MAX_BYTES_PER_SECOND), minRate);
    }

    private static boolean isCongested(long recentNanos, long usualNanos) {
        return recentNanos > 2 * usualNanos + LATENCY_MARGIN_NANOS;
    }
}
