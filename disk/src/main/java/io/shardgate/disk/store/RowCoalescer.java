package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reduces a batch to one change for each row, because a memtable insertion costs more than a sort and keeps every version. */
final class RowCoalescer {
    private RowCoalescer() {}

    /** A change with the first 16 bytes of its key, which decide most comparisons without loading the key. */
    private record Entry(long highBits, long lowBits, RowChange change) {
        Entry(RowChange change) {
            this(readKeyBits(change.key(), 0), readKeyBits(change.key(), Long.BYTES), change);
        }

        int compareKeys(Entry other) {
            if (highBits != other.highBits) {
                return Long.compareUnsigned(highBits, other.highBits);
            }
            return lowBits != other.lowBits
                    ? Long.compareUnsigned(lowBits, other.lowBits)
                    : Arrays.compareUnsigned(change.key(), other.change.key());
        }
    }

    /** Returns the changes of rows in key order, and then the discarded ranges, which no later change writes to. */
    static List<RowChange> coalesceChanges(List<RowChange> changes) {
        List<Entry> entries = new ArrayList<>(changes.size());
        List<RowChange> ranges = new ArrayList<>();
        for (RowChange change : changes) {
            if (change.kind() == RowChange.Kind.DISCARD_RANGE) {
                ranges.add(change);
            } else {
                entries.add(new Entry(change));
            }
        }
        // The sort is stable, so the changes of a row keep their order.
        entries.sort(Entry::compareKeys);
        List<RowChange> coalesced = new ArrayList<>(changes.size());
        int startIndex = 0;
        for (int index = 1; index <= entries.size(); index++) {
            if (index == entries.size() || entries.get(index).compareKeys(entries.get(startIndex)) != 0) {
                coalesced.add(combineChanges(entries.subList(startIndex, index)));
                startIndex = index;
            }
        }
        coalesced.addAll(ranges);
        return coalesced;
    }

    private static RowChange combineChanges(List<Entry> rowEntries) {
        int baseIndex = rowEntries.size() - 1;
        RowChange base = rowEntries.get(baseIndex).change();
        int appendedBytes = 0;
        while (baseIndex > 0 && base.kind() == RowChange.Kind.APPEND) {
            appendedBytes += base.value().length;
            base = rowEntries.get(--baseIndex).change();
        }
        if (baseIndex == rowEntries.size() - 1) {
            return base;
        }
        ByteBuffer value = ByteBuffer.allocate(base.value().length + appendedBytes);
        for (int index = baseIndex; index < rowEntries.size(); index++) {
            value.put(rowEntries.get(index).change().value());
        }
        return new RowChange(
                base.kind() == RowChange.Kind.APPEND ? RowChange.Kind.APPEND : RowChange.Kind.PUT,
                base.key(),
                value.array());
    }

    /** Pads a short key with zeros. */
    private static long readKeyBits(byte[] key, int offset) {
        long bits = 0;
        for (int index = offset; index < offset + Long.BYTES; index++) {
            bits = bits << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
        }
        return bits;
    }
}
