package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/**
 * The disk space and file descriptors of a storage node.
 *
 * @param minFreeBytes with less free space, {@code spaceLevel} becomes {@link SpaceLevel#LOW}
 * @param blockedCopyBytes the free space that a waiting copy of a store needs, or 0 if none waits
 * @param pendingDescriptorCount what the incoming copies would hold once they are installed
 */
public record NodeCapacity(
        @Tag(1) long freeBytes,
        @Tag(2) long totalBytes,
        @Tag(3) long minFreeBytes,
        @Tag(4) SpaceLevel spaceLevel,
        @Tag(5) long blockedCopyBytes,
        @Tag(6) long openDescriptorCount,
        @Tag(7) long descriptorLimit,
        @Tag(8) long spaceLevelAgeMillis,
        @Tag(9) long pendingDescriptorCount) {}
