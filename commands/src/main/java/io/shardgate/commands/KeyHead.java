package io.shardgate.commands;

import io.shardgate.commands.RowKeys.ObjectId;
import java.nio.ByteBuffer;

/**
 * The row that every existing key has, and that every write to the key logs.
 *
 * @param version the sequence of the last write
 * @param objectId names the key's other rows; {@link #NO_OBJECT} for an inline encoding
 * @param fieldCount for a string, the number of its chunk rows
 * @param payload depends on the encoding
 */
record KeyHead(Encoding encoding, long version, ObjectId objectId, long fieldCount, byte[] payload) {
    static final ObjectId NO_OBJECT = new ObjectId(0, 0);
    static final byte[] NO_PAYLOAD = {};

    /** The code is the first byte of the row. */
    enum Encoding {
        /** The payload is the value. */
        INLINE_STRING(0),
        /** The body row is the value. */
        BODY_STRING(1),
        /** The payload is the {@link PackedFields}. */
        INLINE_HASH(2),
        /** The payload is a {@link BodyPatch} that turns the body row into the {@link PackedFields}. */
        BODY_HASH(3),
        /** Each field has a row. The payload is the {@link ChunkedFields}. */
        ROW_HASH(4),
        /** The chunk rows of a {@link StagedValue} are the value. */
        CHUNKED_STRING(5);

        private final byte code;

        Encoding(int code) {
            this.code = (byte) code;
        }

        static Encoding fromCode(byte code) {
            return switch (code) {
                case 0 -> INLINE_STRING;
                case 1 -> BODY_STRING;
                case 2 -> INLINE_HASH;
                case 3 -> BODY_HASH;
                case 4 -> ROW_HASH;
                case 5 -> CHUNKED_STRING;
                default -> throw new IllegalArgumentException("code=" + code + " names no key encoding");
            };
        }

        boolean isHash() {
            return this == INLINE_HASH || this == BODY_HASH || this == ROW_HASH;
        }

        boolean hasBody() {
            return this == BODY_STRING || this == BODY_HASH;
        }
    }

    static KeyHead decodeRow(byte[] row) {
        ByteBuffer input = ByteBuffer.wrap(row);
        Encoding encoding = Encoding.fromCode(input.get());
        long version = RowNumbers.readNumber(input);
        ObjectId objectId = new ObjectId(RowNumbers.readNumber(input), RowNumbers.readInt(input));
        long fieldCount = RowNumbers.readNumber(input);
        byte[] payload = new byte[input.remaining()];
        input.get(payload);
        return new KeyHead(encoding, version, objectId, fieldCount, payload);
    }

    byte[] encodeRow() {
        ByteBuffer output = ByteBuffer.allocate(1 + 4 * RowNumbers.MAX_BYTES + payload.length);
        output.put(encoding.code);
        RowNumbers.writeNumber(output, version);
        RowNumbers.writeNumber(output, objectId.sequence());
        RowNumbers.writeNumber(output, objectId.index());
        RowNumbers.writeNumber(output, fieldCount);
        return RowNumbers.copyWrittenBytes(output.put(payload));
    }

    KeyHead replaceVersion(long newVersion) {
        return new KeyHead(encoding, newVersion, objectId, fieldCount, payload);
    }

    /** Returns the reply of {@code TYPE}. */
    String getTypeName() {
        return encoding.isHash() ? "hash" : "string";
    }
}
