package io.shardgate.storage.request.queue;

import io.shardgate.protocol.Limits;
import io.shardgate.storage.shard.StoreView;
import java.util.concurrent.TimeUnit;

/**
 * How much memory and CPU time a command may use on a worker thread, and how many such commands run at once. One that needs more
 * starts again in the next class. This bounds the memory of results, and keeps threads free for ordinary commands.
 */
public enum SizeClass {
    /** Covers the login of a large player. The count keeps the threads busy for an iteration of the event loop. */
    ORDINARY(StoreView.MAX_ORDINARY_BYTES, 100, 64),
    /** An ordinary read whose reply is predicted to be large. It has its own threads, and few wait there, outside the fair queue. */
    BULK_READ(StoreView.MAX_ORDINARY_BYTES, 100, 16),
    /** Covers a value of the maximum size. */
    LARGE(Limits.MAX_VALUE_BYTES + Limits.MAX_VALUE_BYTES / 8, 200, 3),
    UNLIMITED(Long.MAX_VALUE, Long.MAX_VALUE, 1),
    /** A page of a scan of all keys, which limits itself. */
    SCAN(Long.MAX_VALUE, Long.MAX_VALUE, 1);

    public final long maxBytes;
    public final long maxCpuNanos;
    final int maxRunningCount;

    SizeClass(long maxBytes, long maxCpuMillis, int maxRunningCount) {
        this.maxCpuNanos = TimeUnit.MILLISECONDS.toNanos(maxCpuMillis);
        this.maxBytes = maxBytes;
        this.maxRunningCount = maxRunningCount;
    }

    /** Returns the class in which a command with {@code requestBytes} of arguments starts. */
    public static SizeClass findClass(long requestBytes) {
        return requestBytes <= StoreView.MAX_PLAYER_BYTES
                ? ORDINARY
                : requestBytes <= LARGE.maxBytes ? LARGE : UNLIMITED;
    }

    public SizeClass getNextClass() {
        return this == ORDINARY || this == BULK_READ ? LARGE : UNLIMITED;
    }
}
