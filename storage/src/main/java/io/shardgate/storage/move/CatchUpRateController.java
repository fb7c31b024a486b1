package io.shardgate.storage.move;

/**
 * Limits the rate of a move's change stream by the commit latency of both groups. The time budget of {@link ImportPacer} protects
 * only the event loops, whereas an import also takes the disks, and the cores of worker and compaction threads.
 */
final class CatchUpRateController {
    static final long MIN_BYTES_PER_SECOND = 8 << 20;
    /** This rate still spreads the batches over iterations of the source's event loop. */
    static final long MAX_BYTES_PER_SECOND = 400 << 20;

    /** At this multiple of the write rate, the catch-up takes half as long as the copy. */
    private static final int MIN_WRITE_RATE_MULTIPLE = 3;

    private static final long LATENCY_MARGIN_NANOS = 500_000;
    /** Commits that a catch-up has slowed beyond this show that the hardware cannot carry both it and the load. */
    private static final long OVERLOAD_LATENCY_NANOS = 10_000_000;

    /** Above this write rate, the minimum rate is too far from converging to be worth its share of an overloaded disk. */
    static final long MIN_PAUSING_WRITE_BYTES_PER_SECOND = 2 * MIN_BYTES_PER_SECOND;

    /** Keeps the target committing, so that its reported latency stays recent. */
    static final long PAUSED_BYTES_PER_SECOND = 512 << 10;

    private static final double STEP_FACTOR = 1.5;

    private final long maxSourceMedianNanos;
    private final long maxTargetMedianNanos;
    private double bytesPerSecond = MIN_BYTES_PER_SECOND;
    private boolean mayPause;
    private long limitBytesPerSecond = Long.MAX_VALUE;

    /** The parameters are the groups' median commit latencies before the catch-up. */
    CatchUpRateController(long sourceMedianNanos, long targetMedianNanos) {
        this.maxSourceMedianNanos = 2 * sourceMedianNanos + LATENCY_MARGIN_NANOS;
        this.maxTargetMedianNanos = 2 * targetMedianNanos + LATENCY_MARGIN_NANOS;
    }

    /** Applies to a move that may as well stay undone. */
    void allowPauses() {
        mayPause = true;
    }

    /** Sets a further limit, from {@link MoveLoadLimit}. */
    void setLimit(long limitBytesPerSecond) {
        this.limitBytesPerSecond = limitBytesPerSecond;
    }

    long getBytesPerSecond() {
        return Math.min((long) bytesPerSecond, limitBytesPerSecond);
    }

    /** Runs at each tick of the move. The players have priority, so an overload lowers the rate even below that of their writes. */
    void updateRate(
            long sourceMedianNanos, long targetMedianNanos, double writeBytesPerSecond, boolean isSourceStoreBehind) {
        boolean isCongested = sourceMedianNanos > maxSourceMedianNanos || targetMedianNanos > maxTargetMedianNanos;
        boolean isSourceOverloaded = sourceMedianNanos > Math.max(maxSourceMedianNanos, OVERLOAD_LATENCY_NANOS);
        // The commits of the target include the wait behind the import's own batches.
        boolean isOverloaded = isSourceStoreBehind
                || isSourceOverloaded
                || targetMedianNanos > 2 * Math.max(maxTargetMedianNanos, OVERLOAD_LATENCY_NANOS);
        boolean isPaused = mayPause && isOverloaded && writeBytesPerSecond > MIN_PAUSING_WRITE_BYTES_PER_SECOND;
        bytesPerSecond = isPaused
                ? PAUSED_BYTES_PER_SECOND
                : Math.max(
                        Math.min(
                                isCongested ? bytesPerSecond / STEP_FACTOR : bytesPerSecond * STEP_FACTOR,
                                MAX_BYTES_PER_SECOND),
                        Math.max(
                                MIN_BYTES_PER_SECOND,
                                isOverloaded ? 0 : MIN_WRITE_RATE_MULTIPLE * writeBytesPerSecond));
    }
}
