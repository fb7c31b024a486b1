package io.shardgate.storage.repair;

import io.shardgate.storage.runtime.CopyRateController;

/**
 * A rebuild runs several copies, and uses the primary as a second source, only while the primary's commits allow a rate that needs them. Each
 * running copy holds back the log, and a restart loses it. An instance counts the copies of one step. See journal/parallel-copies.md.
 */
final class CopySlots {
    private static final int MAX_COPY_COUNT = 4;
    private static final long MIN_BYTES_PER_SECOND_OF_COPY = CopyRateController.INITIAL_BYTES_PER_SECOND / 2;

    private final RebuildTracker tracker;
    private int copyCount;
    private int primaryCopyCount;
    private boolean hasSmallStore;

    CopySlots(RebuildTracker tracker) {
        this.tracker = tracker;
    }

    void addRepair(ShardRepair repair) {
        copyCount++;
        primaryCopyCount += repair.prefersPrimary() ? 1 : 0;
        hasSmallStore |= !tracker.isLargeStore(repair.getShardId());
    }

    /** The cost of a small store is its checkpoint, which the rate limit does not bound, so no copy starts beside one. */
    boolean hasFreeSlot() {
        return !hasSmallStore
                && copyCount < Math.clamp(tracker.getRateLimit() / MIN_BYTES_PER_SECOND_OF_COPY, 1, MAX_COPY_COUNT);
    }

    boolean isPrimaryNextSource() {
        return 2 * primaryCopyCount < copyCount;
    }
}
