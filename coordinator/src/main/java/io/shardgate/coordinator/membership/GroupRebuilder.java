package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.core.topology.Membership;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the member list of a group that the metadata has lost. A list that the lost coordinators issued could still be
 * on its way to a member, so each member first confirms a {@link ListFence}. Once all three incarnations of the newest
 * reported list have done so, no later list can have taken effect. Two suffice beside a lost disk if they are the whole commit set.
 */
final class GroupRebuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupRebuilder.class);

    private final ClusterState state;
    private final Group group;
    private long rebuiltVersion;

    GroupRebuilder(ClusterState state, Group group) {
        this.state = state;
        this.group = group;
    }

    void learnList(Membership reported, long minListVersion) {
        if (reported.version() >= rebuiltVersion || minListVersion > rebuiltVersion) {
            rebuiltVersion = Membership.computeNextRangeStart(Math.max(reported.version(), minListVersion));
        }
        if (reported.version() > group.getMembership().version()
                && state.listOverlappingGroups(group.id, reported).equals(List.of(group))) {
            state.setMembership(group, reported);
        }
    }

    void handleHeartbeat(Node node) {
        if (node.getHeartbeat().minListVersion() < getRebuiltVersion()) {
            node.sendMessage(new ListFence(node.getHeartbeat().incarnation(), getRebuiltVersion()));
        } else if (group.listNodes(this::hasConfirmedList).size() == 3 && ownsGroupId()) {
            finishRebuild("all three members have reported");
        } else if (hasConfirmedCommitSet() && ownsGroupId()) {
            finishRebuild("the primary and its follower have reported, and have excluded the blank member");
        }
    }

    /**
     * Returns false while this may be a removed group whose number a group that has not reported yet uses. A removed group
     * stores no shards, except on a member that missed their moves.
     */
    boolean ownsGroupId() {
        return group.listNodes(node -> node.getRefusalReason().isEmpty() && node.hasStoredShards())
                                .size()
                        >= 2
                || state.getShards().stream().allMatch(Shard::isActivated);
    }

    void finishRebuild(String reason) {
        Membership rebuilt = group.getMembership().withVersion(getRebuiltVersion());
        LOGGER.warn("groupId={}: rebuilt {}: {}", group.id, rebuilt, reason);
        group.updateRecord(stored -> stored.withMembership(rebuilt).withPhase(new GroupPhase.Established()));
    }

    /**
     * While two members that have not restarted exclude the third, a later term needs the reply of one of them, and a later list takes
     * effect only through their primary.
     */
    private boolean hasConfirmedCommitSet() {
        Node primary = group.findServingPrimary();
        return primary != null
                && hasConfirmedExclusion(primary)
                && group.listNodes(this::hasConfirmedExclusion).size() == 2;
    }

    private boolean hasConfirmedExclusion(Node node) {
        Heartbeat status = node.getHeartbeat();
        return hasConfirmedList(node)
                && node.isVerified()
                && status.term() == group.getAllocatedTerm()
                && group
                        .listNodes(other ->
                                other.isRunning() && other.getHeartbeat().isBlank())
                        .stream()
                        .anyMatch(blank ->
                                group.getMembership().findPosition(blank.getId()) == status.excludedPosition());
    }

    private boolean hasConfirmedList(Node node) {
        return group.hasReported(node)
                && !node.getHeartbeat().isBlank()
                && node.getHeartbeat().minListVersion() >= getRebuiltVersion();
    }

    private long getRebuiltVersion() {
        return Math.max(
                rebuiltVersion,
                Membership.computeNextRangeStart(group.getMembership().version()));
    }
}
