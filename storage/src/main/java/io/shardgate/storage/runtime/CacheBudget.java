package io.shardgate.storage.runtime;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Divides the memory of the record caches among the members of a process, and holds the segments that none of them uses. Members
 * with comparable loads get equal parts, and what one does not need goes to the others. Thread-safe. See journal/shared-processes.md.
 */
public final class CacheBudget {
    /** A member with this fraction of the busiest one's lookups still gets a full part, and none gets less than this fraction of one. */
    private static final double LOAD_RATIO = 1.0 / 16;

    /** The others leave a cache this much space to grow into. A cache evicts rows that are in use only above 3/4 of its limit. */
    private static final double GROWTH_FACTOR = 4.0 / 3;

    private final long[] heldBytes;
    private final double[] loads;
    private final ArrayDeque<ByteBuffer> freeSegments = new ArrayDeque<>();

    /** Includes the segments that a worker is allocating, as {@link #preparedCount} does. */
    private int segmentCount;

    private int preparedCount;

    public CacheBudget(int memberCount) {
        heldBytes = new long[memberCount];
        loads = new double[memberCount];
    }

    public int getMemberCount() {
        return loads.length;
    }

    /**
     * Records what a member holds, and returns its limit.
     *
     * @param load its recent lookups
     * @param totalBytes the memory of all caches
     * @param minBytes the lowest limit of any cache
     */
    public synchronized long updateLimit(
            int memberIndex, long memberBytes, double load, long totalBytes, long minBytes) {
        heldBytes[memberIndex] = memberBytes;
        loads[memberIndex] = load;
        double maxLoad = Arrays.stream(loads).max().orElseThrow();
        double[] weights = Arrays.stream(loads)
                .map(other -> maxLoad == 0 ? 1 : Math.clamp(other / maxLoad / LOAD_RATIO, LOAD_RATIO, 1))
                .toArray();
        long lowBytes = minBytes;
        // A member takes memory only after its holder has released it.
        long highBytes = totalBytes - (Arrays.stream(heldBytes).sum() - memberBytes);
        while (lowBytes < highBytes) {
            long limitBytes = (lowBytes + highBytes + 1) / 2;
            if (limitBytes + sumOtherParts(memberIndex, limitBytes, weights, minBytes) <= totalBytes) {
                lowBytes = limitBytes;
            } else {
                highBytes = limitBytes - 1;
            }
        }
        return lowBytes;
    }

    /** Returns what the other members would need and be entitled to, if {@code memberIndex} had {@code limitBytes}. */
    private double sumOtherParts(int memberIndex, long limitBytes, double[] weights, long minBytes) {
        double byteCount = 0;
        for (int index = 0; index < weights.length; index++) {
            if (index != memberIndex) {
                double entitledBytes = limitBytes * weights[index] / weights[memberIndex];
                byteCount += Math.max((double) minBytes, Math.min(GROWTH_FACTOR * heldBytes[index], entitledBytes));
            }
        }
        return byteCount;
    }

    /** Returns the segment that has been free for longest. After null, the caller allocates one, which is counted. */
    public synchronized @Nullable ByteBuffer takeSegment() {
        ByteBuffer segment = freeSegments.poll();
        if (segment == null) {
            segmentCount++;
        } else {
            preparedCount--;
        }
        return segment;
    }

    /** Drops {@code segment} if the caches together have exceeded {@code maxSegmentCount}. */
    public synchronized void releaseSegment(ByteBuffer segment, int maxSegmentCount) {
        if (segmentCount > maxSegmentCount) {
            segmentCount--;
        } else {
            preparedCount++;
            freeSegments.add(segment);
        }
    }

    /** Returns whether the caller must allocate a segment ahead of its use, and pass it to {@link #finishAllocation}. */
    public synchronized boolean beginAllocation(int maxPreparedCount, int maxSegmentCount) {
        if (segmentCount >= maxSegmentCount
                || preparedCount >= Math.clamp(segmentCount - preparedCount, 1, maxPreparedCount)) {
            return false;
        }
        segmentCount++;
        preparedCount++;
        return true;
    }

    public synchronized void finishAllocation(ByteBuffer segment) {
        freeSegments.add(segment);
    }
}
