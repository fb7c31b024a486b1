package io.shardgate.storage.shard;

import io.shardgate.commands.keyspace.DeadlineIndex;
import io.shardgate.core.row.RowTables;
import java.util.Arrays;

/**
 * A lower bound on the rows of one replica's {@link DeadlineIndex}, uncommitted ones included, except while a sweep has taken it.
 * With it, a shard without a due deadline needs no read of its store.
 */
public final class ExpiryCursor {
    private static final byte[] START_KEY = RowTables.createStartKey(RowTables.DEADLINES);
    private static final byte[] END_KEY = RowTables.createEndKey(RowTables.DEADLINES);

    private byte[] rowKey;
    private boolean hasAdvanced;

    ExpiryCursor(boolean hasRows) {
        rowKey = hasRows ? START_KEY : END_KEY;
    }

    public boolean isDue(long timeMillis) {
        return Arrays.compareUnsigned(rowKey, DeadlineIndex.createBound(timeMillis)) < 0;
    }

    /** The caller must pass the first row that it leaves undeleted to {@link #lowerBound}. */
    public byte[] takeBound() {
        byte[] bound = rowKey;
        rowKey = END_KEY;
        hasAdvanced = true;
        return bound;
    }

    public void lowerBound(byte[] newRowKey) {
        if (Arrays.compareUnsigned(newRowKey, rowKey) < 0) {
            rowKey = newRowKey;
        }
    }

    /** Must follow a discard of uncommitted writes, which may restore deleted rows. */
    void resetBound() {
        if (hasAdvanced) {
            rowKey = START_KEY;
        }
    }
}
