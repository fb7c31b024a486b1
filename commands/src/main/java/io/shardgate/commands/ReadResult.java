package io.shardgate.commands;

import io.shardgate.commands.keyspace.ObservedDeadlines;
import org.jspecify.annotations.Nullable;

/**
 * The result of a read.
 *
 * @param reply one RESP3 value
 * @param observedSequence the largest key version examined; the reader's sequence after a scan or an absent key
 * @param scannedKeyCount the keys that {@code SCAN} returned, where an empty page counts as one
 * @param deadlines null if no examined key has a deadline
 */
public record ReadResult(
        byte[] reply,
        long observedSequence,
        int scannedKeyCount,
        @Nullable ObservedDeadlines deadlines) {
    public ReadResult(byte[] reply, long observedSequence, int scannedKeyCount) {
        this(reply, observedSequence, scannedKeyCount, null);
    }
}
