package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** A checkpoint of one shard at {@code sequence}, which the transfer service at {@code address} serves. */
public record CheckpointLocation(
        @Tag(1) String address,
        @Tag(2) String checkpointId,
        @Tag(3) long sequence,
        @Tag(4) long byteCount) {}
