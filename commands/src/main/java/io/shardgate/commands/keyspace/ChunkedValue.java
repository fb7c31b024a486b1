package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import java.util.List;

/**
 * A long string or field value that is logged as chunk rows, one for each entry, before its write executes. No key refers to
 * the rows until then, so the write's own entry is small and still takes effect atomically.
 */
public final class ChunkedValue {
    static final int MIN_CHUNK_COUNT = 3;

    private final byte[] value;
    private final int tagPrefix;
    private final int chunkBytes;
    private long sequence;
    private int loggedChunkCount;

    ChunkedValue(byte[] value, int tagPrefix, int chunkBytes) {
        this.value = value;
        this.tagPrefix = tagPrefix;
        this.chunkBytes = chunkBytes;
    }

    public boolean isComplete() {
        return (long) loggedChunkCount * chunkBytes >= value.length;
    }

    /** Returns the sequence of the first chunk's entry, which identifies the value in its shard; 0 before that entry. */
    public long getSequence() {
        return sequence;
    }

    /**
     * Returns the entry of the next chunk, which the caller must log at the reader's sequence + 1. Nothing changes if
     * {@code reader} cancels the call.
     */
    public List<RowChange> createNextEntry(RecordReader reader) {
        RowBuffer rows = new RowBuffer(reader, true);
        if (sequence == 0) {
            UnreferencedChunkList.addValue(rows, rows.getSequence() + 1, tagPrefix);
            sequence = rows.getSequence() + 1;
        }
        getReference().saveChunk(rows, value, loggedChunkCount++, chunkBytes);
        return rows.collectChanges();
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasArgument(byte[] argument) {
        return value == argument;
    }

    LongValue getReference() {
        return new LongValue(createKeyPrefix(sequence, tagPrefix), Math.ceilDiv(value.length, chunkBytes));
    }

    /** The entry at {@code sequence} allocates no other object ID, and a worker's execution has other indexes. */
    static byte[] createKeyPrefix(long sequence, int tagPrefix) {
        return new ObjectId(sequence, 0).createKeyPrefix(RowTables.CHUNKS, tagPrefix);
    }
}
