package io.shardgate.commands.keyspace;

import io.shardgate.core.row.FieldRecord;
import io.shardgate.core.row.FieldRows;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;

/**
 * The header of the row that every existing key has, and that every write to the key logs: the encoding's code, a byte of
 * flags, the version in 8 bytes, the deadline in 8 bytes if its flag is set, and a payload that depends on the encoding.
 *
 * @param version the sequence of the last write
 * @param hasFormerRows whether some of the value is still in the {@link FormerLayout}
 * @param deadlineMillis the Unix time after which the key expires, or {@link #NO_DEADLINE}
 */
public record KeyHead(Encoding encoding, long version, boolean hasFormerRows, byte[] payload, long deadlineMillis) {
    public static final long NO_DEADLINE = 0;
    static final byte[] NO_BYTES = {};

    private static final int VERSION_OFFSET = 2;
    private static final int PAYLOAD_OFFSET = VERSION_OFFSET + Long.BYTES;
    private static final byte FORMER_ROWS_FLAG = 1;
    private static final byte DEADLINE_FLAG = 2;

    public KeyHead(Encoding encoding, long version, boolean hasFormerRows, byte[] payload) {
        this(encoding, version, hasFormerRows, payload, NO_DEADLINE);
    }

    /** Where the value is. */
    public enum Encoding {
        /** The payload is the value. */
        INLINE_STRING(0),
        /** The payload is a {@link LongValue}. */
        CHUNKED_STRING(1),
        /** The row's fields are those of the hash. */
        INLINE_HASH(2),
        /** The payload and the row's fields describe the {@link HashPages}. */
        PAGED_HASH(3);

        private final byte code;

        Encoding(int code) {
            this.code = (byte) code;
        }

        static Encoding fromCode(byte code) {
            return switch (code) {
                case 0 -> INLINE_STRING;
                case 1 -> CHUNKED_STRING;
                case 2 -> INLINE_HASH;
                case 3 -> PAGED_HASH;
                default -> throw new IllegalArgumentException("code=" + code + " names no key encoding");
            };
        }

        public boolean isHash() {
            return this == INLINE_HASH || this == PAGED_HASH;
        }

        /** Returns the reply of {@code TYPE}. */
        public String getTypeName() {
            return isHash() ? "hash" : "string";
        }
    }

    /** Returns the head of a key that is entirely in the {@link FormerLayout}. */
    public static KeyHead createFormerHead(Encoding encoding, long version, long fieldCount) {
        return new KeyHead(
                encoding,
                version,
                true,
                encoding == Encoding.PAGED_HASH ? RowTables.extendKey(NO_BYTES, fieldCount) : NO_BYTES);
    }

    static KeyHead decodeHeader(FieldRecord record) {
        ByteBuffer bytes = record.bytes();
        int start = KeyLock.skipLock(bytes, FieldRecord.HEADER_OFFSET);
        boolean hasDeadline = (bytes.get(start + 1) & DEADLINE_FLAG) != 0;
        int payloadStart = start + PAYLOAD_OFFSET + (hasDeadline ? Long.BYTES : 0);
        int payloadBytes = record.getBodyStart() - payloadStart;
        byte[] payload = payloadBytes == 0 ? NO_BYTES : new byte[payloadBytes];
        bytes.get(payloadStart, payload);
        return new KeyHead(
                Encoding.fromCode(bytes.get(start)),
                readVersion(bytes, start),
                (bytes.get(start + 1) & FORMER_ROWS_FLAG) != 0,
                payload,
                hasDeadline ? bytes.getLong(start + PAYLOAD_OFFSET) : NO_DEADLINE);
    }

    static long readVersion(ByteBuffer bytes, int headOffset) {
        return bytes.getLong(headOffset + VERSION_OFFSET);
    }

    /** Replaces {@code oldVersion} in the {@code fragments} that one write logs for a head. A {@link KeyLock} has its sequence at the same offset. */
    public static void replaceVersion(byte[] fragments, long oldVersion, long version) {
        ByteBuffer bytes = ByteBuffer.wrap(fragments);
        for (FieldRows.Fragment fragment : FieldRows.listFragments(fragments)) {
            int offset = fragment.headerStart() + VERSION_OFFSET;
            if (fragment.headerEnd() > fragment.headerStart() && bytes.getLong(offset) == oldVersion) {
                bytes.putLong(offset, version);
            }
        }
    }

    public byte[] encodeHeader() {
        boolean hasDeadline = deadlineMillis != NO_DEADLINE;
        ByteBuffer header = ByteBuffer.allocate(PAYLOAD_OFFSET + (hasDeadline ? Long.BYTES : 0) + payload.length)
                .put(encoding.code)
                .put((byte) ((hasFormerRows ? FORMER_ROWS_FLAG : 0) | (hasDeadline ? DEADLINE_FLAG : 0)))
                .putLong(version);
        if (hasDeadline) {
            header.putLong(deadlineMillis);
        }
        return header.put(payload).array();
    }
}
