package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;

/** How short of disk space a storage node or a group is, in ascending order. */
public enum SpaceLevel {
    @Tag(1)
    NORMAL,
    /** The remaining space is left to deletions, compactions and outgoing moves. */
    @Tag(2)
    LOW,
    /** The remaining space is left to changes of the primary and outgoing moves. */
    @Tag(3)
    FULL;

    public boolean isWorseThan(SpaceLevel other) {
        return compareTo(other) > 0;
    }
}
