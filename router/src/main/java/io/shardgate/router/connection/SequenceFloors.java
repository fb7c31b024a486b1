package io.shardgate.router.connection;

import io.shardgate.protocol.Slots;
import io.shardgate.router.CallResult;

/**
 * The highest sequence that a connection has been shown in each slot range.
 *
 * <p>A pipelined read carries a token that was issued before the write ahead of it, and a lagging follower could
 * satisfy that token without the write. Making the read wait for the floor too keeps the per-key order. Each range
 * lies within one shard, so its sequences are comparable.
 */
final class SequenceFloors {
    private static final int MIN_RANGE_COUNT = 512;

    private final long[] floors;

    SequenceFloors(int shardCount) {
        floors = new long[shardCount * Math.max(1, MIN_RANGE_COUNT / shardCount)];
    }

    long getFloor(int slot) {
        return floors[getIndex(slot)];
    }

    void recordResult(int slot, CallResult result) {
        int index = getIndex(slot);
        floors[index] = Math.max(floors[index], result.sequence());
    }

    private int getIndex(int slot) {
        return Slots.getShardId(slot, floors.length);
    }
}
