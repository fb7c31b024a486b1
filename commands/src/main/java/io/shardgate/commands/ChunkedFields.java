package io.shardgate.commands;

import io.shardgate.commands.RowKeys.ObjectId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of a hash whose values were staged in chunks. The hash's head lists them, and their own rows are empty. */
final class ChunkedFields {
    /** Every write to the hash logs the list, so further long values stay in their field rows. */
    private static final int MAX_PAYLOAD_BYTES = 4096;

    private static final int MAX_FIELD_OVERHEAD_BYTES = 4 * RowNumbers.MAX_BYTES;

    private record Field(byte[] name, ObjectId objectId, int chunkCount) {}

    private final Keyspace keyspace;
    private final List<Field> fields = new ArrayList<>();

    ChunkedFields(Keyspace keyspace, byte[] payload) {
        this.keyspace = keyspace;
        for (ByteBuffer input = ByteBuffer.wrap(payload); input.hasRemaining(); ) {
            byte[] name = new byte[RowNumbers.readInt(input)];
            input.get(name);
            ObjectId objectId = new ObjectId(RowNumbers.readNumber(input), RowNumbers.readInt(input));
            fields.add(new Field(name, objectId, RowNumbers.readInt(input)));
        }
    }

    byte[] encodePayload() {
        ByteBuffer output = ByteBuffer.allocate(computeMaxPayloadBytes());
        for (Field field : fields) {
            RowNumbers.writeNumber(output, field.name.length);
            output.put(field.name);
            RowNumbers.writeNumber(output, field.objectId.sequence());
            RowNumbers.writeNumber(output, field.objectId.index());
            RowNumbers.writeNumber(output, field.chunkCount);
        }
        return RowNumbers.copyWrittenBytes(output);
    }

    /** Returns the value of the field whose row holds {@code rowValue}. */
    byte[] loadValue(byte[] name, byte[] rowValue) {
        Field field = rowValue.length == 0 ? findField(name) : null;
        if (field == null) {
            return rowValue;
        }
        List<byte[]> chunks = keyspace.loadChunks(field.objectId, field.chunkCount);
        ByteBuffer value = ByteBuffer.allocate(
                chunks.stream().mapToInt(chunk -> chunk.length).sum());
        chunks.forEach(value::put);
        return value.array();
    }

    /** Replaces the field's chunks by those of {@code value} if it was staged, and returns the content of its row. */
    byte[] saveValue(byte[] name, byte[] value) {
        removeField(name);
        boolean hasCapacity = computeMaxPayloadBytes() + MAX_FIELD_OVERHEAD_BYTES + name.length <= MAX_PAYLOAD_BYTES;
        StagedValue staged = hasCapacity ? keyspace.claimStagedValue(value) : null;
        if (staged == null) {
            return value;
        }
        fields.add(new Field(name, staged.getObjectId(), staged.getChunkCount()));
        return KeyHead.NO_PAYLOAD;
    }

    void removeField(byte[] name) {
        Field field = findField(name);
        if (field != null) {
            fields.remove(field);
            keyspace.getRows().discardObjectRows(field.objectId);
        }
    }

    void discardAllChunks() {
        fields.forEach(field -> keyspace.getRows().discardObjectRows(field.objectId));
    }

    private @Nullable Field findField(byte[] name) {
        for (Field field : fields) {
            if (Arrays.equals(field.name, name)) {
                return field;
            }
        }
        return null;
    }

    private int computeMaxPayloadBytes() {
        int byteCount = 0;
        for (Field field : fields) {
            byteCount += MAX_FIELD_OVERHEAD_BYTES + field.name.length;
        }
        return byteCount;
    }
}
