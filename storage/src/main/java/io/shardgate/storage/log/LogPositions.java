package io.shardgate.storage.log;

import io.shardgate.core.disk.LogStore;
import java.util.Map;
import java.util.TreeMap;

/** Approximate byte positions of log indexes, for the limits on retained and pinned log. */
final class LogPositions {
    private final TreeMap<Long, Long> positionsByIndex = new TreeMap<>();
    private final TreeMap<Long, Long> indexesByPosition = new TreeMap<>();
    private final long markIntervalBytes;
    private long endPosition;
    private long nextMarkPosition;

    LogPositions(long markIntervalBytes) {
        this.markIntervalBytes = markIntervalBytes;
    }

    /** Records the entries of {@code store} from {@code fromIndex} to {@code toIndex}, exclusive, without reading them. */
    void recordStoredEntries(LogStore store, long fromIndex, long toIndex) {
        long byteCount = store.measureBytes(fromIndex, toIndex);
        long middleIndex = (fromIndex + toIndex) / 2;
        if (byteCount > markIntervalBytes && middleIndex > fromIndex) {
            recordStoredEntries(store, fromIndex, middleIndex);
            recordStoredEntries(store, middleIndex, toIndex);
        } else if (byteCount > 0) {
            recordEntry(fromIndex, byteCount);
        }
    }

    void recordEntry(long index, long byteCount) {
        if (endPosition >= nextMarkPosition) {
            positionsByIndex.put(index, endPosition);
            indexesByPosition.put(endPosition, index);
            nextMarkPosition = endPosition + markIntervalBytes;
        }
        endPosition += byteCount;
    }

    /** Returns the bytes from {@code index} to the log end, rounded down to a mark. */
    long getBytesFrom(long index) {
        Map.Entry<Long, Long> mark = positionsByIndex.ceilingEntry(index);
        return mark == null ? 0 : endPosition - mark.getValue();
    }

    /** Returns the highest index that at least {@code byteCount} bytes follow, or 0. */
    long findIndexBeforeEnd(long byteCount) {
        Map.Entry<Long, Long> mark = indexesByPosition.floorEntry(endPosition - byteCount);
        return mark == null ? 0 : mark.getValue();
    }

    void truncateAfter(long index) {
        removeMarks(positionsByIndex.tailMap(index, false));
    }

    void discardBefore(long index) {
        removeMarks(positionsByIndex.headMap(index));
    }

    private void removeMarks(Map<Long, Long> marks) {
        marks.values().forEach(indexesByPosition::remove);
        marks.clear();
    }
}
