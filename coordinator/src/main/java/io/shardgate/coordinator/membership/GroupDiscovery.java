package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.protocol.ClusterIds;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the groups that storage nodes report and that the metadata lacks. A {@link GroupRebuilder} then confirms each. */
final class GroupDiscovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupDiscovery.class);
    private static final Comparator<List<Node>> EVIDENCE_ORDER = Comparator.<List<Node>>comparingLong(reporters ->
                    reporters.stream().filter(Node::hasStoredShards).count())
            .thenComparingInt(List::size);

    private final ClusterState state;

    GroupDiscovery(ClusterState state) {
        this.state = state;
    }

    /**
     * Adds the group of {@code heartbeat} if it {@link #mayBeMissing}, unless another group has its number or one of its node IDs.
     * Only a group that is itself unconfirmed gives way, to one with more members that store shards, or else with more running
     * members.
     */
    void discoverGroup(Heartbeat heartbeat) {
        Membership membership = heartbeat.membership();
        int groupId = heartbeat.groupId();
        if (membership == null
                || groupId < 0
                || heartbeat.clusterId() != state.getClusterId()
                || state.isRemoved(groupId)) {
            return;
        }
        List<Group> overlapping = state.listOverlappingGroups(groupId, membership);
        List<Node> reporters = listReporters(groupId, membership);
        for (Group other : overlapping) {
            if (!other.isRebuilding()
                    || EVIDENCE_ORDER.compare(reporters, listReporters(other.id, other.getMembership())) <= 0) {
                return;
            }
        }
        if (overlapping.isEmpty() && !mayBeMissing(groupId, membership, reporters)) {
            return;
        }
        overlapping.forEach(state::dropGroup);
        LOGGER.warn("found groupId={} with {} in the heartbeat of {}", groupId, membership, heartbeat.nodeId());
        if (!state.getRecord().hasPlacedShards()) {
            state.saveCluster(state.getRecord().withPlacement(List.of()));
        }
        state.addGroup(GroupRecord.createInitial(groupId, membership).withPhase(new GroupPhase.Rebuilding()));
    }

    /**
     * Returns whether the known groups leave room for this one, or it claims nothing. A group that was added after a restored
     * backup claims shards that their owners have never handed off.
     */
    private boolean mayBeMissing(int groupId, Membership membership, List<Node> reporters) {
        boolean isOwnerUnconfirmed = state.getShards().stream()
                .map(shard -> state.getGroups().get(shard.getRoute().groupId()))
                .anyMatch(owner -> owner == null || owner.isRebuilding());
        boolean isInMove = state.getShards().stream()
                .flatMap(shard -> shard.getMoves().stream())
                .flatMap(move ->
                        Stream.of(move.getPlan().source(), move.getPlan().target()))
                .anyMatch(route -> route.groupId() == groupId && route.groupIdentity() == membership.groupIdentity());
        // A recovery would take the store of a third member that has missed the group's last moves.
        boolean isRecoveryRunning = state.getGroups().values().stream().anyMatch(Group::isRecovering);
        // Only lost metadata lacks a group below a known one. If its claims conflict with the map, they stop those
        // shards.
        boolean isEarlierGroup = state.getGroups().higherKey(groupId) != null
                && reporters.stream().filter(Node::hasStoredShards).count() == 3;
        return isOwnerUnconfirmed
                || isInMove
                || isEarlierGroup
                || (reporters.stream().filter(this::claimsNothing).count() >= 2 && !isRecoveryRunning);
    }

    private boolean claimsNothing(Node node) {
        PoolCatalog catalog = state.getPoolCatalog();
        PoolCatalog reportedCatalog = node.getPools();
        List<Integer> shardIds = node.getStoredShardIds();
        return shardIds != null
                && catalog.listProposedShardIds(node.getHeartbeat().groupId()).containsAll(shardIds)
                && (!ClusterIds.hasPools(state.getClusterId())
                        || (reportedCatalog != null
                                && reportedCatalog.pools().size()
                                        <= catalog.pools().size()));
    }

    private List<Node> listReporters(int groupId, Membership membership) {
        return membership.members().stream()
                .flatMap(member -> Stream.ofNullable(state.getNodes().get(member.nodeId())))
                .filter(node -> {
                    Membership reported = node.getHeartbeat().membership();
                    return node.isRunning()
                            && node.getHeartbeat().groupId() == groupId
                            && reported != null
                            && reported.isSameGroup(membership);
                })
                .toList();
    }
}
