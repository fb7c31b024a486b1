package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

/**
 * Watches a moving shard's write rate and its source's write latency. A slow copy of a shard with large writes does not
 * spare the disks: each second adds a backlog whose replay costs more than the copy. Such a move therefore runs fast,
 * yields in each tick with slow writes, and gives up if those persist. See journal/copy-rounds.md.
 */
final class SourceLoad {
    /** The slowest rates of a copy and a catch-up are negligible beside this write rate, and too slow to converge. */
    static final long HIGH_WRITE_BYTES_PER_SECOND = 16 << 20;

    private static final long MIN_SLOW_NANOS = 20 * MILLISECOND;
    private static final int SLOW_TO_USUAL_RATIO = 4;

    /** Leaves a backlog for which {@link CopyRounds} starts a further round. */
    private static final int COPY_TO_WRITE_RATE_RATIO = 5;

    private static final long MIN_SLOW_PERIOD_NANOS = SECOND;

    /** A move waits for up to its age divided by this, so that a short stall does not discard hours of copying. */
    private static final int AGE_TO_SLOW_PERIOD_RATIO = 20;

    private static final long RATE_WINDOW_NANOS = 2 * SECOND;

    private final long usualWriteNanos;
    private final long startNanos;
    private long lastUpdateNanos;
    private long lastWrittenBytes;
    private double writeBytesPerSecond;
    private boolean isOverloaded;

    /** The time with slow writes, less the later time without them. */
    private long slowPeriodNanos;

    /** {@code usualWriteNanos} is the latency of the source's writes before the move. */
    SourceLoad(long usualWriteNanos, long writtenBytes, long nowNanos) {
        this.usualWriteNanos = usualWriteNanos;
        startNanos = nowNanos;
        lastUpdateNanos = nowNanos;
        lastWrittenBytes = writtenBytes;
    }

    /** Returns whether a latency shows that the hardware cannot carry both the move and the load. */
    static boolean isSlow(long recentNanos, long usualNanos) {
        return recentNanos > Math.max(MIN_SLOW_NANOS, SLOW_TO_USUAL_RATIO * usualNanos);
    }

    /** {@code writtenBytes} is the shard's running total, and {@code writeNanos} the recent latency of the source's writes. */
    void updateLoad(long nowNanos, long writtenBytes, long writeNanos, boolean areStoresBehind) {
        long elapsedNanos = nowNanos - lastUpdateNanos;
        if (elapsedNanos == 0) {
            return;
        }
        long windowNanos = Math.max(elapsedNanos, Math.min(nowNanos - startNanos, RATE_WINDOW_NANOS));
        writeBytesPerSecond +=
                ((double) (writtenBytes - lastWrittenBytes) * SECOND - writeBytesPerSecond * elapsedNanos)
                        / windowNanos;
        // Without a write, the latency is outdated, unless the stores have stopped the writes.
        boolean areWritesSlow =
                isSlow(writeNanos, usualWriteNanos) && (writtenBytes > lastWrittenBytes || areStoresBehind);
        lastUpdateNanos = nowNanos;
        lastWrittenBytes = writtenBytes;
        // An overload can lower the write rate, which must not end its period.
        boolean isCounted = areWritesSlow && (writeBytesPerSecond > HIGH_WRITE_BYTES_PER_SECOND || slowPeriodNanos > 0);
        slowPeriodNanos = Math.max(0, slowPeriodNanos + (isCounted ? elapsedNanos : -elapsedNanos));
        isOverloaded = areWritesSlow || areStoresBehind;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    long getWriteBytesPerSecond() {
        return (long) writeBytesPerSecond;
    }

    /** Returns the rate below which slower commits alone must not push the copy. */
    long getMinCopyBytesPerSecond() {
        return isOverloaded ? 0 : COPY_TO_WRITE_RATE_RATIO * getWriteBytesPerSecond();
    }

    /** Returns whether yielding has not relieved the source of a shard with a high write rate. */
    boolean isOverloadPersistent() {
        return slowPeriodNanos
                > Math.max(MIN_SLOW_PERIOD_NANOS, (lastUpdateNanos - startNanos) / AGE_TO_SLOW_PERIOD_RATIO);
    }
}
