package io.shardgate.storage.shard;

import io.shardgate.core.row.RowTables;
import org.jspecify.annotations.Nullable;

/** Cancels a command on the event loop, because it needs the store or is too large to run there. */
public final class CacheMissException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final byte @Nullable [] key;

    /** {@code key} is that of the missing row, or null for a scan and for a command that has read too much. */
    CacheMissException(byte @Nullable [] key) {
        super(null, null, false, false);
        this.key = key;
    }

    /** Returns whether the command needs only the lookup of a permanent, old or repeated request ID so far. */
    public boolean isRequestRecord() {
        return key != null && RowTables.isRequestRecord(key);
    }

    byte @Nullable [] getKey() {
        return key;
    }
}
