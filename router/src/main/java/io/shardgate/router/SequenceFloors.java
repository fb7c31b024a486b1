package io.shardgate.router;

import io.shardgate.protocol.Slots;
import io.shardgate.router.dispatch.CallResult;

/**
 * The highest sequence that a router's ordered connections have been shown in each slot.
 *
 * <p>A pipelined read carries a token that was issued before the command ahead of it, and a lagging follower could satisfy
 * that token with older data. Making the read wait for the floor too keeps the order. The connections share the floors,
 * because a table for each would outgrow the heap.
 */
public final class SequenceFloors {
    private long[] floors = {};

    public long getFloor(int slot) {
        return floors.length == 0 ? 0 : floors[slot];
    }

    public void recordResult(int slot, CallResult result) {
        if (floors.length == 0) {
            floors = new long[Slots.SLOT_COUNT];
        }
        floors[slot] = Math.max(floors[slot], result.sequence());
    }
}
