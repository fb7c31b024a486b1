package io.shardgate.protocol;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A shard ID names the same slots forever. The halves of a <em>root</em> shard are numbered as a binary heap, in which the root is
 * node 1 and node n has the children 2n and 2n + 1. The ID of node n is {@code rootId + 16384 * (n - 1)}.
 */
public final class ShardIds {
    /** Exceeds every ID, because a root has at most 14 levels of descendants. */
    public static final int ID_LIMIT = Slots.SLOT_COUNT * (2 * Slots.SLOT_COUNT - 1);

    /** The parent of a root. */
    public static final int NO_SHARD = -1;

    private ShardIds() {}

    public static boolean isRoot(int shardId) {
        return shardId < Slots.SLOT_COUNT;
    }

    public static int getRootId(int shardId) {
        return shardId % Slots.SLOT_COUNT;
    }

    /** Returns the number of splits between the root and {@code shardId}. */
    public static int getDepth(int shardId) {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(getNode(shardId));
    }

    /** Returns {@link #NO_SHARD} for a root. */
    public static int getParentId(int shardId) {
        return isRoot(shardId) ? NO_SHARD : getAncestorId(shardId, 1);
    }

    /** {@code levelCount} is at most the depth of {@code shardId}. */
    public static int getAncestorId(int shardId, int levelCount) {
        return replaceNode(shardId, getNode(shardId) >> levelCount);
    }

    /** {@code childIndex} is 0 for the lower slots, and 1 for the upper slots. */
    public static int getChildId(int shardId, int childIndex) {
        return replaceNode(shardId, 2 * getNode(shardId) + childIndex);
    }

    public static List<Integer> listChildIds(int shardId) {
        return List.of(getChildId(shardId, 0), getChildId(shardId, 1));
    }

    /** Returns {@code shardId} and then its ancestors, up to the root. */
    public static IntStream streamPath(int shardId) {
        return IntStream.iterate(shardId, id -> id != NO_SHARD, ShardIds::getParentId);
    }

    /** Returns the shards that have replaced {@code shardId}, in slot order; or that shard if it is not split. */
    public static IntStream streamLeaves(int shardId, IntPredicate isSplit) {
        return isSplit.test(shardId)
                ? IntStream.of(0, 1).flatMap(childIndex -> streamLeaves(getChildId(shardId, childIndex), isSplit))
                : IntStream.of(shardId);
    }

    /** Returns whether {@code outerId} is {@code innerId} or one of its ancestors. */
    public static boolean containsShard(int outerId, int innerId) {
        int ancestorId = innerId;
        while (ancestorId > outerId && !isRoot(ancestorId)) {
            ancestorId = getParentId(ancestorId);
        }
        return ancestorId == outerId;
    }

    public static boolean haveCommonSlots(int firstId, int secondId) {
        return containsShard(firstId, secondId) || containsShard(secondId, firstId);
    }

    public static SlotRange getSlots(int shardId, SlotRange rootSlots) {
        return isRoot(shardId)
                ? rootSlots
                : getSlots(getParentId(shardId), rootSlots).getHalf(getNode(shardId) & 1);
    }

    /** Returns a distinct key for each ID, for a hash table that uses only the low bits. Those of a root's descendants are equal. */
    public static int computeHashKey(int shardId) {
        return Integer.reverse(shardId * 0x9E3779B9);
    }

    private static int getNode(int shardId) {
        return shardId / Slots.SLOT_COUNT + 1;
    }

    private static int replaceNode(int shardId, int node) {
        return getRootId(shardId) + Slots.SLOT_COUNT * (node - 1);
    }
}
