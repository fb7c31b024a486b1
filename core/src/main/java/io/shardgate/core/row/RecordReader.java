package io.shardgate.core.row;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Records} of one shard at one sequence. A method may throw an unchecked exception to cancel the command, which is
 * then executed again; callers let it propagate. Results must not be modified, and are valid until the command ends.
 */
public interface RecordReader {
    /** Returns the shard sequence that the records reflect. */
    long getSequence();

    /** Distinguishes the readers of one sequence whose writes may all be logged, one after another. */
    default int getReaderNumber() {
        return 0;
    }

    default LostHistory getLostHistory() {
        return LostHistory.NONE;
    }

    /** Returns false only if the shard has no key or value in the tables of format 1. */
    default boolean mayHaveFormat1Rows() {
        return false;
    }

    /** The caller must read the buffer by absolute indexes only. */
    @Nullable
    ByteBuffer findRecord(byte[] key);

    /** Returns a copy of a record. That is the row itself, unless it is a {@link FieldRecord}. */
    default byte @Nullable [] copyRow(byte[] key) {
        ByteBuffer record = findRecord(key);
        if (record == null) {
            return null;
        }
        byte[] row = new byte[record.limit()];
        record.get(0, row);
        return row;
    }

    /** Visits the stored form of the rows from {@code fromKey}, inclusive, to {@code toKey}, exclusive. No cache serves it. */
    void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor);

    /**
     * Announces lookups among the rows whose keys start with {@code prefix}, so that the reader can load them together.
     *
     * @param needsAllRows whether this command reads all of them; otherwise it may read any number of them
     */
    default void prefetchRows(byte[] prefix, boolean needsAllRows) {}

    /**
     * Lets the reader cancel a command whose result or work has grown to {@code usedBytes}. A reader cannot tell those from its
     * own calls, because a command may use one record many times.
     */
    default void checkUsage(long usedBytes) {}

    /** Returns a reader that decodes each row of {@code source} when it is looked up. */
    static RecordReader wrapRows(RowReader source) {
        return new RecordReader() {
            @Override
            public long getSequence() {
                return source.getSequence();
            }

            @Override
            public @Nullable ByteBuffer findRecord(byte[] key) {
                return Records.decodeRow(key, source.getRow(key));
            }

            @Override
            public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
                source.scanRows(fromKey, toKey, visitor);
            }
        };
    }
}
