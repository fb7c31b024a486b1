package io.shardgate.router;

import io.shardgate.protocol.Slots;
import io.shardgate.router.dispatch.CallResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest sequence that a router's ordered connections have been shown in each slot of each pool.
 *
 * <p>A pipelined read carries a token that was issued before the command ahead of it, and a lagging follower could satisfy
 * that token with older data. Making the read wait for the floor too keeps the order. The connections share the floors,
 * because a table for each would outgrow the heap.
 */
public final class SequenceFloors {
    /** The floors that a scan of all keys has set for every slot of a shard. */
    private final Map<Integer, Long> floorsByShardId = new HashMap<>();

    private long[] floors = {};

    public long getShardFloor(int shardId) {
        return floorsByShardId.isEmpty() ? 0 : floorsByShardId.getOrDefault(shardId, 0L);
    }

    public void raiseShardFloor(int shardId, long sequence) {
        floorsByShardId.merge(shardId, sequence, Math::max);
    }

    public long getFloor(int slot) {
        return slot >= floors.length ? 0 : floors[slot];
    }

    /** Raises each floor to that of {@code other}. */
    public void addFloors(SequenceFloors other) {
        other.floorsByShardId.forEach(this::raiseShardFloor);
        if (floors.length < other.floors.length) {
            floors = Arrays.copyOf(floors, other.floors.length);
        }
        for (int slot = 0; slot < other.floors.length; slot++) {
            floors[slot] = Math.max(floors[slot], other.floors[slot]);
        }
    }

    public void recordResult(int slot, CallResult result) {
        if (slot >= floors.length) {
            floors = Arrays.copyOf(floors, (slot / Slots.SLOT_COUNT + 1) * Slots.SLOT_COUNT);
        }
        floors[slot] = Math.max(floors[slot], result.sequence());
    }
}
