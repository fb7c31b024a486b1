package io.shardgate.storage.cache;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap memory of the {@link RecordCache}. A segment is allocated shortly before its first use, and on a worker thread,
 * because its page faults take up to a millisecond.
 */
final class SegmentRing {
    private static final int MIN_SEGMENT_BYTES = 32;
    private static final int MAX_SEGMENT_BYTES = 2 << 20;
    private static final int MIN_SEGMENT_COUNT = 16;
    private static final int MAX_PREPARED_SEGMENTS = 16;

    private final IntFunction<ByteBuffer> allocator;
    private final RecordCache.Worker worker;
    private final @Nullable ByteBuffer[] segments;
    private final int segmentShift;
    private int requestedCount;

    SegmentRing(long capacityBytes, IntFunction<ByteBuffer> allocator, RecordCache.Worker worker) {
        this.worker = worker;
        this.allocator = allocator;
        segmentShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(
                Math.clamp(capacityBytes / MIN_SEGMENT_COUNT, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)));
        segments = new ByteBuffer[(int) Math.max(MIN_SEGMENT_COUNT / 2, capacityBytes >>> segmentShift)];
        // The first allocation also links native code, which no request should wait for.
        segments[requestedCount++] = allocateSegment();
    }

    int getSegmentBytes() {
        return 1 << segmentShift;
    }

    long getCapacityBytes() {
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
            segments[index] = allocateSegment();
            requestedCount = Math.max(requestedCount, index + 1);
        }
        while (requestedCount < Math.min(segments.length, index + 1 + Math.min(index + 1, MAX_PREPARED_SEGMENTS))) {
            int requestedIndex = requestedCount++;
            worker.allocateInBackground(this::allocateSegment, segment -> {
                if (segments[requestedIndex] == null) {
                    segments[requestedIndex] = segment;
                }
            });
        }
    }

    private ByteBuffer allocateSegment() {
        return allocator.apply(getSegmentBytes());
    }
}
