package io.shardgate.disk.store;

/**
 * Chooses the rate limit of flushes and compactions. A low limit keeps the log's syncs short, but a backlog slows every
 * read and finally stalls the apply lane. RocksDB's auto-tuned limit rises during any long compaction, backlog or not.
 */
final class CompactionRate {
    static final long MIN_BYTES_PER_SECOND = 64 << 20;
    static final long MAX_BYTES_PER_SECOND = 1 << 30;

    /** RocksDB starts a compaction at 4 files in level 0, and delays writes at 12. */
    static final int MAX_FILE_COUNT_WITHOUT_BACKLOG = 4;

    /** RocksDB delays writes at 3 memtables that wait for a flush. */
    private static final int BACKLOG_PER_WAITING_MEMTABLE = 4;

    private static final double BACKLOG_PER_DOUBLING = 2;

    private CompactionRate() {}

    /** Returns how far the flushes or compactions of a store are behind, in level-0 files; 0 if they keep up. */
    static int computeBacklog(int levelZeroFileCount, int immutableMemtableCount) {
        return Math.max(0, levelZeroFileCount - MAX_FILE_COUNT_WITHOUT_BACKLOG)
                + Math.max(0, immutableMemtableCount - 1) * BACKLOG_PER_WAITING_MEMTABLE;
    }

    /** {@code backlog} is the largest of any store. */
    static long computeBytesPerSecond(int backlog) {
        double factor = Math.pow(2, backlog / BACKLOG_PER_DOUBLING);
        return (long) Math.min(MAX_BYTES_PER_SECOND, MIN_BYTES_PER_SECOND * factor);
    }
}
