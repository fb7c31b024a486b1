package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RowNumbers;
import java.nio.ByteBuffer;

/**
 * Names the pages of one hash or the chunks of one value. It is never reused, so a key that is created again does not see its
 * discarded rows.
 *
 * @param sequence follows that of the rows on which the write that allocated the ID executed
 * @param index distinguishes the IDs of the writes that executed on those rows
 */
record ObjectId(long sequence, long index) {
    static ObjectId readId(ByteBuffer input) {
        return new ObjectId(RowNumbers.readNumber(input), RowNumbers.readNumber(input));
    }

    void writeId(ByteBuffer output) {
        RowNumbers.writeNumber(output, sequence);
        RowNumbers.writeNumber(output, index);
    }

    /** The sequence comes first, so that new objects ascend and compaction moves their files without rewriting them. */
    byte[] createKeyPrefix(byte table, int tagPrefix) {
        ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES + RowNumbers.getEncodedLength(index));
        RowNumbers.writeNumber(key.put(table).putLong(sequence).putInt(tagPrefix), index);
        return key.array();
    }
}
