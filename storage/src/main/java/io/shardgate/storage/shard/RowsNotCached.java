package io.shardgate.storage.shard;

import io.shardgate.core.row.RowReader;
import org.jspecify.annotations.Nullable;

/** Cancels a command on the event loop, because it needs the disk or is too large to run there. */
public final class RowsNotCached extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final byte[] key;
    private final byte @Nullable [] endKey;
    private final long expectedBytes;

    /** Names the missing row {@code key}, or the range from it to {@code endKey}. */
    RowsNotCached(byte[] key, byte @Nullable [] endKey, long expectedBytes) {
        super(null, null, false, false);
        this.key = key;
        this.endKey = endKey;
        this.expectedBytes = expectedBytes;
    }

    /** Returns how much the command is expected to read at least; 0 if that is unknown. */
    public long getExpectedBytes() {
        return expectedBytes;
    }

    /** Reads the missing row, or the first {@code maxRowCount} rows of the missing range. */
    void readRows(RowReader reader, int maxRowCount) {
        if (endKey == null) {
            reader.getRow(key);
        } else {
            int[] rowCount = {0};
            reader.scanRows(key, endKey, (_, _) -> ++rowCount[0] < maxRowCount);
        }
    }
}
