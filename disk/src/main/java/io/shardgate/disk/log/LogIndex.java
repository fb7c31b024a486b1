package io.shardgate.disk.log;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sparse in-memory index from entry indexes to file offsets. Thread-safe. */
final class LogIndex {
    /** The distance in bytes after which a new extent starts. */
    static final int EXTENT_BYTES = 64 << 10;

    /** The entries from {@code firstIndex} to {@code lastIndex}, stored consecutively from {@code offset}. */
    record Extent(Segment segment, long offset, long firstIndex, long lastIndex) {
        /** {@code next} holds the entries that follow this extent. */
        boolean canAbsorb(Extent next) {
            return segment.number() == next.segment.number() && next.offset - offset < EXTENT_BYTES;
        }

        Extent absorbExtent(Extent next) {
            return new Extent(segment, offset, firstIndex, next.lastIndex);
        }
    }

    private final TreeMap<Long, Extent> extentsByFirstIndex = new TreeMap<>();
    private volatile long lastIndex;
    private long removalCount;

    /** The last extent, if the next entry in its segment would directly follow it in the file. */
    private @Nullable Extent openExtent;

    synchronized long getFirstIndex() {
        return extentsByFirstIndex.isEmpty() ? lastIndex + 1 : extentsByFirstIndex.firstKey();
    }

    long getLastIndex() {
        return lastIndex;
    }

    /** Returns a counter that changes whenever entries are removed from the end. */
    synchronized long getRemovalCount() {
        return removalCount;
    }

    /** Returns the extent of {@code index}, or null if there is none or the removal count has changed. */
    synchronized @Nullable Extent findExtent(long index, long expectedRemovalCount) {
        Map.Entry<Long, Extent> entry = extentsByFirstIndex.floorEntry(index);
        return entry == null || index > lastIndex || removalCount != expectedRemovalCount ? null : entry.getValue();
    }

    /** Returns the file space of the extents that start from {@code fromIndex} to {@code toIndex}, exclusive. */
    synchronized long measureBytes(long fromIndex, long toIndex) {
        long byteCount = 0;
        Extent previous = null;
        for (Extent extent : extentsByFirstIndex.tailMap(fromIndex).values()) {
            byteCount += previous == null ? 0 : measureExtent(previous, extent);
            if (extent.firstIndex() >= toIndex) {
                return byteCount;
            }
            previous = extent;
        }
        return previous == null ? 0 : byteCount + EXTENT_BYTES;
    }

    private static long measureExtent(Extent extent, Extent next) {
        return extent.segment().number() == next.segment().number()
                ? next.offset() - extent.offset()
                : Math.max(EXTENT_BYTES, extent.segment().capacityBytes() - extent.offset());
    }

    /** Adds entries that follow the last record. */
    synchronized void addExtent(Extent extent) {
        Extent previous = openExtent;
        Extent merged = previous != null && previous.canAbsorb(extent) ? previous.absorbExtent(extent) : extent;
        extentsByFirstIndex.put(merged.firstIndex(), merged);
        openExtent = merged;
        lastIndex = merged.lastIndex();
    }

    /** Applies a TRUNCATE or RESET record. */
    synchronized void removeEntries(LogRecord.Kind kind, long nextIndex) {
        extentsByFirstIndex
                .tailMap(kind == LogRecord.Kind.RESET ? Long.MIN_VALUE : nextIndex)
                .clear();
        lastIndex = nextIndex - 1;
        if (!extentsByFirstIndex.isEmpty()) {
            Extent last = extentsByFirstIndex.lastEntry().getValue();
            extentsByFirstIndex.put(
                    last.firstIndex(), new Extent(last.segment(), last.offset(), last.firstIndex(), lastIndex));
        }
        openExtent = null;
        removalCount++;
    }

    /**
     * Removes the segments before the one that holds {@code index}, but never the last that holds an entry. Returns the
     * number of the first segment that still holds an entry, or -1 if the log is empty.
     */
    synchronized long discardSegmentsBefore(long index) {
        if (extentsByFirstIndex.isEmpty()) {
            return -1;
        }
        long firstKeptIndex = Math.max(index, extentsByFirstIndex.firstKey());
        long segmentNumber = extentsByFirstIndex
                .floorEntry(firstKeptIndex)
                .getValue()
                .segment()
                .number();
        while (extentsByFirstIndex.firstEntry().getValue().segment().number() < segmentNumber) {
            extentsByFirstIndex.pollFirstEntry();
        }
        return segmentNumber;
    }
}
