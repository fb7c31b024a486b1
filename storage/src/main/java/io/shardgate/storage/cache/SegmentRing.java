package io.shardgate.storage.cache;

import static java.util.Objects.requireNonNull;

import io.shardgate.storage.runtime.CacheBudget;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap memory of the {@link RecordCache}, which holds only the segments that have entries. A segment is allocated shortly before its first use, and on a worker thread,
 * because its page faults take up to a millisecond.
 */
final class SegmentRing {
    private static final int MIN_SEGMENT_BYTES = 32;
    private static final int MAX_SEGMENT_BYTES = 2 << 20;
    private static final int MIN_SEGMENT_COUNT = 16;
    private static final int MAX_PREPARED_SEGMENTS = 16;

    /** The newest entry then never shares a segment with the oldest. */
    private static final int SPARE_ADDRESS_SEGMENTS = 2;

    private final CacheBudget budget;
    private final IntFunction<ByteBuffer> allocator;
    private final RecordCache.Worker worker;
    private final @Nullable ByteBuffer[] segments;
    private final int segmentShift;
    private final int maxSegmentCount;

    /** {@code totalBytes} is the memory of all caches of {@code budget}. */
    SegmentRing(long totalBytes, CacheBudget budget, IntFunction<ByteBuffer> allocator, RecordCache.Worker worker) {
        this.budget = budget;
        this.worker = worker;
        this.allocator = allocator;
        segmentShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(Math.clamp(
                totalBytes / budget.getMemberCount() / MIN_SEGMENT_COUNT, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)));
        maxSegmentCount = (int) Math.max(MIN_SEGMENT_COUNT / 2, totalBytes >>> segmentShift);
        segments = new ByteBuffer[maxSegmentCount + SPARE_ADDRESS_SEGMENTS];
        // The first allocation also links native code, which no request should wait for.
        if (budget.beginAllocation(1, maxSegmentCount)) {
            budget.finishAllocation(allocateSegment());
        }
    }

    int getSegmentBytes() {
        return 1 << segmentShift;
    }

    /** Returns the lowest limit at which a cache works. */
    long getMinBytes() {
        return (long) (MIN_SEGMENT_COUNT / 2) << segmentShift;
    }

    long getTotalBytes() {
        return (long) maxSegmentCount << segmentShift;
    }

    /** Returns the number of addresses. */
    long getAddressSpaceBytes() {
        return (long) segments.length << segmentShift;
    }

    int getOffset(long address) {
        return (int) address & (getSegmentBytes() - 1);
    }

    ByteBuffer getSegment(long address) {
        return requireNonNull(segments[(int) (address >>> segmentShift)]);
    }

    CacheEntry getEntry(long address) {
        return new CacheEntry(getSegment(address), getOffset(address), address);
    }

    /** Must precede the first use of the segment of {@code address}. */
    void prepareSegment(long address) {
        int index = (int) (address >>> segmentShift);
        if (segments[index] == null) {
            ByteBuffer segment = budget.takeSegment();
            segments[index] = segment == null ? allocateSegment() : segment;
            while (budget.beginAllocation(MAX_PREPARED_SEGMENTS, maxSegmentCount)) {
                worker.allocateInBackground(this::allocateSegment, budget::finishAllocation);
            }
        }
    }

    /** Lets any cache of the process reuse the segment of {@code address}. */
    void releaseSegment(long address) {
        budget.releaseSegment(getSegment(address), maxSegmentCount + budget.getMemberCount());
        segments[(int) (address >>> segmentShift)] = null;
    }

    private ByteBuffer allocateSegment() {
        return allocator.apply(getSegmentBytes());
    }
}
