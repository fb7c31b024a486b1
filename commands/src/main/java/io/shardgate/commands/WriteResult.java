package io.shardgate.commands;

import io.shardgate.commands.idempotency.ErasedReplies;
import io.shardgate.commands.idempotency.RequestRecord;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.keyspace.LastDeletions;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.command.Arguments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a write. The node sends {@code reply}, one RESP3 value, once everything that it has logged is committed.
 *
 * @param changes the entry to log at {@code sequence}; empty for a duplicate, and for a refusal that is not stored
 * @param sequence the reader's sequence + 1; for a duplicate, that of the original; otherwise, without changes, the reader's
 * @param dependsOnSequence whether a guard has used {@code sequence}
 * @param sequenceOffsets where {@code reply} has the digits of {@code sequence}
 * @param blockingLock if present, the write has no result, and must be executed again once that lock is released
 */
public record WriteResult(
        byte[] reply,
        List<RowChange> changes,
        long sequence,
        boolean isDuplicate,
        boolean dependsOnSequence,
        List<Integer> sequenceOffsets,
        @Nullable KeyLock blockingLock) {
    public WriteResult(
            byte[] reply,
            List<RowChange> changes,
            long sequence,
            boolean isDuplicate,
            boolean dependsOnSequence,
            List<Integer> sequenceOffsets) {
        this(reply, changes, sequence, isDuplicate, dependsOnSequence, sequenceOffsets, null);
    }

    static WriteResult createBlocked(KeyLock lock) {
        return new WriteResult(RespValues.NULL, List.of(), 0, false, false, List.of(), lock);
    }

    public boolean isRebasableTo(long newSequence) {
        return newSequence == sequence
                || (!dependsOnSequence
                        && (sequenceOffsets.isEmpty()
                                || Arguments.formatInteger(newSequence).length
                                        == Arguments.formatInteger(sequence).length));
    }

    /**
     * Returns the result that the write has at {@code newSequence}, provided that no row that it read has changed. It rewrites
     * the sequences in {@code reply} and {@code changes} in place, which keeps their sizes.
     */
    public WriteResult rebaseResult(long newSequence) {
        if (isDuplicate || newSequence == sequence) {
            return this;
        } else if (changes.isEmpty()) {
            return new WriteResult(reply, changes, newSequence - 1, false, false, List.of());
        } else if (!isRebasableTo(newSequence)) {
            throw new IllegalStateException("the result of sequence=" + sequence + " is invalid at " + newSequence);
        }
        for (RowChange change : changes) {
            byte[] key = change.key();
            if (key[0] == RowTables.HEADS) {
                KeyHead.replaceVersion(change.value(), sequence, newSequence);
            } else if (ErasedReplies.hasSequence(key)) {
                ErasedReplies.replaceSequence(change.value(), newSequence);
            } else if (key[0] == RowTables.DELETIONS) {
                LastDeletions.replaceSequence(change.value(), sequence, newSequence);
            } else if (RowTables.isRequestRecord(key) && change.kind() != RowChange.Kind.DISCARD_RANGE) {
                RequestRecord.replaceSequence(key, change.value(), sequence, newSequence);
                replaceDigits(change.value(), newSequence);
            }
        }
        replaceDigits(reply, newSequence);
        return new WriteResult(reply, changes, newSequence, isDuplicate, false, sequenceOffsets);
    }

    /** {@code bytes} ends with the reply. */
    private void replaceDigits(byte[] bytes, long newSequence) {
        for (int offset : sequenceOffsets) {
            byte[] digits = Arguments.formatInteger(newSequence);
            System.arraycopy(digits, 0, bytes, bytes.length - reply.length + offset, digits.length);
        }
    }
}
