package io.shardgate.server.history;

import org.jspecify.annotations.Nullable;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.commands.keyspace.KeyChange;
import java.util.List;

/** A write of the archive as clients see it. */
public record DecodedWrite(
        int shardId, long sequence, long timeMillis, List<byte[]> requestIds, List<KeyChange> changes, @Nullable LoggedTransaction transaction) {}
