package io.shardgate.storage.cache;

import java.util.Arrays;
import java.util.function.ToDoubleFunction;

/** A queue of entries in a {@link SegmentRing}. No entry crosses the end of a segment; a free entry pads it instead. */
final class EntryRing {
    private static final int MIN_SAMPLE_COUNT = 8;
    private static final int MAX_SAMPLE_COUNT = 256;
    private static final int MIN_SAMPLE_INTERVAL_BYTES = 8 << 10;

    private final SegmentRing segments;
    private final long capacityBytes;

    /** The position of the entry that covers each sampled byte, so samples are weighted by size. */
    private final long[] samplePositions;

    // The positions count all bytes that were ever appended, and an address is a position modulo the capacity.
    private long oldestPosition;
    private long endPosition;
    private long nextSampleNumber;
    private long nextSamplePosition;
    private long limitBytes;

    EntryRing(SegmentRing segments, long limitBytes) {
        this.limitBytes = limitBytes;
        this.segments = segments;
        capacityBytes = segments.getAddressSpaceBytes();
        samplePositions =
                new long[Math.clamp(limitBytes / MIN_SAMPLE_INTERVAL_BYTES, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT)];
        Arrays.fill(samplePositions, -1);
    }

    long getUsedBytes() {
        return endPosition - oldestPosition;
    }

    /** Returns the use up to which any entry can be appended: with the padding before it, one takes less than two segments. */
    long getMaxUsedBytes() {
        return limitBytes - getSlackBytes();
    }

    long getSlackBytes() {
        return 2L * segments.getSegmentBytes();
    }

    long getLimitBytes() {
        return limitBytes;
    }

    void setLimitBytes(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns the number of bytes that were ever appended. */
    long getEndPosition() {
        return endPosition;
    }

    CacheEntry getOldestEntry() {
        return segments.getEntry(oldestPosition % capacityBytes);
    }

    void removeOldestEntry() {
        CacheEntry oldest = getOldestEntry();
        oldestPosition += oldest.getEntryBytes();
        if (segments.getOffset(oldestPosition) == 0) {
            segments.releaseSegment(oldest.address());
        }
    }

    /** Returns a new entry of which only the size is set. */
    CacheEntry appendEntry(int entryBytes) {
        int remainingBytes = segments.getSegmentBytes() - segments.getOffset(endPosition);
        if (entryBytes > remainingBytes) {
            appendEntry(remainingBytes).markFree();
        }
        long position = endPosition;
        endPosition += entryBytes;
        if (getUsedBytes() > limitBytes) {
            throw new IllegalStateException("usedBytes=" + getUsedBytes() + " exceeds limitBytes=" + limitBytes);
        }
        for (; nextSamplePosition < endPosition; nextSampleNumber++) {
            nextSamplePosition += Math.ceilDiv(getMaxUsedBytes(), samplePositions.length);
            samplePositions[(int) (nextSampleNumber % samplePositions.length)] = position;
        }
        segments.prepareSegment(position % capacityBytes);
        CacheEntry entry = segments.getEntry(position % capacityBytes);
        entry.setEntryBytes(entryBytes);
        return entry;
    }

    /** Estimates the priority that {@code share} of {@link #getMaxUsedBytes} does not exceed. Free bytes have the priority 0. */
    double estimateQuantile(double share, ToDoubleFunction<CacheEntry> priorityFunction) {
        if (getUsedBytes() < (1 - share) * getMaxUsedBytes()) {
            return 0;
        }
        double[] priorities = new double[samplePositions.length];
        for (int i = 0; i < priorities.length; i++) {
            if (samplePositions[i] >= oldestPosition) {
                CacheEntry entry = segments.getEntry(samplePositions[i] % capacityBytes);
                priorities[i] = entry.isFree() ? 0 : priorityFunction.applyAsDouble(entry);
            }
        }
        Arrays.sort(priorities);
        return priorities[(int) (share * priorities.length)];
    }
}
