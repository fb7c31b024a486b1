package io.shardgate.server.history;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.transaction.LoggedTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write of the archive as clients see it. */
public record DecodedWrite(
        int shardId,
        long sequence,
        long timeMillis,
        List<byte[]> requestIds,
        List<KeyChange> changes,
        @Nullable LoggedTransaction transaction) {}
