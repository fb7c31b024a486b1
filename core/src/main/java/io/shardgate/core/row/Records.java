package io.shardgate.core.row;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A <em>record</em> is a row as commands read it, in a buffer from index 0 to its limit: a {@link FieldRecord} for a head or a
 * page, and the stored bytes for any other row.
 */
public final class Records {
    private Records() {}

    public static @Nullable ByteBuffer decodeRow(byte[] key, byte @Nullable [] row) {
        return row == null
                ? null
                : RowTables.hasFields(key) ? FieldRecord.foldRow(row).bytes() : ByteBuffer.wrap(row);
    }

    /**
     * Returns {@code record} as {@code change} leaves it.
     *
     * @param isOwned whether the buffer of {@code record} may be changed in place
     */
    public static @Nullable ByteBuffer applyChange(@Nullable ByteBuffer record, boolean isOwned, RowChange change) {
        if (change.kind() != RowChange.Kind.APPEND || record == null) {
            return change.kind() == RowChange.Kind.DELETE ? null : decodeRow(change.key(), change.value());
        }
        int growthBytes = FieldRecord.getMaxGrowthBytes(change.value());
        ByteBuffer target = record;
        if (!isOwned || record.capacity() - record.limit() < growthBytes) {
            target = ByteBuffer.allocate(record.limit() + 2 * growthBytes).put(0, record, 0, record.limit());
        }
        new FieldRecord(target).applyFragments(change.value());
        return target;
    }

    /** Returns the stored form of {@code row} as {@code change} leaves it. */
    public static byte @Nullable [] applyChangeToRow(byte @Nullable [] row, RowChange change) {
        if (change.kind() != RowChange.Kind.APPEND || row == null) {
            return change.kind() == RowChange.Kind.DELETE ? null : change.value();
        }
        return ByteBuffer.allocate(row.length + change.value().length)
                .put(row)
                .put(change.value())
                .array();
    }

    /** Returns the form of a stored row that is equal on all replicas, each of which folds rows at its own times. */
    public static byte[] normalizeRow(byte[] key, byte[] row) {
        return RowTables.hasFields(key)
                        && FieldRows.Fragment.parseFragment(row, 0).bodyEnd() < row.length
                ? FieldRecord.foldRow(row).encodeRow()
                : row;
    }
}
