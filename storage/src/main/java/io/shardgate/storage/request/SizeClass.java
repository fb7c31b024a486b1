package io.shardgate.storage.request;

/**
 * How much a command may read on a worker thread, and how many such commands run at once. A command that reads more
 * starts again in a larger class. This bounds the memory of results, and keeps threads free for small reads.
 */
enum SizeClass {
    /** The count keeps the threads busy for an iteration of the event loop. */
    SMALL(128 << 10, 256),
    /** Covers a value of the maximum size. */
    LARGE(9 << 20, 3),
    UNLIMITED(Long.MAX_VALUE, 1);

    final long maxBytes;
    final int maxRunningCount;

    SizeClass(long maxBytes, int maxRunningCount) {
        this.maxBytes = maxBytes;
        this.maxRunningCount = maxRunningCount;
    }

    /** Returns the smallest class that allows {@code byteCount}. */
    static SizeClass findClass(long byteCount) {
        return byteCount <= SMALL.maxBytes ? SMALL : byteCount <= LARGE.maxBytes ? LARGE : UNLIMITED;
    }
}
