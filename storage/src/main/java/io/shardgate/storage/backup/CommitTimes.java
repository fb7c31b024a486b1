package io.shardgate.storage.backup;

import io.shardgate.storage.runtime.NodeContext;
import java.util.Map;
import java.util.TreeMap;

/** When this process learned of the commits that are not archived yet. The log has no times. */
final class CommitTimes {
    private static final long RESOLUTION_MILLIS = 10;

    /** The resolution falls by one step for this many intervals, which bounds the memory in a long outage of the archive. */
    private static final int INTERVALS_PER_STEP = 4096;

    private final NodeContext context;
    private final TreeMap<Long, Long> timesByFirstIndex = new TreeMap<>();
    private long lastIndex;
    private long intervalStartMillis;

    CommitTimes(NodeContext context) {
        this.context = context;
    }

    void recordCommit(long commitIndex) {
        long timeMillis = context.environment().getWallClockMillis();
        long resolutionMillis = RESOLUTION_MILLIS << (timesByFirstIndex.size() / INTERVALS_PER_STEP);
        if (commitIndex > lastIndex && Math.abs(timeMillis - intervalStartMillis) >= resolutionMillis) {
            intervalStartMillis = timeMillis;
            timesByFirstIndex.put(lastIndex + 1, timeMillis);
        }
        lastIndex = commitIndex;
    }

    /** Returns the present time for a commit that was not recorded. */
    long getTimeMillis(long index) {
        Map.Entry<Long, Long> interval = index > lastIndex ? null : timesByFirstIndex.floorEntry(index);
        return interval == null ? context.environment().getWallClockMillis() : interval.getValue();
    }

    void discardBefore(long index) {
        Long firstIndex = timesByFirstIndex.floorKey(index);
        if (firstIndex != null) {
            timesByFirstIndex.headMap(firstIndex).clear();
        }
    }
}
