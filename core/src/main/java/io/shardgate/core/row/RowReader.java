package io.shardgate.core.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The stored rows of one shard at one sequence, in unsigned byte order. Returned arrays must not be modified. */
public interface RowReader {
    /** The bounds of a scan of one hash share this many bytes, so a store can skip files by a filter of prefixes. */
    int SCAN_PREFIX_BYTES = 1 + Long.BYTES;

    /** Returns whether every key from {@code fromKey} to {@code toKey} has the same {@link #SCAN_PREFIX_BYTES}. */
    static boolean hasCommonPrefix(byte[] fromKey, byte[] toKey) {
        return Arrays.mismatch(fromKey, toKey) >= SCAN_PREFIX_BYTES;
    }

    /** Returns the shard sequence that the rows reflect. */
    long getSequence();

    byte @Nullable [] getRow(byte[] key);

    /** Visits the rows from {@code fromKey}, inclusive, to {@code toKey}, exclusive. Much slower than a lookup. */
    void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor);
}
