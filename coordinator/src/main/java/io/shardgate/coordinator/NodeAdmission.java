package io.shardgate.coordinator;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.protocol.Slots;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares each heartbeat with the metadata: repairs metadata that is behind, and admits or refuses the node. */
final class NodeAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeAdmission.class);

    private final CoordinatorContext context;
    private final ClusterState state;
    private final NodeRegistry registry;
    private final GroupSupervisors supervisors;

    NodeAdmission(CoordinatorContext context, ClusterState state, NodeRegistry registry, GroupSupervisors supervisors) {
        this.context = context;
        this.state = state;
        this.registry = registry;
        this.supervisors = supervisors;
    }

    /** Returns the node's group, or null if the node is refused, is in no group, or the cluster is not initialized. */
    @Nullable
    Group admitNode(Node node) {
        Heartbeat heartbeat = node.heartbeat;
        if (heartbeat.clusterId() != 0 && heartbeat.clusterId() != state.getClusterId()) {
            repairClusterId(heartbeat);
        }
        if (heartbeat.clusterId() != 0 && heartbeat.clusterId() == state.getClusterId()) {
            repairGroup(heartbeat);
        }
        Group group = state.findGroupOf(node.getId());
        String reason = findRefusalReason(heartbeat, group);
        if (reason.isEmpty() && group != null) {
            reason = acceptAddress(heartbeat, group);
        }
        registry.setRefusal(node, reason);
        if (!reason.isEmpty() || group == null || !state.isInitialized()) {
            return null;
        }
        if (!heartbeat.hasJoined()) {
            grantJoin(node, group);
        }
        return group;
    }

    /**
     * Metadata that has never allocated a term adopts the cluster of two members that agree. One node is not enough: it
     * may be a disk from another cluster.
     */
    private void repairClusterId(Heartbeat heartbeat) {
        Membership membership = heartbeat.membership();
        int shardCount = ClusterRecord.extractShardCount(heartbeat.clusterId());
        if (membership == null || shardCount < 1 || shardCount > Slots.SLOT_COUNT) {
            return;
        }
        Group group = state.findGroupOf(heartbeat.nodeId());
        boolean isPlausible =
                state.groups.isEmpty() || (!state.isInitialized() && group != null && group.id == heartbeat.groupId());
        long agreeingCount = membership.members().stream()
                .flatMap(member -> Stream.ofNullable(state.nodes.get(member.nodeId())))
                .filter(node -> node.heartbeat.clusterId() == heartbeat.clusterId())
                .count();
        if (isPlausible && agreeingCount >= 2) {
            LOGGER.warn("restored clusterId={} and shardCount={} from heartbeats", heartbeat.clusterId(), shardCount);
            state.saveCluster(
                    state.getRecord().withClusterId(heartbeat.clusterId()).withPlacement(List.of()));
        }
    }

    private void repairGroup(Heartbeat heartbeat) {
        Membership membership = heartbeat.membership();
        if (membership == null || heartbeat.groupId() < 0) {
            return;
        }
        Group group = state.groups.get(heartbeat.groupId());
        if (group == null) {
            if (state.isRemoved(heartbeat.groupId())) {
                return;
            }
            LOGGER.warn("restored groupId={} from the heartbeat of {}", heartbeat.groupId(), heartbeat.nodeId());
            if (!state.getRecord().hasPlacedShards()) {
                state.saveCluster(state.getRecord().withPlacement(List.of()));
            }
            group = state.addGroup(
                    GroupRecord.createInitial(heartbeat.groupId(), membership).withCreated(!heartbeat.isBlank()));
        }
        supervisors.getSupervisor(group).learnFromMember(heartbeat.nodeId(), heartbeat.term(), membership);
    }

    private String findRefusalReason(Heartbeat heartbeat, @Nullable Group group) {
        if (heartbeat.clusterId() == 0) {
            return "";
        } else if (heartbeat.clusterId() != state.getClusterId()) {
            return heartbeat.nodeId() + " has a data directory of clusterId=" + heartbeat.clusterId()
                    + ", but the coordinator has clusterId=" + state.getClusterId();
        } else if (group == null || group.id != heartbeat.groupId()) {
            return heartbeat.nodeId() + " has a data directory of groupId=" + heartbeat.groupId()
                    + ", but is not a member of that group; empty the directory to use the node again";
        }
        return "";
    }

    /**
     * Records a changed address, and returns why it cannot be recorded yet. A blank node at a new address is a
     * replacement, because the former process may still run: it needs the other two members.
     */
    private String acceptAddress(Heartbeat heartbeat, Group group) {
        Member member = new Member(heartbeat.nodeId(), heartbeat.address());
        if (group.getMembership().members().contains(member)) {
            return "";
        } else if (heartbeat.hasJoined()) {
            // It still counts itself as verified, but lacks what its successor has acknowledged.
            return member.nodeId() + " at address=" + member.address()
                    + " was superseded by a process at another address; restart it to use it again";
        } else if (!heartbeat.isBlank()) {
            supervisors.getSupervisor(group).changeAddress(member);
            return "";
        } else if (group.isCreated() && !group.isRecovering() && !group.canSpare(member.nodeId())) {
            return member.nodeId() + " is blank at the new address=" + member.address()
                    + ", and waits until the other two members are verified";
        }
        supervisors.getSupervisor(group).replaceMember(member.nodeId(), member);
        return "";
    }

    /** The write confirms that no other coordinator had allocated a term when the heartbeat arrived. */
    private void grantJoin(Node node, Group group) {
        if (node.isGrantPending) {
            return;
        }
        node.isGrantPending = true;
        JoinGrant grant = new JoinGrant(
                node.heartbeat.incarnation(),
                state.getClusterId(),
                group.id,
                group.getAllocatedTerm(),
                group.getMembership());
        context.writer.runWhenDurable(() -> {
            node.isGrantPending = false;
            node.sendMessage(grant);
        });
    }
}
