package io.shardgate.storage.state;

import io.shardgate.core.codec.Tag;

/**
 * A group's relation to a shard. A source goes from OWNED through EXPORTING and HANDED_OFF to ABSENT, or back from
 * EXPORTING to OWNED. A target goes from ABSENT through PREPARING and IMPORTING to OWNED, or back to ABSENT.
 */
public enum ShardPhase {
    @Tag(1)
    ABSENT,
    @Tag(2)
    PREPARING,
    @Tag(3)
    IMPORTING,
    @Tag(4)
    OWNED,
    @Tag(5)
    EXPORTING,
    @Tag(6)
    HANDED_OFF;

    public boolean isOwner() {
        return this == OWNED || this == EXPORTING;
    }

    public boolean isMoveSource() {
        return this == EXPORTING || this == HANDED_OFF;
    }

    public boolean isMoveTarget() {
        return this == PREPARING || this == IMPORTING;
    }

    public boolean hasStore() {
        return this != ABSENT && this != PREPARING;
    }
}
