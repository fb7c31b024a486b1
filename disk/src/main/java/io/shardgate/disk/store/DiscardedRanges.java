package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Some of the key ranges that were discarded since the last full compaction of a store. Thread-safe. */
final class DiscardedRanges {
    private static final int MAX_RANGE_COUNT = 1024;

    private final TreeMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);
    private long forgottenCount;

    /**
     * Records a range, and returns the part that is not discarded yet, if any. A discarded range is never written
     * again, and n overlapping tombstones would cost RocksDB's readers O(n^2).
     */
    synchronized Optional<RowChange> addRange(RowChange range) {
        Map.Entry<byte[], byte[]> previous = endsByStart.floorEntry(range.key());
        boolean isExtension = previous != null && Arrays.compareUnsigned(previous.getValue(), range.key()) >= 0;
        byte[] fromKey = previous != null && isExtension ? previous.getValue() : range.key();
        if (Arrays.compareUnsigned(fromKey, range.value()) >= 0) {
            return Optional.empty();
        }
        endsByStart.put(previous != null && isExtension ? previous.getKey() : fromKey, range.value());
        if (endsByStart.size() > MAX_RANGE_COUNT) {
            endsByStart.pollLastEntry();
            forgottenCount++;
        }
        return Optional.of(new RowChange(RowChange.Kind.DISCARD_RANGE, fromKey, range.value()));
    }

    synchronized SortedMap<byte[], byte[]> getEndsByStart() {
        return new TreeMap<>(endsByStart);
    }

    /** Returns the number of discarded ranges that {@link #getEndsByStart} lacks. */
    synchronized long getForgottenCount() {
        return forgottenCount;
    }

    synchronized void clearRanges() {
        endsByStart.clear();
        forgottenCount = 0;
    }
}
