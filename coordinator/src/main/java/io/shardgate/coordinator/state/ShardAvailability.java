package io.shardgate.coordinator.state;

import io.shardgate.core.topology.SpaceLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Whether a shard takes writes, or why not. The status, the gauges and the routers' outage notices all derive from it. */
public enum ShardAvailability {
    WRITABLE,
    /** It serves reads, and may take deletions. */
    OUT_OF_SPACE,
    /** Its primary has no intact store, or holds the writes because no follower has one. */
    DAMAGED,
    /** No majority of its stores is equal, or two groups claim it. */
    DISPUTED,
    /** Its group cannot commit, or has not activated it. */
    NOT_COMMITTING;

    /** Returns a function for the present state of the cluster, which examines each group once. */
    public static Function<Shard, ShardAvailability> createClassifier(
            ClusterState state, IntPredicate isShardContested) {
        Map<Integer, IntFunction<ShardAvailability>> classifiersByGroupId = new HashMap<>();
        state.getGroups().forEach((groupId, group) -> classifiersByGroupId.put(groupId, classifyShards(group)));
        return shard -> {
            ShardAvailability availability = isShardContested.test(shard.id)
                    ? DISPUTED
                    : classifiersByGroupId
                            .getOrDefault(shard.getRoute().groupId(), _ -> NOT_COMMITTING)
                            .apply(shard.id);
            return shard.isActivated() || availability == DISPUTED ? availability : NOT_COMMITTING;
        };
    }

    /** Returns the availability of each activated shard of {@code group}, by its ID. */
    private static IntFunction<ShardAvailability> classifyShards(Group group) {
        Node primary = group.findServingPrimary();
        if (primary == null) {
            return _ -> NOT_COMMITTING;
        }
        ShardAvailability ofGroup = !ReportedHealth.isCommitting(group)
                ? NOT_COMMITTING
                : CapacityCheck.getGroupSpaceLevel(group) == SpaceLevel.NORMAL ? WRITABLE : OUT_OF_SPACE;
        List<Node> members = group.listNodes(_ -> true);
        if (members.stream().allMatch(node -> node.getHeartbeat().storeHealth() == null)) {
            return _ -> ofGroup;
        }
        return shardId -> {
            if (primary.getStoreHealth().mismatchedShardIds().contains(shardId)) {
                return DISPUTED;
            }
            return ofGroup != NOT_COMMITTING && lacksIntactStores(primary, members, shardId) ? DAMAGED : ofGroup;
        };
    }

    /** As on the primary, the damage of a silent member counts, and its intact store does not. */
    private static boolean lacksIntactStores(Node primary, List<Node> members, int shardId) {
        List<Node> intact = members.stream()
                .filter(node -> !node.getStoreHealth().isDamaged(shardId))
                .toList();
        return intact.size() < members.size()
                && (!intact.contains(primary)
                        || intact.stream().filter(Node::isRunning).count() < 2);
    }
}
