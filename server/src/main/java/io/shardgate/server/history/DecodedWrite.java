package io.shardgate.server.history;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.transaction.LoggedTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write of the archive as clients see it.
 *
 * @param changes those of the selected keys; empty in the home's part of a transaction that has only read them
 * @param otherKeys one key of each hash tag that the write has changed too, and that is not selected
 */
public record DecodedWrite(
        int shardId,
        long sequence,
        WriteTime time,
        List<byte[]> requestIds,
        List<KeyChange> changes,
        List<byte[]> otherKeys,
        @Nullable LoggedTransaction transaction) {
    /** Returns whether the write may have another side. One without a request ID is the cluster's own deletion of expired keys. */
    public boolean isTrade() {
        return transaction != null || (!otherKeys.isEmpty() && !requestIds.isEmpty());
    }
}
