package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reduces a batch to one change for each row, because a memtable insertion costs more than a sort and keeps every version. */
final class RowCoalescer {
    private RowCoalescer() {}

    /** Returns the changes of rows in key order, and then the discarded ranges, which no later change writes to. */
    static List<RowChange> coalesceChanges(List<RowChange> changes) {
        List<RowChange> rowChanges = new ArrayList<>(changes.size());
        List<RowChange> ranges = new ArrayList<>();
        for (RowChange change : changes) {
            (change.kind() == RowChange.Kind.DISCARD_RANGE ? ranges : rowChanges).add(change);
        }
        // The sort is stable, so the changes of a row keep their order.
        rowChanges.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
        List<RowChange> coalesced = new ArrayList<>();
        int startIndex = 0;
        for (int index = 1; index <= rowChanges.size(); index++) {
            if (index == rowChanges.size()
                    || !Arrays.equals(
                            rowChanges.get(index).key(),
                            rowChanges.get(startIndex).key())) {
                coalesced.add(combineChanges(rowChanges.subList(startIndex, index)));
                startIndex = index;
            }
        }
        coalesced.addAll(ranges);
        return coalesced;
    }

    private static RowChange combineChanges(List<RowChange> rowChanges) {
        int baseIndex = rowChanges.size() - 1;
        int valueBytes = rowChanges.getLast().value().length;
        while (baseIndex > 0 && rowChanges.get(baseIndex).kind() == RowChange.Kind.APPEND) {
            baseIndex--;
            valueBytes += rowChanges.get(baseIndex).value().length;
        }
        RowChange base = rowChanges.get(baseIndex);
        if (baseIndex == rowChanges.size() - 1) {
            return base;
        }
        ByteBuffer value = ByteBuffer.allocate(valueBytes);
        rowChanges.subList(baseIndex, rowChanges.size()).forEach(change -> value.put(change.value()));
        return new RowChange(
                base.kind() == RowChange.Kind.APPEND ? RowChange.Kind.APPEND : RowChange.Kind.PUT,
                base.key(),
                value.array());
    }
}
