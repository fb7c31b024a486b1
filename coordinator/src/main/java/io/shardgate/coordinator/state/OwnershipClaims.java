package io.shardgate.coordinator.state;

import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ClusterIds;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a group that was added after a restored backup out of the shard map of rebuilt coordinators. Such a group has a higher
 * number than every group of the backup, and none of those reports a move to it.
 */
public final class OwnershipClaims {
    private static final int MAX_LISTED_GROUP_COUNT = 16;

    /** A node with a store may be of a removed group. Stopping it ends the wait for that group, and a restart does not. */
    private static final long HOLDER_TIMEOUT_MILLIS = 60_000;

    private OwnershipClaims() {}

    /** Returns whether the shard reports of {@code group} may change the shard map. */
    public static boolean isAdmitted(ClusterState state, Group group) {
        return !isContested(state, group) && listAwaitedGroupIds(state, group).isEmpty();
    }

    /** Returns whether {@code group} is unconfirmed, and claims only shards that earlier groups serve too. */
    public static boolean isContested(ClusterState state, Group group) {
        return isUnconfirmed(state, group)
                && streamClaims(group).findAny().isPresent()
                && streamClaims(group).allMatch(claim -> isServedByEarlierOwner(state, claim));
    }

    /** Lists the groups that have not reported, and that may own a shard which the unconfirmed {@code group} claims. */
    private static List<Integer> listAwaitedGroupIds(ClusterState state, Group group) {
        if (!isUnconfirmed(state, group)) {
            return List.of();
        }
        boolean hasUnclaimedShard =
                listClaimedShardIds(state).size() < state.getShards().size();
        return IntStream.range(0, group.id)
                .filter(groupId -> {
                    Group earlier = state.getGroups().get(groupId);
                    return earlier == null
                            ? hasUnclaimedShard && !state.isRemoved(groupId)
                            : earlier.getShardReports() == null
                                    && !isDrained(earlier)
                                    && (hasUnclaimedShard
                                            || storesClaimedShard(earlier, group)
                                            || ownsClaimedShard(earlier, group));
                })
                .limit(MAX_LISTED_GROUP_COUNT)
                .boxed()
                .toList();
    }

    /** Returns whether {@code node} stores a shard that rebuilt coordinators have given to a later group, without a forced recovery. */
    public static boolean mayDisproveOwner(ClusterState state, Node node) {
        return streamStoredShardIds(node)
                .filter(shardId ->
                        state.recoveryRecords.listLostRanges(shardId).stream().allMatch(SequenceRange::isRestart))
                .flatMap(shardId -> streamOwner(state, shardId))
                .anyMatch(owner -> owner.id > node.getHeartbeat().groupId()
                        && state.appointments.hasRestartedWithoutMetadata(owner));
    }

    /** Lists the shards that any group serves by its last report, whether or not the shard map names that group. */
    public static Set<Integer> listClaimedShardIds(ClusterState state) {
        return state.getGroups().values().stream()
                .flatMap(OwnershipClaims::streamClaims)
                .map(claim -> claim.route().shardId())
                .collect(Collectors.toSet());
    }

    public static Optional<String> findProblem(ClusterState state, Group group) {
        if (streamClaims(group).findAny().isEmpty() || isAdmitted(state, group)) {
            return Optional.empty();
        }
        return Optional.of("group " + group.id + " may have been added after a restored backup, "
                + (isContested(state, group)
                        ? "because other groups serve all of its shards; remove it, and archive its directories"
                        : "so it gets no shard until the groups " + listAwaitedGroupIds(state, group)
                                + " have reported; start or recover them, and stop the nodes of removed groups"));
    }

    /** Returns whether only its own directories show that {@code group} belongs to the current history of the cluster. */
    public static boolean isUnconfirmed(ClusterState state, Group group) {
        int defaultShardCount = ClusterIds.getDefaultShardCount(state.getClusterId());
        return group.getShardIds().isEmpty()
                && group.getMoves().isEmpty()
                && state.appointments.hasRestartedWithoutMetadata(group)
                && streamClaims(group)
                        .map(ShardReport::route)
                        .noneMatch(route -> route.generation() == 1 && route.shardId() < defaultShardCount);
    }

    /** An owner does not count if a forced recovery has continued the shard without it. */
    private static boolean isServedByEarlierOwner(ClusterState state, ShardReport claim) {
        return streamOwner(state, claim.route().shardId())
                .filter(owner -> owner.id < claim.route().groupId())
                .flatMap(OwnershipClaims::streamClaims)
                .filter(served -> served.route().shardId() == claim.route().shardId())
                .anyMatch(served -> claim.lostRanges().stream()
                        .allMatch(range ->
                                range.isRestart() || served.lostRanges().contains(range)));
    }

    /** Such a group reports only once every shard has an owner. Its third member may have missed the moves. */
    private static boolean isDrained(Group group) {
        return group.listNodes(node -> node.getRefusalReason().isEmpty()
                                && !node.getHeartbeat().isBlank()
                                && node.getStoredShardIds() != null
                                && !node.hasStoredShards())
                        .size()
                >= 2;
    }

    private static boolean ownsClaimedShard(Group owner, Group claimant) {
        return streamClaims(claimant)
                .anyMatch(claim -> owner.getShardIds().contains(claim.route().shardId()));
    }

    private static boolean storesClaimedShard(Group holder, Group claimant) {
        Set<Integer> shardIds =
                streamClaims(claimant).map(claim -> claim.route().shardId()).collect(Collectors.toSet());
        return !holder.listNodes(node -> node.getSilenceMillis() < HOLDER_TIMEOUT_MILLIS
                        && streamStoredShardIds(node).anyMatch(shardIds::contains))
                .isEmpty();
    }

    private static Stream<Integer> streamStoredShardIds(Node node) {
        return Stream.ofNullable(node.getStoredShardIds()).flatMap(List::stream);
    }

    private static Stream<Group> streamOwner(ClusterState state, int shardId) {
        return Stream.ofNullable(state.findShard(shardId))
                .flatMap(shard ->
                        Stream.ofNullable(state.getGroups().get(shard.getRoute().groupId())));
    }

    private static Stream<ShardReport> streamClaims(Group group) {
        return Stream.ofNullable(group.getShardReports()).flatMap(List::stream).filter(ShardReport::isServed);
    }
}
