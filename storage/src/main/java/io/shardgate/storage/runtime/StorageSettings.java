package io.shardgate.storage.runtime;

import io.shardgate.protocol.admission.AdmissionLimits;
import java.util.List;

/**
 * The configuration of a storage node.
 *
 * @param address the advertised {@code host:port}
 * @param tailBytes limit of the writes that the stores lack, over all shards
 * @param rowCacheBytes limit of the record caches of all members of the process, which are off the heap
 * @param logCacheBytes committed entries kept in memory, and the limit of unacknowledged entries for each follower
 * @param retainedLogBytes upper limit of the log that no member or move needs; LogBudget lowers it on a small volume
 * @param pinnedLogBytes upper limit of the log that a move or a lagging follower may retain
 * @param thirdCopyIntervalNanos the interval between a primary's appends to its asynchronous follower. Batching them saves CPU time below
 *     saturation. The default is 0, because a stall of the other follower then delays no commit. Set it if CPU time matters more than
 *     5 ms after such a stall; see journal/third-copy-batching.md
 */
public record StorageSettings(
        String nodeId,
        String address,
        List<String> coordinatorAddresses,
        long requestIdRetentionMillis,
        boolean isFaultInjectionEnabled,
        long tailBytes,
        long rowCacheBytes,
        long logCacheBytes,
        long retainedLogBytes,
        long pinnedLogBytes,
        ScrubSettings scrub,
        long thirdCopyIntervalNanos) {
    /**
     * Returns the size of a request and its rows from which a write runs on a worker thread. Only a simulation has a log
     * cache that is small enough to lower it.
     */
    public long getLargeWriteBytes() {
        return Math.min(AdmissionLimits.BULK_BYTES, logCacheBytes / 8);
    }

    /**
     * Returns the number of writes after which their code counts as compiled: the optimizing compiler takes a method after
     * 5,000 to 15,000 calls. Only a simulation has a lower number.
     */
    public int getWarmUpWriteCount() {
        return Math.clamp(logCacheBytes / 1024, 40, 20_000);
    }

    /** Returns the size of the chunks in which a long value is logged. Only a simulation has smaller ones. */
    public int getChunkBytes() {
        return Math.clamp(logCacheBytes / 32, 256, 128 << 10);
    }

    /** Returns the size above which a page of a hash is split. Only a simulation has smaller pages. */
    public int getPageBytes() {
        return Math.clamp(logCacheBytes / 64, 128, 16 << 10);
    }
}
