package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** A checkpoint of one shard at {@code sequence}, served by the transfer service of {@code nodeId} at {@code address}. */
public record CheckpointLocation(
        @Tag(1) String address,
        @Tag(2) String checkpointId,
        @Tag(3) long sequence,
        @Tag(4) long byteCount,
        @Tag(5) String nodeId) {}
