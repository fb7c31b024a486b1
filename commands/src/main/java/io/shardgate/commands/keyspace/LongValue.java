package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A reference to a value that has its own rows.
 *
 * @param keyPrefix with the index of a chunk, it is the key of that chunk's row
 */
record LongValue(byte[] keyPrefix, int chunkCount) {
    /** A range deletion slows the store's readers, so a value of few chunks, such as a saved game, is deleted by row. */
    private static final int MAX_DELETED_CHUNKS = 2;

    static LongValue decodeReference(byte[] reference) {
        ByteBuffer input = ByteBuffer.wrap(reference);
        int chunkCount = RowNumbers.readInt(input);
        return new LongValue(Arrays.copyOfRange(reference, input.position(), reference.length), chunkCount);
    }

    byte[] encodeReference() {
        ByteBuffer output = ByteBuffer.allocate(RowNumbers.getEncodedLength(chunkCount) + keyPrefix.length);
        RowNumbers.writeNumber(output, chunkCount);
        return output.put(keyPrefix).array();
    }

    void saveChunk(RowBuffer rows, byte[] value, int chunkIndex, int chunkBytes) {
        int start = chunkIndex * chunkBytes;
        rows.putRow(
                RowTables.extendKey(keyPrefix, chunkIndex),
                chunkCount == 1 ? value : Arrays.copyOfRange(value, start, Math.min(value.length, start + chunkBytes)));
    }

    List<ByteBuffer> loadChunks(RowBuffer rows) {
        List<ByteBuffer> chunks = new ArrayList<>(chunkCount);
        for (int index = 0; index < chunkCount; index++) {
            ByteBuffer chunk = Keyspace.loadRequiredRecord(rows, RowTables.extendKey(keyPrefix, index));
            rows.getBudget().addExaminedRow(chunk.limit());
            chunks.add(chunk);
        }
        return chunks;
    }

    void freeChunks(RowBuffer rows) {
        if (chunkCount > MAX_DELETED_CHUNKS) {
            rows.discardPrefix(keyPrefix);
            return;
        }
        for (int index = 0; index < chunkCount; index++) {
            rows.deleteRow(RowTables.extendKey(keyPrefix, index));
        }
    }
}
