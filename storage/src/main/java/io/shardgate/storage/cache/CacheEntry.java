package io.shardgate.storage.cache;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the {@link EntryRing}: a header, the key, the value, and spare capacity in which the value can grow. The value is a
 * record, or the stored value of a compressed page. This view is valid until the ring is changed.
 */
record CacheEntry(ByteBuffer segment, int offset, long address) {
    // The header starts with the entry's size. A free entry has only that and the replica ID.
    private static final int REPLICA_ID_OFFSET = 4;
    private static final int HASH_OFFSET = 8;
    private static final int USE_COUNTER_OFFSET = 16;
    private static final int VALUE_BYTES_OFFSET = 24;
    private static final int KEY_BYTES_OFFSET = 28;
    private static final int COMPRESSED_OFFSET = 30;
    private static final int KEY_OFFSET = 31;

    private static final int FREE_REPLICA_ID = -1;
    private static final int ABSENT_VALUE_BYTES = -1;

    static int computeEntryBytes(byte[] key, int valueCapacityBytes) {
        return (KEY_OFFSET + key.length + valueCapacityBytes + Long.BYTES - 1) & -Long.BYTES;
    }

    /** Fills an entry that has its size. A null {@code value} means that the row is absent. */
    void writeContent(int replicaId, byte[] key, long hash, @Nullable ByteBuffer value, boolean isCompressed) {
        segment.putInt(offset + REPLICA_ID_OFFSET, replicaId)
                .putLong(offset + HASH_OFFSET, hash)
                .putInt(offset + VALUE_BYTES_OFFSET, value == null ? ABSENT_VALUE_BYTES : value.limit())
                .putShort(offset + KEY_BYTES_OFFSET, (short) key.length)
                .put(offset + COMPRESSED_OFFSET, (byte) (isCompressed ? 1 : 0))
                .put(offset + KEY_OFFSET, key);
        if (value != null) {
            segment.put(offset + KEY_OFFSET + key.length, value, 0, value.limit());
        }
    }

    int getEntryBytes() {
        return segment.getInt(offset);
    }

    void setEntryBytes(int entryBytes) {
        segment.putInt(offset, entryBytes);
    }

    /** Returns the size without the spare capacity. */
    int getFilledBytes() {
        return getValueOffset() + segment.getInt(offset + VALUE_BYTES_OFFSET);
    }

    boolean isFree() {
        return getReplicaId() == FREE_REPLICA_ID;
    }

    void markFree() {
        segment.putInt(offset + REPLICA_ID_OFFSET, FREE_REPLICA_ID);
    }

    int getReplicaId() {
        return segment.getInt(offset + REPLICA_ID_OFFSET);
    }

    long getHash() {
        return segment.getLong(offset + HASH_OFFSET);
    }

    /** Returns the counter of this row's hits; see {@link UseClock}. */
    long getUseCounter() {
        return segment.getLong(offset + USE_COUNTER_OFFSET);
    }

    void setUseCounter(long counter) {
        segment.putLong(offset + USE_COUNTER_OFFSET, counter);
    }

    boolean isCompressed() {
        return segment.get(offset + COMPRESSED_OFFSET) != 0;
    }

    byte[] copyKey() {
        byte[] key = new byte[segment.getShort(offset + KEY_BYTES_OFFSET)];
        segment.get(offset + KEY_OFFSET, key);
        return key;
    }

    boolean hasKey(int replicaId, byte[] key) {
        if (getReplicaId() != replicaId || segment.getShort(offset + KEY_BYTES_OFFSET) != key.length) {
            return false;
        }
        ByteBuffer expected = ByteBuffer.wrap(key);
        int length = 0;
        while (length + Long.BYTES <= key.length
                && segment.getLong(offset + KEY_OFFSET + length) == expected.getLong(length)) {
            length += Long.BYTES;
        }
        while (length < key.length && segment.get(offset + KEY_OFFSET + length) == key[length]) {
            length++;
        }
        return length == key.length;
    }

    /** Returns the value in the ring's memory, with the spare capacity, or null if the row is absent. */
    @Nullable
    ByteBuffer getValue() {
        int valueBytes = segment.getInt(offset + VALUE_BYTES_OFFSET);
        return valueBytes == ABSENT_VALUE_BYTES
                ? null
                : segment.slice(offset + getValueOffset(), getEntryBytes() - getValueOffset())
                        .limit(valueBytes);
    }

    /** Returns the value of a present row, followed by {@code suffix}. */
    byte[] copyValue(byte[] suffix) {
        int valueBytes = segment.getInt(offset + VALUE_BYTES_OFFSET);
        byte[] value = new byte[valueBytes + suffix.length];
        segment.get(offset + getValueOffset(), value, 0, valueBytes);
        System.arraycopy(suffix, 0, value, valueBytes, suffix.length);
        return value;
    }

    /** Appends to the value of a present row. Returns false, without a change, if the spare capacity is too small. */
    boolean tryAppendBytes(byte[] suffix) {
        int filledBytes = getFilledBytes();
        if (filledBytes + suffix.length > getEntryBytes()) {
            return false;
        }
        segment.put(offset + filledBytes, suffix);
        setValueBytes(filledBytes - getValueOffset() + suffix.length);
        return true;
    }

    void setValueBytes(int valueBytes) {
        segment.putInt(offset + VALUE_BYTES_OFFSET, valueBytes);
    }

    private int getValueOffset() {
        return KEY_OFFSET + segment.getShort(offset + KEY_BYTES_OFFSET);
    }
}
