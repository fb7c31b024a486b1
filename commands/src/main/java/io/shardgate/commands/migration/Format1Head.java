package io.shardgate.commands.migration;

import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.SipHash;
import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row that every key has in format 1, and the keys of the rows that it names.
 *
 * <pre>
 * K slot and key hash, key         head
 * B object ID                      body of a long string or a packed hash
 * F object ID, field hash, name    field of a large hash
 * F object ID, chunk index         chunk of a long value
 * </pre>
 *
 * @param count the number of fields, or of a string's chunks
 */
record Format1Head(Encoding encoding, long version, ObjectId objectId, long count, byte[] payload) {
    /** Replaces the head of a key whose value is converted or deleted. It keeps the key's hash tag known to the conversion. */
    static final byte[] RELEASED_ROW = {-1};

    private static final int KEY_PREFIX_BYTES = 1 + Long.BYTES;

    /** Where the value is. */
    enum Encoding {
        /** The payload is the value. */
        INLINE_STRING(KeyHead.Encoding.INLINE_STRING),
        BODY_STRING(KeyHead.Encoding.CHUNKED_STRING),
        /** The payload is the names and values as RESP bulk strings. */
        INLINE_HASH(KeyHead.Encoding.INLINE_HASH),
        /** The payload is a patch that turns the body into the names and values. */
        BODY_HASH(KeyHead.Encoding.INLINE_HASH),
        /** Each field has a row. The payload lists the fields whose values are in chunks, and whose own rows are empty. */
        ROW_HASH(KeyHead.Encoding.PAGED_HASH),
        CHUNKED_STRING(KeyHead.Encoding.CHUNKED_STRING);

        final KeyHead.Encoding equivalent;

        Encoding(KeyHead.Encoding equivalent) {
            this.equivalent = equivalent;
        }
    }

    record ObjectId(long sequence, long index) {
        static ObjectId readId(ByteBuffer input) {
            return new ObjectId(RowNumbers.readNumber(input), RowNumbers.readNumber(input));
        }

        byte[] createBodyKey() {
            ByteBuffer key = ByteBuffer.allocate(1 + 2 * RowNumbers.MAX_BYTES).put(RowTables.FORMAT_1_BODIES);
            RowNumbers.writeNumber(key, sequence);
            RowNumbers.writeNumber(key, index);
            return RowNumbers.copyWrittenBytes(key);
        }

        byte[] createRangeStart() {
            ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES + RowNumbers.getEncodedLength(index));
            RowNumbers.writeNumber(key.put(RowTables.FORMAT_1_FIELDS).putLong(sequence), index);
            return key.array();
        }

        byte[] createRangeEnd() {
            return new ObjectId(sequence, index + 1).createRangeStart();
        }

        /** With an empty {@code name}, {@code position} may also be the index of a chunk. */
        byte[] createFieldKey(int position, byte[] name) {
            byte[] prefix = createRangeStart();
            return ByteBuffer.allocate(prefix.length + Integer.BYTES + name.length)
                    .put(prefix)
                    .putInt(position)
                    .put(name)
                    .array();
        }
    }

    record ChunkedField(byte[] name, ObjectId objectId, int chunkCount) {}

    static byte[] createKey(byte[] key) {
        return createKey(ScanCursors.computePosition(Slots.computeSlot(key), SipHash.computeHash(key)), key);
    }

    /** {@code slot} may be the one after the last. */
    static byte[] createSlotStart(int slot) {
        return slot == Slots.SLOT_COUNT
                ? RowTables.createEndKey(RowTables.FORMAT_1_HEADS)
                : createKey(ScanCursors.computePosition(slot, 0), new byte[0]);
    }

    static int getSlot(byte[] headKey) {
        return ScanCursors.getSlot(ByteBuffer.wrap(headKey).getLong(1));
    }

    static byte[] copyKeyName(byte[] headKey) {
        return Arrays.copyOfRange(headKey, KEY_PREFIX_BYTES, headKey.length);
    }

    /** Returns null for an absent or a released head. */
    static @Nullable Format1Head decodeRow(byte @Nullable [] row) {
        if (row == null || Arrays.equals(row, RELEASED_ROW)) {
            return null;
        }
        ByteBuffer input = ByteBuffer.wrap(row);
        Encoding encoding = switch (input.get()) {
            case 0 -> Encoding.INLINE_STRING;
            case 1 -> Encoding.BODY_STRING;
            case 2 -> Encoding.INLINE_HASH;
            case 3 -> Encoding.BODY_HASH;
            case 4 -> Encoding.ROW_HASH;
            case 5 -> Encoding.CHUNKED_STRING;
            default -> throw new IllegalArgumentException("code=" + row[0] + " names no key encoding of format 1");
        };
        return new Format1Head(
                encoding,
                RowNumbers.readNumber(input),
                ObjectId.readId(input),
                RowNumbers.readNumber(input),
                Arrays.copyOfRange(row, input.position(), row.length));
    }

    List<ChunkedField> listChunkedFields() {
        List<ChunkedField> fields = new ArrayList<>();
        for (ByteBuffer input = ByteBuffer.wrap(payload); input.hasRemaining(); ) {
            byte[] name = new byte[RowNumbers.readInt(input)];
            fields.add(new ChunkedField(name, ObjectId.readId(input.get(name)), RowNumbers.readInt(input)));
        }
        return fields;
    }

    /** A patch is the result's length, a statistic, and splices: an offset, a removed length, an inserted length and bytes. */
    ByteBuffer applyPatch(ByteBuffer body) {
        ByteBuffer patch = ByteBuffer.wrap(payload);
        ByteBuffer output = ByteBuffer.allocate(RowNumbers.readInt(patch));
        RowNumbers.readNumber(patch);
        int bodyOffset = 0;
        while (patch.hasRemaining()) {
            int spliceOffset = RowNumbers.readInt(patch);
            output.put(body.slice(bodyOffset, spliceOffset - bodyOffset));
            bodyOffset = spliceOffset + RowNumbers.readInt(patch);
            int insertedLength = RowNumbers.readInt(patch);
            output.put(payload, patch.position(), insertedLength);
            patch.position(patch.position() + insertedLength);
        }
        return output.put(body.slice(bodyOffset, body.limit() - bodyOffset));
    }

    private static byte[] createKey(long position, byte[] key) {
        return ByteBuffer.allocate(KEY_PREFIX_BYTES + key.length)
                .put(RowTables.FORMAT_1_HEADS)
                .putLong(position)
                .put(key)
                .array();
    }
}
