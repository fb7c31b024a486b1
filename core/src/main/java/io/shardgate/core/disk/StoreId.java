package io.shardgate.core.disk;

import io.shardgate.protocol.ShardIds;

/**
 * Names the files that move {@code moveId} brought to a node. A shard created in its group has move ID 0, and one
 * that a forced recovery created has the negated term.
 */
public record StoreId(int shardId, long moveId) implements Comparable<StoreId> {
    /** Returns whether this is the store with which a child begins in its first group. */
    public boolean isClone() {
        return moveId == 0 && !ShardIds.isRoot(shardId);
    }

    @Override
    public int compareTo(StoreId other) {
        return shardId != other.shardId ? Integer.compare(shardId, other.shardId) : Long.compare(moveId, other.moveId);
    }
}
