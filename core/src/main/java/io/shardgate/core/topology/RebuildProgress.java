package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * How far a member is with copying the stores that it lacks from its peers.
 *
 * @param totalBytes an estimate from the peers' present sizes; 0 until one has reported them
 * @param remainingSeconds -1 while nothing is being copied
 */
public record RebuildProgress(
        @Tag(1) int remainingShardCount,
        @Tag(2) long copiedBytes,
        @Tag(3) long totalBytes,
        @Tag(4) long bytesPerSecond,
        @Tag(5) long remainingSeconds) {}
