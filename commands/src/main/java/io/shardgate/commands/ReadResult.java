package io.shardgate.commands;

import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.ObservedDeadlines;
import org.jspecify.annotations.Nullable;

/**
 * The result of a read.
 *
 * @param reply one RESP3 value
 * @param observedSequence the largest key version examined; the reader's sequence after a scan or an absent key
 * @param scannedKeyCount the keys that {@code SCAN} returned, where an empty page counts as one
 * @param deadlines null if no examined key has a deadline
 * @param blockingLock if present, the read has no result, and must be executed again once that lock is released
 * @param hasIgnoredLock whether the result is invalid for a read that must see a later sequence
 * @param needsSeveralKeys whether a lock on another key could block the read after {@code blockingLock}
 */
public record ReadResult(
        byte[] reply,
        long observedSequence,
        int scannedKeyCount,
        @Nullable ObservedDeadlines deadlines,
        @Nullable KeyLock blockingLock,
        boolean hasIgnoredLock,
        boolean needsSeveralKeys) {
    public ReadResult(byte[] reply, long observedSequence, int scannedKeyCount) {
        this(reply, observedSequence, scannedKeyCount, null, null, false, false);
    }

    /** Returns whether an equal read of the same rows may get this result. */
    public boolean isShareable() {
        return blockingLock == null && !hasIgnoredLock;
    }
}
