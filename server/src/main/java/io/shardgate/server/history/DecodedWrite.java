package io.shardgate.server.history;

import io.shardgate.commands.keyspace.KeyChange;
import java.util.List;

/** A write of the archive as clients see it. */
public record DecodedWrite(
        int shardId, long sequence, long timeMillis, List<byte[]> requestIds, List<KeyChange> changes) {}
