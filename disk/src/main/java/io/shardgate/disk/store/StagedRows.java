package io.shardgate.disk.store;

import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowKey;
import io.shardgate.core.row.RowReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applied rows that have yet to enter RocksDB. A memtable insertion costs several times as much as one here, and a row
 * that changes repeatedly enters the memtable once (journal/throughput.md).
 *
 * <p>Records are appended to one array and never change, and a hash table holds the offset of each row's newest one. So
 * one thread may add rows while any other reads them.
 */
final class StagedRows {
    private static final int OFFSET_BITS = 22;
    static final int MAX_CAPACITY_BYTES = 1 << OFFSET_BITS;
    /** Has no capacity, so it stays empty. */
    static final StagedRows EMPTY = new StagedRows(0);
    /** Returned, and compared by identity, if RocksDB has the row's newest state. */
    static final byte[] NOT_STAGED = new byte[0];

    private static final int OFFSET_MASK = MAX_CAPACITY_BYTES - 1;
    private static final int BYTES_PER_SLOT = 32;
    // A record is the key length, the value length, the offset of the next record of its list, the key and the value.
    private static final int VALUE_LENGTH_OFFSET = 4;
    private static final int NEXT_FIELD_OFFSET = 8;
    private static final int HEADER_BYTES = 12;
    private static final int DELETION_LENGTH = -1;
    private static final int SLOTS_PER_FIELD_LIST = 8;
    /** The first byte of the keys of hash fields. Scans of other tables are correct too, but visit every staged row. */
    private static final byte FIELD_TABLE = 'F';

    private final byte[] records;
    private final ByteBuffer view;
    /** A slot is 10 bits of the key's hash and the record's offset, which is never 0. An empty slot is 0. */
    private final AtomicIntegerArray slots;

    /** Lists of the first record of each field row, by the hash of its scan prefix. */
    private final AtomicIntegerArray fieldListHeads;

    private int endOffset = 1;
    private int rowCount;
    /** Keeps the compiler from removing the loads of {@link #prefetchRecords}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    StagedRows(int capacityBytes) {
        records = new byte[capacityBytes];
        view = ByteBuffer.wrap(records).order(ByteOrder.nativeOrder());
        slots = new AtomicIntegerArray(Integer.highestOneBit(capacityBytes / BYTES_PER_SLOT | 1));
        fieldListHeads = new AtomicIntegerArray(Math.max(1, slots.length() / SLOTS_PER_FIELD_LIST));
    }

    int getUsedBytes() {
        return endOffset - 1;
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /** Adds all of {@code changes}, or returns false and adds none if they do not fit or one appends or discards. */
    boolean addChanges(List<RowChange> changes) {
        long byteCount = 0;
        for (RowChange change : changes) {
            if (change.kind() == RowChange.Kind.DISCARD_RANGE || change.kind() == RowChange.Kind.APPEND) {
                return false;
            }
            byteCount += HEADER_BYTES + change.key().length + change.value().length;
        }
        if (changes.isEmpty()
                || byteCount > records.length - endOffset
                || rowCount + changes.size() > slots.length() * 3 / 4) {
            return false;
        }

        long[] hashes = new long[changes.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = RowKey.computeHash(changes.get(i).key());
        }
        prefetchRecords(hashes);
        for (int i = 0; i < hashes.length; i++) {
            addChange(changes.get(i), hashes[i]);
        }

        return true;
    }

    /** Returns the row, null if it is deleted, or {@link #NOT_STAGED}. */
    byte @Nullable [] getRow(byte[] key) {
        int offset = findOffset(key);
        return offset == 0 ? NOT_STAGED : copyValue(offset);
    }

    /** Returns the newest change of each row from {@code fromKey} to {@code toKey}, exclusive, in key order. */
    List<RowChange> listChanges(byte[] fromKey, byte[] toKey) {
        IntStream offsets = RowReader.hasCommonPrefix(fromKey, toKey) && fromKey[0] == FIELD_TABLE
                ? IntStream.iterate(
                        fieldListHeads.getAcquire(getFieldList(fromKey)),
                        offset -> offset != 0,
                        offset -> view.getInt(offset + NEXT_FIELD_OFFSET))
                : streamNewestOffsets();
        return copyChanges(offsets.filter(offset -> compareKey(offset, fromKey) >= 0 && compareKey(offset, toKey) < 0)
                .map(offset -> findOffset(copyKey(offset))));
    }

    /** Returns the newest change of every row, in key order. It copies in offset order, which reads sequentially. */
    List<RowChange> listChanges() {
        return copyChanges(streamNewestOffsets().sorted());
    }

    private IntStream streamNewestOffsets() {
        return IntStream.range(0, slots.length())
                .map(slot -> slots.getAcquire(slot) & OFFSET_MASK)
                .filter(offset -> offset != 0);
    }

    private List<RowChange> copyChanges(IntStream offsets) {
        return offsets.mapToObj(offset -> RowChange.createChange(copyKey(offset), copyValue(offset)))
                .sorted(Comparator.comparing(RowChange::key, Arrays::compareUnsigned))
                .toList();
    }

    /** Loads each key's first slot and its record, so that the cache misses of all keys overlap. */
    private void prefetchRecords(long[] hashes) {
        int checksum = 0;
        for (long hash : hashes) {
            checksum += slots.getPlain((int) hash & (slots.length() - 1));
        }
        for (long hash : hashes) {
            checksum += records[slots.getPlain((int) hash & (slots.length() - 1)) & OFFSET_MASK];
        }
        prefetchChecksum = checksum;
    }

    private void addChange(RowChange change, long hash) {
        byte[] key = change.key();
        byte[] value = change.value();
        int offset = endOffset;
        view.putInt(offset, key.length)
                .putInt(
                        offset + VALUE_LENGTH_OFFSET,
                        change.kind() == RowChange.Kind.DELETE ? DELETION_LENGTH : value.length);
        System.arraycopy(key, 0, records, offset + HEADER_BYTES, key.length);
        System.arraycopy(value, 0, records, offset + HEADER_BYTES + key.length, value.length);
        endOffset += HEADER_BYTES + key.length + value.length;
        int slot = findSlot(key, hash);
        boolean isNewRow = slots.getPlain(slot) == 0;
        rowCount += isNewRow ? 1 : 0;
        slots.setRelease(slot, getTag(hash) | offset);
        if (isNewRow && key[0] == FIELD_TABLE) {
            int list = getFieldList(key);
            view.putInt(offset + NEXT_FIELD_OFFSET, fieldListHeads.getPlain(list));
            fieldListHeads.setRelease(list, offset);
        }
    }

    /** Returns the offset of the newest record of {@code key}, or 0. */
    private int findOffset(byte[] key) {
        int offset = slots.getAcquire(findSlot(key, RowKey.computeHash(key))) & OFFSET_MASK;
        // An empty slot may have been taken by another key since the search.
        return offset != 0 && hasKey(offset, key) ? offset : 0;
    }

    private int getFieldList(byte[] key) {
        return (int) RowKey.computeHash(Arrays.copyOf(key, RowReader.SCAN_PREFIX_BYTES))
                & (fieldListHeads.length() - 1);
    }

    /** Returns the slot of {@code key}, or else the empty one that it would get. */
    private int findSlot(byte[] key, long hash) {
        int indexMask = slots.length() - 1;
        for (int slot = (int) hash & indexMask; ; slot = (slot + 1) & indexMask) {
            int content = slots.getAcquire(slot);
            if (content == 0 || ((content & ~OFFSET_MASK) == getTag(hash) && hasKey(content & OFFSET_MASK, key))) {
                return slot;
            }
        }
    }

    private static int getTag(long hash) {
        return (int) (hash >>> Integer.SIZE) & ~OFFSET_MASK;
    }

    private boolean hasKey(int offset, byte[] key) {
        return Arrays.equals(records, offset + HEADER_BYTES, getValueOffset(offset), key, 0, key.length);
    }

    private int compareKey(int offset, byte[] key) {
        return Arrays.compareUnsigned(records, offset + HEADER_BYTES, getValueOffset(offset), key, 0, key.length);
    }

    private byte[] copyKey(int offset) {
        return Arrays.copyOfRange(records, offset + HEADER_BYTES, getValueOffset(offset));
    }

    private int getValueOffset(int offset) {
        return offset + HEADER_BYTES + view.getInt(offset);
    }

    private byte @Nullable [] copyValue(int offset) {
        int length = view.getInt(offset + VALUE_LENGTH_OFFSET);
        int valueOffset = getValueOffset(offset);
        return length == DELETION_LENGTH ? null : Arrays.copyOfRange(records, valueOffset, valueOffset + length);
    }
}
