package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.ScanCursors;
import java.nio.ByteBuffer;

/**
 * Lets {@code WATCH} on an absent key notice that it was created and deleted again, in bounded space. Each slot has 64
 * buckets with one such row. A watch fails needlessly only if two other keys of its bucket were deleted meanwhile.
 *
 * @param keyHash the slot and a hash of the key that was deleted last
 * @param sequence when it was deleted
 * @param otherKeysSequence the last deletion of any other key in the bucket
 */
public record LastDeletions(long keyHash, long sequence, long otherKeysSequence) {
    private static final int ROW_BYTES = 3 * Long.BYTES;
    private static final int BUCKET_BITS = 20;

    static void recordDeletion(RowBuffer rows, byte[] key, long sequence) {
        long keyHash = computeKeyHash(key);
        LastDeletions previous = loadBucket(rows, keyHash);
        ByteBuffer row = ByteBuffer.allocate(ROW_BYTES).putLong(keyHash).putLong(sequence);
        row.putLong(previous.keyHash == keyHash ? previous.otherKeysSequence : previous.sequence);
        rows.putRow(createBucketKey(keyHash), row.array());
    }

    /** Moves the deletions at {@code oldSequence}, which are the newest in {@code row}, to {@code newSequence}. */
    public static void replaceSequence(byte[] row, long oldSequence, long newSequence) {
        ByteBuffer bucket = ByteBuffer.wrap(row).putLong(Long.BYTES, newSequence);
        if (bucket.getLong(2 * Long.BYTES) == oldSequence) {
            bucket.putLong(2 * Long.BYTES, newSequence);
        }
    }

    /** Returns a sequence that is at least that of the last deletion of {@code key}. */
    public static long getDeletionBound(RecordReader rows, byte[] key) {
        long keyHash = computeKeyHash(key);
        LastDeletions bucket = loadBucket(rows, keyHash);
        return bucket.keyHash == keyHash ? bucket.sequence : bucket.otherKeysSequence;
    }

    /** Returns the sequence of the last deletion of any key of {@code slot}, or 0. */
    static long getSlotDeletionBound(RecordReader rows, int slot) {
        long firstKeyHash = ScanCursors.computePosition(slot, 0);
        long bound = 0;
        for (long index = 0; index < (1 << BUCKET_BITS) / Slots.SLOT_COUNT; index++) {
            bound = Math.max(bound, loadBucket(rows, firstKeyHash | index << (Long.SIZE - BUCKET_BITS)).sequence);
        }
        return bound;
    }

    private static long computeKeyHash(byte[] key) {
        return ScanCursors.computePosition(Slots.computeSlot(key), SipHash.computeHash(key));
    }

    public static byte[] createBucketKey(long keyHash) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put(RowTables.DELETIONS)
                .putInt((int) (keyHash >>> (Long.SIZE - BUCKET_BITS)))
                .array();
    }

    private static LastDeletions loadBucket(RecordReader rows, long keyHash) {
        ByteBuffer row = rows.findRecord(createBucketKey(keyHash));
        return row == null
                ? new LastDeletions(0, 0, 0)
                : new LastDeletions(row.getLong(0), row.getLong(Long.BYTES), row.getLong(2 * Long.BYTES));
    }
}
