package io.shardgate.storage.shard;

import io.shardgate.core.row.RowChange;
import io.shardgate.storage.log.ShardWrite;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row changes of one write, in key order. The tail index searches them in place instead of indexing each row. */
record SortedChanges(long sequence, List<RowChange> changes) {
    /** Returns null unless {@code write} is its range discards followed by its other changes in key order. */
    static @Nullable SortedChanges wrapWrite(ShardWrite write) {
        List<RowChange> changes = write.changes();
        int start = 0;
        while (start < changes.size() && changes.get(start).kind() == RowChange.Kind.DISCARD_RANGE) {
            start++;
        }
        for (int index = start + 1; index < changes.size(); index++) {
            RowChange change = changes.get(index);
            if (change.kind() == RowChange.Kind.DISCARD_RANGE
                    || Arrays.compareUnsigned(changes.get(index - 1).key(), change.key()) >= 0) {
                return null;
            }
        }
        return new SortedChanges(write.sequence(), changes.subList(start, changes.size()));
    }

    @Nullable
    RowChange findChange(byte[] key) {
        int index = findFirstIndex(key);
        return index < changes.size() && Arrays.equals(changes.get(index).key(), key) ? changes.get(index) : null;
    }

    List<RowChange> listChanges(byte[] fromKey, byte[] toKey) {
        return changes.subList(findFirstIndex(fromKey), findFirstIndex(toKey));
    }

    /** Returns the index of the first change whose key is not below {@code key}. */
    private int findFirstIndex(byte[] key) {
        int low = 0;
        int high = changes.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(changes.get(middle).key(), key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
