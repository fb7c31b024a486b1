package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.core.topology.StoreHealth;
import java.util.List;
import java.util.Objects;

/** The only source of advice to erase a data directory, and of grants to delete a store. */
public final class DirectoryAdvice {
    private static final int MAX_LISTED_SHARD_COUNT = 16;

    private DirectoryAdvice() {}

    /** Advises erasing the node's directory only if each of its shards is intact on two members of a live group. */
    public static String createAdvice(ClusterState state, Node node) {
        List<Integer> storedShardIds = node.getStoredShardIds();
        if (storedShardIds == null || node.getHeartbeat().clusterId() != state.getClusterId()) {
            return "keep the directory, because no live group is known to own its shards";
        }
        List<Integer> unownedShardIds = storedShardIds.stream()
                .filter(shardId -> !hasLiveOwner(state, shardId))
                .toList();
        boolean hasRecoveredShard = storedShardIds.stream()
                .anyMatch(shardId ->
                        !state.recoveryRecords.listLostRanges(shardId).isEmpty());
        if (unownedShardIds.isEmpty() && hasRecoveredShard) {
            return "it can hold writes that a forced recovery gave up, so archive the directory and start the node with a new one";
        } else if (unownedShardIds.isEmpty()) {
            return "live groups own every shard in it, so empty the directory to use the node again"
                    + (getHealth(node).quarantines().isEmpty() ? "" : ", but keep its quarantined files");
        }
        return "keep the directory, because no live group is known to own " + unownedShardIds.size()
                + " of its shards, including "
                + unownedShardIds.stream().limit(MAX_LISTED_SHARD_COUNT).toList();
    }

    /** Sends no reply if nothing may be deleted, because the node repeats its request. */
    public static void handleDeletionRequest(ClusterState state, Peer sender, DeletionRequest request) {
        List<ShardRoute> owners = request.shardIds().stream()
                .filter(shardId -> hasLiveOwner(state, shardId))
                .map(shardId -> state.getShards().get(shardId).getRoute())
                .toList();
        if (request.clusterId() == state.getClusterId() && !owners.isEmpty()) {
            sender.sendMessage(new DeletionGrant(request.incarnation(), request.requestNanos(), owners));
        }
    }

    private static boolean hasLiveOwner(ClusterState state, int shardId) {
        Shard shard = state.findShard(shardId);
        Group owner = shard == null || !shard.isActivated()
                ? null
                : state.getGroups().get(shard.getRoute().groupId());
        // A follower that has yet to apply a move reports no damage of its shard, so the primary must be intact too.
        Node primary = owner == null ? null : owner.findServingPrimary();
        return owner != null
                && primary != null
                && !getHealth(primary).isDamaged(shardId)
                && owner.isLive()
                && owner.listNodes(member -> member.isVerified()
                                        && !getHealth(member).isDamaged(shardId))
                                .size()
                        >= 2;
    }

    private static StoreHealth getHealth(Node node) {
        return Objects.requireNonNullElse(node.getHeartbeat().storeHealth(), StoreHealth.INTACT);
    }
}
