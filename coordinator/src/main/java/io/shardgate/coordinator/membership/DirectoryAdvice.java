package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ControlMessage.DeletionRequest;
import io.shardgate.core.message.ControlMessage.ShardLoss;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.ProcessDescription;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.core.topology.StoreHealth.DamagedStore;
import io.shardgate.protocol.ShardIds;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether files are redundant. All advice to erase files, and all grants to delete them, follow from it. */
public final class DirectoryAdvice {
    private static final int MAX_LISTED_SHARD_COUNT = 16;

    private DirectoryAdvice() {}

    /** Advises erasing the node's directory only if each of its shards is intact on two members of a live group. */
    public static String createAdvice(ClusterState state, Node node) {
        return Objects.requireNonNullElse(
                        findAdviceToKeep(state, node),
                        "live groups own every shard in it, so empty the directory to use the node again"
                                + (getHealth(node).quarantines().isEmpty() ? "" : ", but keep its quarantined files"))
                + describeDirectory(node);
    }

    private static String describeDirectory(Node node) {
        ProcessDescription process = node.getProcess();
        int memberIndex = process.listNodeIds().indexOf(node.getId());
        return process.memberCount() == 1
                ? ""
                : ". This concerns only '" + (memberIndex == 0 ? "live" : "members/" + memberIndex)
                        + "' in the --data-dir of " + process.processId() + ", whose other members need the rest";
    }

    static boolean isRedundant(ClusterState state, Node node) {
        return findAdviceToKeep(state, node) == null;
    }

    private static @Nullable String findAdviceToKeep(ClusterState state, Node node) {
        List<Integer> storedShardIds = node.getStoredShardIds();
        if (storedShardIds == null || node.getHeartbeat().clusterId() != state.getClusterId()) {
            return "keep the directory, because no live group is known to own its shards";
        }
        Group group = state.findGroupOfDisk(node.getHeartbeat());
        if (group != null && state.appointments.hasLostCommits(group, node.getHeartbeat())) {
            return "it holds acknowledged writes that its group lacks, so archive the directory and start the node with a new one";
        }
        // The log may hold writes of a shard whose store is missing.
        List<Integer> shardIds = Stream.concat(
                        storedShardIds.stream(),
                        getHealth(node).damagedStores().stream().map(DamagedStore::shardId))
                .distinct()
                .toList();
        List<Integer> unownedShardIds = shardIds.stream()
                .filter(shardId -> !hasLiveOwner(state, shardId))
                .toList();
        boolean hasRecoveredShard = shardIds.stream().anyMatch(shardId -> hasLostWrites(state, shardId));
        if (unownedShardIds.isEmpty() && hasRecoveredShard) {
            return "it can hold writes that a forced recovery gave up, so archive the directory and start the node with a new one";
        } else if (unownedShardIds.isEmpty() && hasDisputedShard(state, shardIds)) {
            return "it can hold the only correct store of a shard whose replicas differ, so archive the directory and start the node with a new one";
        } else if (unownedShardIds.isEmpty()) {
            return null;
        }
        return "keep the directory, because no live group is known to own " + unownedShardIds.size()
                + " of its shards, including "
                + unownedShardIds.stream().limit(MAX_LISTED_SHARD_COUNT).toList();
    }

    /** Sends no reply if nothing may be deleted, because the node repeats its request. */
    public static void handleDeletionRequest(ClusterState state, Peer sender, DeletionRequest request) {
        List<ShardRoute> owners = request.shardIds().stream()
                .filter(shardId -> hasLiveOwner(state, shardId))
                .map(shardId -> findOwnerRoute(state, shardId))
                .toList();
        if (request.clusterId() == state.getClusterId() && !owners.isEmpty()) {
            List<ShardLoss> losses = owners.stream()
                    .map(owner -> new ShardLoss(owner.shardId(), listLostRanges(state, owner.shardId())))
                    .toList();
            sender.sendMessage(new DeletionGrant(request.incarnation(), request.requestNanos(), owners, losses));
        }
    }

    /** Returns whether a forced recovery may have given up writes of the shard. False is reliable only with a live owner. */
    public static boolean hasLostWrites(ClusterState state, int shardId) {
        return listLostRanges(state, shardId).stream().anyMatch(range -> !range.isRestart());
    }

    /** Returns whether any node reports that no majority decided the last scrub of one of {@code shardIds}. */
    public static boolean hasDisputedShard(ClusterState state, List<Integer> shardIds) {
        return state.getNodes().values().stream()
                .flatMap(node -> getHealth(node).mismatchedShardIds().stream())
                .anyMatch(disputedId ->
                        shardIds.stream().anyMatch(shardId -> ShardIds.haveCommonSlots(shardId, disputedId)));
    }

    /** Returns whether the shard is intact on the serving primary of its owner, and on a second verified member. */
    public static boolean hasLiveOwner(ClusterState state, int shardId) {
        List<Shard> shards = state.listOverlappingShards(shardId);
        return !shards.isEmpty() && shards.stream().allMatch(shard -> isLive(state, shard));
    }

    /** A split shard is represented by its descendant of the lowest generation, and the clone of an unsplit shard by that shard. */
    private static ShardRoute findOwnerRoute(ClusterState state, int shardId) {
        ShardRoute route = state.listOverlappingShards(shardId).stream()
                .map(Shard::getRoute)
                .min(Comparator.comparingLong(ShardRoute::generation))
                .orElseThrow();
        return new ShardRoute(shardId, route.generation(), route.groupId());
    }

    private static List<SequenceRange> listLostRanges(ClusterState state, int shardId) {
        return state.listOverlappingShards(shardId).stream()
                .flatMap(shard -> state.recoveryRecords.listLostRanges(shard.id).stream())
                .distinct()
                .toList();
    }

    private static boolean isLive(ClusterState state, Shard shard) {
        Group owner = !shard.isActivated()
                ? null
                : state.getGroups().get(shard.getRoute().groupId());
        // A follower that has yet to apply a move reports no damage of its shard, so the primary must be intact too.
        Node primary = owner == null ? null : owner.findServingPrimary();
        return owner != null
                && primary != null
                && !getHealth(primary).isDamaged(shard.id)
                && owner.isLive()
                && owner.listNodes(member -> member.isVerified()
                                        && !getHealth(member).isDamaged(shard.id))
                                .size()
                        >= 2;
    }

    private static StoreHealth getHealth(Node node) {
        return Objects.requireNonNullElse(node.getHeartbeat().storeHealth(), StoreHealth.INTACT);
    }
}
