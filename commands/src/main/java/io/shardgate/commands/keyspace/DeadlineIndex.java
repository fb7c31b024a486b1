package io.shardgate.commands.keyspace;

import io.shardgate.core.row.RowTables;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The rows that order a shard's keys by deadline. A key has such a row exactly while its head has a deadline. The row's key is the table, the
 * deadline in 6 bytes, and the key of the head without its table.
 */
public final class DeadlineIndex {
    public static final int TAG_PREFIX_OFFSET = 7;

    /** In the year 10889. The rows of later deadlines have this time. */
    private static final long MAX_TIME_MILLIS = (1L << 48) - 1;

    private DeadlineIndex() {}

    /** Returns a row key that is above the rows of exactly the deadlines before {@code timeMillis}. */
    public static byte[] createBound(long timeMillis) {
        long boundedMillis = Math.min(timeMillis, MAX_TIME_MILLIS);
        return ByteBuffer.allocate(TAG_PREFIX_OFFSET)
                .put(RowTables.DEADLINES)
                .putShort((short) (boundedMillis >>> Integer.SIZE))
                .putInt((int) boundedMillis)
                .array();
    }

    public static byte[] copyKeyName(byte[] rowKey) {
        return RowKeys.copyKeyName(Arrays.copyOfRange(rowKey, TAG_PREFIX_OFFSET - 1, rowKey.length));
    }

    /** Must accompany each change of the deadline of {@code entry}. */
    static void updateRow(RowBuffer rows, KeyEntry entry, long newDeadlineMillis) {
        if (newDeadlineMillis == entry.getDeadlineMillis()) {
            return;
        }
        if (entry.hasDeadline()) {
            rows.deleteRow(createRowKey(entry.headKey(), entry.getDeadlineMillis()));
        }
        if (newDeadlineMillis != KeyHead.NO_DEADLINE) {
            rows.putUncachedRow(createRowKey(entry.headKey(), newDeadlineMillis), KeyHead.NO_BYTES);
        }
    }

    /** Writes the row of a key again, because the sweep may have passed it. */
    static void renewRow(RowBuffer rows, byte[] headKey, long deadlineMillis) {
        if (deadlineMillis != KeyHead.NO_DEADLINE) {
            rows.putUncachedRow(createRowKey(headKey, deadlineMillis), KeyHead.NO_BYTES);
        }
    }

    private static byte[] createRowKey(byte[] headKey, long deadlineMillis) {
        return ByteBuffer.allocate(TAG_PREFIX_OFFSET + headKey.length - 1)
                .put(createBound(deadlineMillis))
                .put(headKey, 1, headKey.length - 1)
                .array();
    }
}
