package io.shardgate.commands;

import io.shardgate.core.row.RowReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets {@code WATCH} on an absent key notice that it was created and deleted again, in bounded space. Each slot has 64
 * buckets with one such row. A watch fails needlessly only if two other keys of its bucket were deleted meanwhile.
 *
 * @param position the key that was deleted last
 * @param sequence when it was deleted
 * @param otherKeysSequence the last deletion of any other key in the bucket
 */
record LastDeletions(long position, long sequence, long otherKeysSequence) {
    private static final int ROW_BYTES = 3 * Long.BYTES;

    static void recordDeletion(RowBuffer rows, long position, long sequence) {
        LastDeletions previous = loadBucket(rows, position);
        long otherKeysSequence = previous.position == position ? previous.otherKeysSequence : previous.sequence;
        rows.putRow(
                RowKeys.createDeletionKey(position),
                new LastDeletions(position, sequence, otherKeysSequence).encodeRow());
    }

    /** Returns {@code row} with its deletions at {@code oldSequence}, which are its newest, at {@code newSequence}. */
    static byte[] replaceSequence(byte[] row, long oldSequence, long newSequence) {
        LastDeletions bucket = decodeRow(row);
        long otherKeysSequence = bucket.otherKeysSequence == oldSequence ? newSequence : bucket.otherKeysSequence;
        return new LastDeletions(bucket.position, newSequence, otherKeysSequence).encodeRow();
    }

    /** Returns a sequence that is at least that of the last deletion of the key at {@code position}. */
    static long getDeletionBound(RowReader rows, long position) {
        LastDeletions bucket = loadBucket(rows, position);
        return bucket.position == position ? bucket.sequence : bucket.otherKeysSequence;
    }

    private static LastDeletions loadBucket(RowReader rows, long position) {
        return decodeRow(rows.getRow(RowKeys.createDeletionKey(position)));
    }

    private byte[] encodeRow() {
        return ByteBuffer.allocate(ROW_BYTES)
                .putLong(position)
                .putLong(sequence)
                .putLong(otherKeysSequence)
                .array();
    }

    private static LastDeletions decodeRow(byte @Nullable [] row) {
        ByteBuffer input = ByteBuffer.wrap(row == null ? new byte[ROW_BYTES] : row);
        return new LastDeletions(input.getLong(), input.getLong(), input.getLong());
    }
}
