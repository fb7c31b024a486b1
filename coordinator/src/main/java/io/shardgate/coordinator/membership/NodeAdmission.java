package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.NodeRegistry;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Membership;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.Slots;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A heartbeat repairs metadata that is behind before {@link AdmissionRule} decides on it. Only the repairs change the metadata. */
public final class NodeAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeAdmission.class);

    /** The time after an election in which every reachable node reports. */
    private static final long DISCOVERY_MILLIS = 1_200;

    private final ClusterState state;
    private final NodeRegistry registry;
    private final GroupSupervisors supervisors;
    private final GroupDiscovery discovery;
    private final AdmissionRule rule;

    public NodeAdmission(ClusterState state, NodeRegistry registry, GroupSupervisors supervisors) {

        this.state = state;
        this.registry = registry;
        this.supervisors = supervisors;
        this.discovery = new GroupDiscovery(state);
        this.rule = new AdmissionRule(state);
    }

    /** Repairs the term and the member list of the group that wrote the sender's data directory. */
    public void repairGroup(Heartbeat heartbeat) {
        Group group = state.findGroupOfDisk(heartbeat);
        if (group != null && mayRepairMetadata(heartbeat, group)) {
            supervisors.getSupervisor(group).learnFromDisk(heartbeat);
        }
    }

    /** Returns whether a later process has joined in the sender's position. That sender is told to exit, and must not be registered. */
    public boolean dismissIfSuperseded(Peer sender, Heartbeat heartbeat) {
        Group group = state.findGroupOfDisk(heartbeat);
        if (group == null) {
            return false;
        }
        boolean isSuperseded = AdmissionRule.isSuperseded(heartbeat, group);
        if (isSuperseded) {
            supervisors.getSupervisor(group).dismissProcess(sender);
        }
        return isSuperseded;
    }

    /** A directory from after a restored backup is ahead of the metadata too, so only a listed member is believed. */
    private boolean mayRepairMetadata(Heartbeat heartbeat, Group group) {
        Membership listed = group.getMembership();
        String nodeId = heartbeat.nodeId();
        boolean isListed = listed.hasDisk(nodeId, heartbeat.diskId())
                || listed.hasDisk(nodeId, 0)
                || (listed.hasMember(nodeId) && heartbeat.hasJoined());
        return group.isRebuilding() || (isListed && !state.appointments.isAbandoned(heartbeat));
    }

    /** Adopts the cluster ID and the group of a registered node, if the metadata has lost them. */
    public void repairCluster(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        if (heartbeat.clusterId() != 0 && heartbeat.clusterId() != state.getClusterId() && !state.isAwaitingRestore()) {
            repairClusterId(node);
        }
        if (state.findGroupOfDisk(heartbeat) == null) {
            discovery.discoverGroup(heartbeat);
        }
    }

    /** Returns the node's group, or null if the node is refused, is in no group, or the cluster is not initialized. */
    public @Nullable Group admitNode(Node node) {
        AdmissionRule.Admission admission = rule.decideAdmission(node);
        registry.setRefusal(node, admission instanceof AdmissionRule.Refused(String reason) ? reason : "");
        return admission instanceof AdmissionRule.Admitted(Group group) ? group : null;
    }

    /**
     * Metadata that has never allocated a term adopts the cluster of two members that agree. One node is not enough: it
     * may be a disk from another cluster. Processes that no coordinator has admitted may be leftovers of a restored cluster's
     * original, so they count only if no other cluster reports.
     */
    private void repairClusterId(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        Membership membership = heartbeat.membership();
        int shardCount = ClusterIds.getDefaultShardCount(heartbeat.clusterId());
        if (membership == null || shardCount < 1 || shardCount > Slots.SLOT_COUNT) {
            return;
        }
        Group group = state.findGroupOf(heartbeat.nodeId());
        boolean isPlausible = state.getGroups().isEmpty()
                || (!state.isInitialized() && group != null && group.id == heartbeat.groupId());
        if (isPlausible && hasAgreeingMembers(heartbeat) && (heartbeat.hasJoined() || isOnlyCluster(node))) {
            LOGGER.warn("restored clusterId={} and shardCount={} from heartbeats", heartbeat.clusterId(), shardCount);
            state.adoptClusterId(heartbeat.clusterId());
        }
    }

    private boolean isOnlyCluster(Node node) {
        return node.getLastHeartbeatMillis() >= DISCOVERY_MILLIS
                && state.getNodes().values().stream()
                        .filter(Node::isRunning)
                        .map(Node::getHeartbeat)
                        .noneMatch(other ->
                                other.clusterId() != node.getHeartbeat().clusterId() && hasAgreeingMembers(other));
    }

    private boolean hasAgreeingMembers(Heartbeat heartbeat) {
        return Stream.ofNullable(heartbeat.membership())
                        .flatMap(membership -> membership.members().stream())
                        .flatMap(member -> Stream.ofNullable(state.getNodes().get(member.nodeId())))
                        .filter(node -> node.getHeartbeat().clusterId() == heartbeat.clusterId())
                        .count()
                >= 2;
    }
}
