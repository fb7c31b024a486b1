package io.shardgate.commands;

import io.shardgate.core.row.RowReader;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of all rows. The first byte names the table.
 *
 * <pre>
 * A UUIDv7, scope hash             expiring request record
 * B object ID                      body of a long string or a packed hash
 * D slot, 6 bits of the key hash   last deletions
 * F object ID, field hash, name    field of a large hash
 * F object ID, chunk index         chunk of a staged value
 * K position, key                  head of a key
 * O                                sequence in the newest object IDs of a speculation
 * P scope hash, request ID         permanent request record
 * R                                retention state
 * S                                staged values to which no key refers
 * </pre>
 *
 * <p>The expiring records come first and ascend with time. So the key range of newly flushed rows starts after the old
 * records, and compaction does not rewrite those.
 */
final class RowKeys {
    static final byte[] RETENTION_KEY = {'R'};
    static final byte[] STAGED_OBJECTS_KEY = {'S'};
    static final byte[] SPECULATION_SEQUENCE_KEY = {'O'};
    static final char BODY_TABLE = 'B';
    static final char DELETION_TABLE = 'D';
    static final char PERMANENT_REQUEST_TABLE = 'P';
    static final char FIELD_TABLE = 'F';
    static final char HEAD_TABLE = 'K';
    static final long LAST_FIELD_POSITION = 0xFFFF_FFFFL;

    private static final int HEAD_PREFIX_BYTES = 1 + Long.BYTES;
    private static final int DELETION_BUCKET_BITS = 20;

    /**
     * Names the rows of one value. It is never reused, so a key that is created again does not see its discarded rows.
     *
     * @param sequence follows that of the rows on which the write that allocated the ID executed
     * @param index distinguishes the IDs of one write
     */
    record ObjectId(long sequence, int index) {}

    private RowKeys() {}

    /** Returns the position of {@code key} in scan order. */
    static long computeKeyPosition(byte[] key) {
        return ScanCursors.computePosition(Slots.computeSlot(key), SipHash.computeHash(key));
    }

    static byte[] createHeadKey(byte[] key) {
        return createHeadKey(computeKeyPosition(key), key);
    }

    static byte[] createHeadKey(long position, byte[] key) {
        return allocateKey(HEAD_TABLE, Long.BYTES + key.length)
                .putLong(position)
                .put(key)
                .array();
    }

    /** Returns the exclusive end of the head keys up to {@code lastPosition}. */
    static byte[] createHeadRangeEnd(long lastPosition) {
        return lastPosition == -1 ? new byte[] {HEAD_TABLE + 1} : createHeadKey(lastPosition + 1, new byte[0]);
    }

    static long getKeyPosition(byte[] headKey) {
        return ByteBuffer.wrap(headKey).getLong(1);
    }

    static byte[] copyKeyName(byte[] headKey) {
        return Arrays.copyOfRange(headKey, HEAD_PREFIX_BYTES, headKey.length);
    }

    static byte[] createBodyRangeStart() {
        return new byte[] {BODY_TABLE};
    }

    static byte[] createBodyKey(ObjectId objectId) {
        int idBytes = RowNumbers.getEncodedLength(objectId.sequence()) + RowNumbers.getEncodedLength(objectId.index());
        byte[] key = new byte[1 + idBytes];
        ByteBuffer output = ByteBuffer.wrap(key).put((byte) BODY_TABLE);
        RowNumbers.writeNumber(output, objectId.sequence());
        RowNumbers.writeNumber(output, objectId.index());
        return key;
    }

    /** Returns the position of a field in scan order, at most {@link #LAST_FIELD_POSITION}. */
    static long computeFieldPosition(byte[] name) {
        return SipHash.computeHash(name) >>> Integer.SIZE;
    }

    static byte[] createFieldKey(ObjectId objectId, long position, byte[] name) {
        return allocateFieldKey(objectId, Integer.BYTES + name.length)
                .putInt((int) position)
                .put(name)
                .array();
    }

    static byte[] createChunkKey(ObjectId objectId, int chunkIndex) {
        return allocateFieldKey(objectId, Integer.BYTES).putInt(chunkIndex).array();
    }

    static byte[] createFieldRangeStart(ObjectId objectId) {
        return allocateFieldKey(objectId, 0).array();
    }

    static byte[] createFieldRangeEnd(ObjectId objectId) {
        return createFieldRangeStart(new ObjectId(objectId.sequence(), objectId.index() + 1));
    }

    static long getFieldPosition(ObjectId objectId, byte[] fieldKey) {
        return Integer.toUnsignedLong(ByteBuffer.wrap(fieldKey).getInt(getFieldPositionOffset(objectId)));
    }

    static byte[] copyFieldName(ObjectId objectId, byte[] fieldKey) {
        return Arrays.copyOfRange(fieldKey, getFieldPositionOffset(objectId) + Integer.BYTES, fieldKey.length);
    }

    static byte[] createDeletionKey(long position) {
        return allocateKey(DELETION_TABLE, Integer.BYTES)
                .putInt((int) (position >>> (Long.SIZE - DELETION_BUCKET_BITS)))
                .array();
    }

    static byte[] createPermanentRequestKey(long scopeHash, byte[] requestId) {
        return allocateKey(PERMANENT_REQUEST_TABLE, Long.BYTES + requestId.length)
                .putLong(scopeHash)
                .put(requestId)
                .array();
    }

    static byte[] createExpiringRequestKey(Uuid requestId, long scopeHash) {
        return allocateKey('A', 3 * Long.BYTES)
                .putLong(requestId.highBits())
                .putLong(requestId.lowBits())
                .putLong(scopeHash)
                .array();
    }

    /** Returns a key that is above the records of exactly the IDs older than {@code timeMillis}. */
    static byte[] createExpiringRequestBound(long timeMillis) {
        return timeMillis > Uuid.MAX_TIME_MILLIS
                ? new byte[] {'A' + 1}
                : allocateKey('A', Long.BYTES)
                        .putLong(timeMillis << Uuid.TIME_SHIFT)
                        .array();
    }

    /** The sequence has a fixed length, so that the fields of a hash share {@link RowReader#SCAN_PREFIX_BYTES}. */
    private static ByteBuffer allocateFieldKey(ObjectId objectId, int suffixBytes) {
        ByteBuffer key = allocateKey(FIELD_TABLE, getFieldPositionOffset(objectId) - 1 + suffixBytes);
        key.putLong(objectId.sequence());
        RowNumbers.writeNumber(key, objectId.index());
        return key;
    }

    private static int getFieldPositionOffset(ObjectId objectId) {
        return RowReader.SCAN_PREFIX_BYTES + RowNumbers.getEncodedLength(objectId.index());
    }

    private static ByteBuffer allocateKey(char table, int suffixBytes) {
        return ByteBuffer.allocate(1 + suffixBytes).put((byte) table);
    }
}
