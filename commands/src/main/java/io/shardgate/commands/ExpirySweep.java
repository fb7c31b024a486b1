package io.shardgate.commands;

import io.shardgate.commands.keyspace.DeadlineIndex;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.RowBuffer;
import io.shardgate.core.row.RowChange;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One batch of deletions of a shard's expired keys. It is valid only while none of the rows that it has looked up has changed.
 *
 * @param nextRowKey once {@code changes} are logged, the {@link DeadlineIndex} has no row between the batch's start and this key
 */
public record ExpirySweep(List<RowChange> changes, long sequence, int deletedKeyCount, byte[] nextRowKey) {
    /** Bounds the search for the next deadline, which also passes the store's markers of deleted rows. */
    private static final long LOOKAHEAD_MILLIS = 60_000;

    /** Bounds the log entry of a batch of long keys. */
    private static final int MAX_KEY_BYTES = 64 << 10;

    /** Returns the changes for the entry at {@code newSequence}. It may be called once. */
    public List<RowChange> rebaseChanges(long newSequence) {
        return new WriteResult(RespValues.OK, changes, sequence, false, false, List.of())
                .rebaseResult(newSequence)
                .changes();
    }

    static ExpirySweep deleteNextKeys(Keyspace keyspace, byte[] fromRowKey, int maxKeyCount, IntPredicate isOwnSlot) {
        RowBuffer rows = keyspace.getRows();
        long timeMillis = keyspace.getContext().timeMillis();
        byte[] dueBound = DeadlineIndex.createBound(timeMillis);
        byte[][] nextRowKey = {DeadlineIndex.createBound(timeMillis + LOOKAHEAD_MILLIS)};
        int[] keyBytes = {0};
        List<byte[]> dueRowKeys = new ArrayList<>();
        rows.scanRows(fromRowKey, nextRowKey[0], (rowKey, _) -> {
            if (dueRowKeys.size() == maxKeyCount
                    || keyBytes[0] >= MAX_KEY_BYTES
                    || Arrays.compareUnsigned(rowKey, dueBound) >= 0) {
                nextRowKey[0] = rowKey;
                return false;
            }
            keyBytes[0] += rowKey.length;
            return dueRowKeys.add(rowKey);
        });
        int deletedKeyCount = 0;
        for (byte[] rowKey : dueRowKeys) {
            byte[] key = DeadlineIndex.copyKeyName(rowKey);
            if (keyspace.isLocked(key)) {
                // A locked key does not expire. Its release writes this row again, so a later sweep finds it.
                continue;
            }
            if (isOwnSlot.test(Slots.computeSlot(key)) && keyspace.loadKey(key).head() == null) {
                deletedKeyCount++;
            }
            rows.deleteRow(rowKey);
        }
        return new ExpirySweep(rows.collectChanges(), rows.getSequence() + 1, deletedKeyCount, nextRowKey[0]);
    }
}
