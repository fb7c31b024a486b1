package io.shardgate.storage.shard;

import io.shardgate.core.row.RowTables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cancels a command on the event loop, because it needs the store or is too large to run there. */
public final class CacheMissException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final byte @Nullable [] key;
    private final transient List<byte[]> absentRequestKeys;
    private final transient List<byte[]> cachedKeys;

    /** {@code key} is that of the missing row, or null for a scan, a cold page and a command that has read too much. */
    CacheMissException(byte @Nullable [] key, List<byte[]> absentRequestKeys, List<byte[]> cachedKeys) {
        super(null, null, false, false);
        this.key = key;
        this.absentRequestKeys = absentRequestKeys;
        this.cachedKeys = cachedKeys;
    }

    /** Returns whether the command needs only the lookup of an old or repeated request ID so far. */
    public boolean isRequestRecord() {
        return key != null && RowTables.isRequestRecord(key);
    }

    /** Returns the keys that the {@link AbsenceFilters} have proved absent. */
    List<byte[]> listAbsentRequestKeys() {
        return absentRequestKeys;
    }

    /** Returns the keys of the first rows that the command has found in memory. */
    List<byte[]> listCachedKeys() {
        return cachedKeys;
    }

    byte @Nullable [] getKey() {
        return key;
    }
}
