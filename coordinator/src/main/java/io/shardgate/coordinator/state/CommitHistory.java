package io.shardgate.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import java.util.Iterator;
import java.util.TreeMap;

/** When this coordinator learned of a group's commits. The samples become sparser with their age. */
public final class CommitHistory {
    private static final int THINNING_INTERVAL = 64;
    private static final int AGE_PER_SAMPLE_GAP = 16;

    /** The key is the first index that a heartbeat newly reported as committed. */
    private final TreeMap<Long, Long> commitMillisByIndex = new TreeMap<>();

    private long commitIndex;
    private int sampleCount;

    public void recordCommit(long newCommitIndex, long nowMillis) {
        if (newCommitIndex > commitIndex) {
            commitMillisByIndex.put(commitIndex + 1, nowMillis);
            if (++sampleCount % THINNING_INTERVAL == 0) {
                thinSamples(nowMillis);
            }
        } else if (newCommitIndex < commitIndex) {
            // A forced recovery has shortened the log.
            commitMillisByIndex.tailMap(newCommitIndex, false).clear();
        }
        commitIndex = newCommitIndex;
    }

    /** Returns the time since the commit of the entry after {@code index}, or 0 if it is not committed. */
    long getLagMillis(long index, long nowMillis) {
        if (index >= commitIndex) {
            return 0;
        }
        return nowMillis
                - requireNonNull(commitMillisByIndex.floorEntry(index + 1)).getValue();
    }

    private void thinSamples(long nowMillis) {
        long keptMillis = CoordinatorContext.NEVER;
        for (Iterator<Long> samples = commitMillisByIndex.values().iterator(); samples.hasNext(); ) {
            long sampleMillis = samples.next();
            if (sampleMillis - keptMillis < (nowMillis - sampleMillis) / AGE_PER_SAMPLE_GAP) {
                samples.remove();
            } else {
                keptMillis = sampleMillis;
            }
        }
    }
}
