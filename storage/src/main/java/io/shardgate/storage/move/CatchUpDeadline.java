package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

/**
 * Bounds the time and the disk space of a catch-up, whatever its backlog does. The pinned log measures the move's age in
 * writes, so the bound needs no estimate of a rate. A catch-up that imports a third faster than the shard is written
 * meets it.
 */
final class CatchUpDeadline {
    /** Covers the target's warm-up, and the wait for a freeze that fits its budget. */
    private static final long MIN_DURATION_NANOS = 30 * SECOND;

    private static final long PINNED_LOG_GROWTH_FACTOR = 4;

    private final long startNanos;
    private final long initialPinnedBytes;

    CatchUpDeadline(long nowNanos, long pinnedBytes) {
        startNanos = nowNanos;
        initialPinnedBytes = pinnedBytes;
    }

    /** Returns whether the catch-up has lasted for {@code multiple} times its allowance. */
    boolean hasExpired(long nowNanos, long pinnedBytes, int multiple) {
        return nowNanos - startNanos > multiple * MIN_DURATION_NANOS
                && pinnedBytes > multiple * PINNED_LOG_GROWTH_FACTOR * initialPinnedBytes;
    }

    long getAgeSeconds(long nowNanos) {
        return (nowNanos - startNanos) / SECOND;
    }
}
