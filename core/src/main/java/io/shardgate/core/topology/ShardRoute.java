package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** The group that owns a shard in {@code generation}. The first generation is 1. */
public record ShardRoute(
        @Tag(1) int shardId,
        @Tag(2) long generation,
        @Tag(3) int groupId) {}
