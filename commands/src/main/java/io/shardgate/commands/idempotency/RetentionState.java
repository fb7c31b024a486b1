package io.shardgate.commands.idempotency;

import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The row that says which UUIDv7 request IDs of a shard have expired. All times are those in the IDs.
 *
 * @param knownCutoffMillis the time minus the retention when a batch was last added under certain clocks, or 0. It bounds
 *     the time after a restart. Format 1 stored the end of the refused IDs here, which serves the same purpose.
 * @param watermarkMillis the records of older IDs have been discarded, so those IDs are refused whatever the clocks show
 * @param batchEndsMillis ascending, exclusive ends of the time intervals that have records. They let an idle shard know
 *     without a scan that it has nothing to free.
 */
public record RetentionState(long knownCutoffMillis, long watermarkMillis, long[] batchEndsMillis) {
    /** Ordinary traffic has about 11 batches. Only IDs from wrong clocks, or a long time without confirmed clocks, reach this limit. */
    public static final int MAX_BATCH_COUNT = 32;

    private static final byte[] ROW_KEY = {RowTables.RETENTION};

    public static RetentionState loadState(RecordReader rows) {
        byte[] row = rows.copyRow(ROW_KEY);
        ByteBuffer input = ByteBuffer.wrap(row == null ? new byte[2 * Long.BYTES] : row);
        long[] batchEndsMillis = new long[input.remaining() / Long.BYTES - 2];
        RetentionState state = new RetentionState(input.getLong(), input.getLong(), batchEndsMillis);
        for (int i = 0; i < batchEndsMillis.length; i++) {
            batchEndsMillis[i] = input.getLong();
        }
        return state;
    }

    /** Notes that a record must be freed once the watermark may reach {@code batchEndMillis}. */
    void addBatch(RowBuffer rows, long batchEndMillis, long newKnownCutoffMillis) {
        int count = batchEndsMillis.length;
        int index = Arrays.binarySearch(batchEndsMillis, batchEndMillis);
        if (index >= 0) {
            return;
        }
        long[] ends = Arrays.copyOf(batchEndsMillis, count + 1);
        ends[count] = batchEndMillis;
        Arrays.sort(ends);
        if (count == MAX_BATCH_COUNT) {
            // The two latest batches become one, which is freed at the later end.
            ends[count - 1] = ends[count];
            ends = Arrays.copyOf(ends, count);
        }
        if (!Arrays.equals(ends, batchEndsMillis)) {
            new RetentionState(newKnownCutoffMillis, watermarkMillis, ends).saveState(rows);
        }
    }

    /** Frees the batches that end at or before {@code cutoffMillis}, if there are any. */
    void discardBatches(RowBuffer rows, long cutoffMillis) {
        for (int index = batchEndsMillis.length - 1; index >= 0; index--) {
            if (batchEndsMillis[index] <= cutoffMillis) {
                advanceWatermark(rows, batchEndsMillis[index]);
                return;
            }
        }
    }

    /** Frees the records below {@code endMillis}, which exceeds the watermark, and returns the new state. */
    RetentionState advanceWatermark(RowBuffer rows, long endMillis) {
        rows.discardRange(RequestKeys.createExpiringBound(watermarkMillis), RequestKeys.createExpiringBound(endMillis));
        ErasedReplies.handleFreedRecords(rows, endMillis);
        long[] remainingEnds = Arrays.stream(batchEndsMillis)
                .filter(batchEndMillis -> batchEndMillis > endMillis)
                .toArray();
        RetentionState state = new RetentionState(knownCutoffMillis, endMillis, remainingEnds);
        state.saveState(rows);
        return state;
    }

    private void saveState(RowBuffer rows) {
        ByteBuffer output = ByteBuffer.allocate((2 + batchEndsMillis.length) * Long.BYTES);
        output.asLongBuffer().put(knownCutoffMillis).put(watermarkMillis).put(batchEndsMillis);
        rows.putRow(ROW_KEY, output.array());
    }
}
