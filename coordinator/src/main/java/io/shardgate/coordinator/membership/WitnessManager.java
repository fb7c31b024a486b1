package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.metadata.GroupRecord.TermWitness;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;

/** Removes a group's {@link TermWitness} once that process and its primary can no longer confirm their term together. */
final class WitnessManager {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final Group group;

    WitnessManager(CoordinatorContext context, ClusterState state, Group group) {
        this.context = context;
        this.state = state;
        this.group = group;
    }

    void releaseWitness() {
        TermWitness witness = group.getWitness();
        if (witness == null) {
            return;
        }
        Node node = state.getNodes().get(witness.nodeId());
        if (isObsolete(witness) || (node != null && hasLeftTerm(witness, node.getHeartbeat()))) {
            group.updateRecord(stored -> stored.withWitness(null));
        } else if (node != null
                && node.getHeartbeat().incarnation() == witness.incarnation()
                && !group.hasListedWitness()
                && group.getAllocatedTerm() > witness.term()) {
            fenceFormerMember(node);
        }
    }

    /** The primary's list would repair old metadata, and a listed disk is fenced like any other. */
    private boolean isObsolete(TermWitness witness) {
        return (!group.hasListedWitness() && hasPrimaryListedSuccessor(witness))
                || group.getMembership().members().stream().anyMatch(member -> member.diskId() == witness.diskId())
                || !group.listNodes(
                                node -> node.isActive() && node.getHeartbeat().lastTerm() > witness.term())
                        .isEmpty();
    }

    /** A primary verifies only a process that it has listed. */
    private boolean hasPrimaryListedSuccessor(TermWitness witness) {
        Member successor = group.getMembership().members().get(witness.position());
        return !group.listNodes(node -> {
                    Heartbeat heartbeat = node.getHeartbeat();
                    Membership reported = heartbeat.membership();
                    return node.getId().equals(witness.primaryId())
                            ? (group.hasListedDisk(node)
                                    && reported != null
                                    && reported.members().contains(successor))
                            : (heartbeat.incarnation() == successor.incarnation()
                                    && (heartbeat.isVerified() || heartbeat.isLogVerified())
                                    && heartbeat.lastTerm() == witness.term());
                })
                .isEmpty();
    }

    /** Another process whose list names the witness has started on its disk. */
    private static boolean hasLeftTerm(TermWitness witness, Heartbeat heartbeat) {
        Membership reported = heartbeat.membership();
        return heartbeat.incarnation() == witness.incarnation()
                ? heartbeat.term() > witness.term()
                : reported != null && reported.hasIncarnation(witness.nodeId(), witness.incarnation());
    }

    /** A process ignores a fence whose list lacks its node ID, so this one has the process's own list. */
    private void fenceFormerMember(Node node) {
        Membership reported = node.getHeartbeat().membership();
        if (reported != null) {
            Fence fence = new Fence(
                    state.getClusterId(), group.id, group.getAllocatedTerm(), context.createRandomId(), reported);
            context.writer.runWhenDurable(() -> node.sendMessage(fence));
        }
    }
}
