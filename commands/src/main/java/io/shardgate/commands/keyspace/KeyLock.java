package io.shardgate.commands.keyspace;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowChange.Kind;
import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's lock on one key. Invariant: until it is released, no write changes or examines the key, and no read that must see the
 * write at {@code prepareSequence} returns it.
 *
 * <p>A lock is a prefix of the head's header, so finding it needs no further lookup: a code that is no encoding's, a flag byte, the prepare
 * sequence where a header has its version, and the priority. A key without a stored head gets a <em>placeholder</em>, which is the lock alone.
 *
 * @param changesListing whether the transaction creates or deletes the key, or changes its type
 */
public record KeyLock(byte[] headKey, long prepareSequence, long priority, boolean changesListing) {
    static final int PREFIX_BYTES = 2 + 2 * Long.BYTES;
    private static final byte CODE = 0x7F;

    /** The value of the change that deletes a placeholder, which is not the deletion of a key. */
    private static final byte[] PLACEHOLDER_DELETION = FieldRows.encodeFragment(KeyHead.NO_BYTES, List.of());

    /** Locks the key of {@code headKey} at the sequence of the current write. The budget counts the header, as it does for {@link #unlockKey}. */
    public static void lockKey(RowBuffer rows, byte[] headKey, long priority, boolean changesListing) {
        ByteBuffer record = rows.findRecord(headKey);
        byte[] header = record == null ? KeyHead.NO_BYTES : copyHeader(record, 0);
        byte[] lockedHeader = ByteBuffer.allocate(PREFIX_BYTES + header.length)
                .put(CODE)
                .put((byte) (changesListing ? 1 : 0))
                .putLong(rows.getSequence() + 1)
                .putLong(priority)
                .put(header)
                .array();
        if (record == null) {
            changeHead(rows, Kind.PUT, headKey, FieldRows.encodeFragment(lockedHeader, List.of()));
        } else {
            rows.appendHeader(headKey, lockedHeader);
        }
    }

    public static @Nullable KeyLock findLock(RecordReader rows, byte[] headKey) {
        ByteBuffer record = rows.findRecord(headKey);
        return record == null ? null : decodeLock(headKey, record, FieldRecord.HEADER_OFFSET);
    }

    /** Returns the lock of the header that starts at {@code offset}, if it has one. */
    static @Nullable KeyLock decodeLock(byte[] headKey, ByteBuffer bytes, int offset) {
        return bytes.get(offset) != CODE
                ? null
                : new KeyLock(
                        headKey,
                        bytes.getLong(offset + 2),
                        bytes.getLong(offset + 2 + Long.BYTES),
                        bytes.get(offset + 1) != 0);
    }

    /** Returns whether the header of the locked head {@code record} is the lock alone. */
    static boolean isPlaceholder(ByteBuffer record) {
        return new FieldRecord(record).getBodyStart() == FieldRecord.HEADER_OFFSET + PREFIX_BYTES;
    }

    /** Returns the offset of the {@link KeyHead} in the header that starts at {@code offset}. */
    static int skipLock(ByteBuffer bytes, int offset) {
        return bytes.get(offset) == CODE ? offset + PREFIX_BYTES : offset;
    }

    /** Returns whether {@code change} of a head only sets a lock or deletes a placeholder. */
    static boolean isLockChange(RowChange change) {
        if (change.kind() == Kind.DELETE) {
            return change.value().length > 0;
        }
        FieldRows.Fragment first = FieldRows.Fragment.parseFragment(change.value(), 0);
        return first.headerEnd() > first.headerStart() && change.value()[first.headerStart()] == CODE;
    }

    public int computeSlot() {
        return Slots.computeSlot(RowKeys.copyKeyName(headKey));
    }

    public boolean isHeldIn(RecordReader rows) {
        KeyLock current = findLock(rows, headKey);
        return current != null && current.prepareSequence == prepareSequence;
    }

    /** Restores the head as it was before the lock. */
    public void unlockKey(RowBuffer rows) {
        ByteBuffer record = Keyspace.loadRequiredRecord(rows, headKey);
        byte[] header = copyHeader(record, PREFIX_BYTES);
        if (header.length == 0) {
            changeHead(rows, Kind.DELETE, headKey, PLACEHOLDER_DELETION);
        } else {
            DeadlineIndex.renewRow(
                    rows, headKey, KeyHead.decodeHeader(new FieldRecord(record)).deadlineMillis());
            rows.appendHeader(headKey, header);
        }
    }

    private static void changeHead(RowBuffer rows, Kind kind, byte[] headKey, byte[] value) {
        rows.changeFields(new RowChange(kind, headKey, value), List.of());
    }

    private static byte[] copyHeader(ByteBuffer record, int skippedBytes) {
        int start = FieldRecord.HEADER_OFFSET + skippedBytes;
        byte[] header = new byte[new FieldRecord(record).getBodyStart() - start];
        record.get(start, header);
        return header;
    }
}
