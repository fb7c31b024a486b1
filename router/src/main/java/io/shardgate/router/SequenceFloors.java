package io.shardgate.router;

import io.shardgate.protocol.ShardIds;
import io.shardgate.router.dispatch.CallResult;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The highest sequence that the ordered connections of a process have been shown in each slot of each pool. Thread-safe.
 *
 * <p>A pipelined read carries a token that was issued before the command ahead of it, and a lagging follower could satisfy
 * that token with older data. So does a read whose client has ignored the token of an error. Making the read wait for the floor
 * too keeps the order. The connections share the floors, because a table for each would outgrow the heap.
 */
public final class SequenceFloors {
    /** Each block has its own lock, so that event loops rarely wait for each other. */
    private static final int SLOTS_PER_BLOCK = 128;

    private final Map<Integer, long[]> blocksByIndex = new ConcurrentHashMap<>();

    /** The floors that a scan of all keys has set for every slot of a shard. */
    private final Map<Integer, Long> floorsByShardId = new ConcurrentHashMap<>();

    public long getFloor(int slot) {
        long[] block = getBlock(slot);
        synchronized (block) {
            return block[slot % SLOTS_PER_BLOCK];
        }
    }

    public void recordResult(int slot, CallResult result) {
        long[] block = getBlock(slot);
        synchronized (block) {
            block[slot % SLOTS_PER_BLOCK] = Math.max(block[slot % SLOTS_PER_BLOCK], result.sequence());
        }
    }

    public long getShardFloor(int shardId) {
        return floorsByShardId.getOrDefault(shardId, 0L);
    }

    /** Raises the floors of the ancestors too, because another event loop may not know the split. */
    public void raiseShardFloor(int shardId, long sequence) {
        ShardIds.streamPath(shardId).forEach(id -> floorsByShardId.merge(id, sequence, Math::max));
    }

    private long[] getBlock(int slot) {
        return blocksByIndex.computeIfAbsent(slot / SLOTS_PER_BLOCK, _ -> new long[SLOTS_PER_BLOCK]);
    }
}
