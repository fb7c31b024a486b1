package io.shardgate.commands;

import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.util.Arrays;

/**
 * The keys of all rows. The first byte names the table.
 *
 * <pre>
 * A UUIDv7, scope hash             expiring request record
 * B object ID                      body of a long string or a packed hash
 * D slot, 6 bits of the key hash   last deletions
 * F object ID, field hash, name    field of a large hash
 * K position, key                  head of a key
 * P scope hash, request ID         permanent request record
 * R                                retention state
 * </pre>
 *
 * <p>The expiring records come first and ascend with time. So the key range of newly flushed rows starts after the old
 * records, and compaction does not rewrite those.
 */
final class RowKeys {
    static final byte[] RETENTION_KEY = {'R'};
    static final char PERMANENT_REQUEST_TABLE = 'P';
    static final char FIELD_TABLE = 'F';
    static final char HEAD_TABLE = 'K';
    static final long LAST_FIELD_POSITION = 0xFFFF_FFFFL;

    private static final int HEAD_PREFIX_BYTES = 1 + Long.BYTES;
    private static final int DELETION_BUCKET_BITS = 20;

    /**
     * Names the rows of one value. It is never reused, so a key that is created again does not see its discarded rows.
     *
     * @param sequence the write that allocated the ID
     * @param index distinguishes the IDs of one write
     */
    record ObjectId(long sequence, int index) {
        int getEncodedLength() {
            return RowCursor.getNumberLength(sequence) + RowCursor.getNumberLength(index);
        }
    }

    private RowKeys() {}

    /** Returns the position of {@code key} in scan order. */
    static long computeKeyPosition(byte[] key) {
        return ScanCursors.computePosition(Slots.computeSlot(key), SipHash.computeHash(key));
    }

    static byte[] createHeadKey(long position, byte[] key) {
        return allocateKey(HEAD_TABLE, Long.BYTES + key.length)
                .writeLong(position)
                .writeBytes(key)
                .getWrittenBytes();
    }

    /** Returns the exclusive end of the head keys up to {@code lastPosition}. */
    static byte[] createHeadRangeEnd(long lastPosition) {
        return lastPosition == -1 ? new byte[] {HEAD_TABLE + 1} : createHeadKey(lastPosition + 1, new byte[0]);
    }

    static long getKeyPosition(byte[] headKey) {
        return new RowCursor(headKey).skipBytes(1).readLong();
    }

    static byte[] copyKeyName(byte[] headKey) {
        return Arrays.copyOfRange(headKey, HEAD_PREFIX_BYTES, headKey.length);
    }

    static byte[] createBodyRangeStart() {
        return new byte[] {'B'};
    }

    static byte[] createBodyKey(ObjectId objectId) {
        return allocateKey('B', objectId.getEncodedLength())
                .writeNumber(objectId.sequence())
                .writeNumber(objectId.index())
                .getWrittenBytes();
    }

    /** Returns the position of a field in scan order, at most {@link #LAST_FIELD_POSITION}. */
    static long computeFieldPosition(byte[] name) {
        return SipHash.computeHash(name) >>> Integer.SIZE;
    }

    static byte[] createFieldKey(ObjectId objectId, long position, byte[] name) {
        return allocateFieldKey(objectId, Integer.BYTES + name.length)
                .writeFixed(position, Integer.BYTES)
                .writeBytes(name)
                .getWrittenBytes();
    }

    static byte[] createFieldRangeStart(ObjectId objectId) {
        return allocateFieldKey(objectId, 0).getWrittenBytes();
    }

    static byte[] createFieldRangeEnd(ObjectId objectId) {
        return createFieldRangeStart(new ObjectId(objectId.sequence(), objectId.index() + 1));
    }

    static long getFieldPosition(ObjectId objectId, byte[] fieldKey) {
        return new RowCursor(fieldKey)
                .skipBytes(getFieldPositionOffset(objectId))
                .readFixed(Integer.BYTES);
    }

    static byte[] copyFieldName(ObjectId objectId, byte[] fieldKey) {
        return Arrays.copyOfRange(fieldKey, getFieldPositionOffset(objectId) + Integer.BYTES, fieldKey.length);
    }

    static byte[] createDeletionKey(long position) {
        return allocateKey('D', Integer.BYTES)
                .writeFixed(position >>> (Long.SIZE - DELETION_BUCKET_BITS), Integer.BYTES)
                .getWrittenBytes();
    }

    static byte[] createPermanentRequestKey(long scopeHash, byte[] requestId) {
        return allocateKey(PERMANENT_REQUEST_TABLE, Long.BYTES + requestId.length)
                .writeLong(scopeHash)
                .writeBytes(requestId)
                .getWrittenBytes();
    }

    static byte[] createExpiringRequestKey(UuidV7 requestId, long scopeHash) {
        return allocateKey('A', 3 * Long.BYTES)
                .writeLong(requestId.highBits())
                .writeLong(requestId.lowBits())
                .writeLong(scopeHash)
                .getWrittenBytes();
    }

    /** Returns a key that is above the records of exactly the IDs older than {@code timeMillis}. */
    static byte[] createExpiringRequestBound(long timeMillis) {
        return timeMillis > UuidV7.MAX_TIME_MILLIS
                ? new byte[] {'A' + 1}
                : allocateKey('A', Long.BYTES)
                        .writeLong(timeMillis << UuidV7.TIME_SHIFT)
                        .getWrittenBytes();
    }

    /** The sequence has a fixed length, so that the fields of a hash share {@link RowReader#SCAN_PREFIX_BYTES}. */
    private static RowCursor allocateFieldKey(ObjectId objectId, int suffixBytes) {
        return allocateKey(FIELD_TABLE, getFieldPositionOffset(objectId) - 1 + suffixBytes)
                .writeLong(objectId.sequence())
                .writeNumber(objectId.index());
    }

    private static int getFieldPositionOffset(ObjectId objectId) {
        return RowReader.SCAN_PREFIX_BYTES + RowCursor.getNumberLength(objectId.index());
    }

    private static RowCursor allocateKey(char table, int suffixBytes) {
        return new RowCursor(1 + suffixBytes).writeByte(table);
    }
}
