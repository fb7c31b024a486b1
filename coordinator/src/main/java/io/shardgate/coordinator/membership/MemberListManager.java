package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes one group's member list, and sends it to the members once it is durable. */
final class MemberListManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberListManager.class);

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Group group;

    MemberListManager(CoordinatorContext context, ClusterState state, Group group) {
        this.context = context;
        this.state = state;
        this.group = group;
    }

    /** Lets an admitted process join, lists its disk once it is verified, and keeps its list current. */
    void handleHeartbeat(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        Member listed = group.getMembership().getMember(node.getId());
        group.confirmation.evaluateReports();
        sendListFences();
        if (!heartbeat.hasJoined()) {
            if (!group.confirmation.isPending()) {
                handleJoinRequest(node, listed);
            }
        } else if (heartbeat.isVerified()
                && heartbeat.incarnation() == listed.incarnation()
                && heartbeat.diskId() != listed.diskId()
                && group.confirmation.hasConfirmedLog(heartbeat)) {
            LOGGER.info(
                    "groupId={}: {} is verified on diskId={}, which replaces diskId={}",
                    group.id,
                    node.getId(),
                    heartbeat.diskId(),
                    listed.diskId());
            listProcess(heartbeat, heartbeat.diskId());
        } else if (!group.getMembership().equals(heartbeat.membership())) {
            sendList(node::sendMessage);
        }
        if (group.getMembership().hasIncarnation(node.getId(), heartbeat.incarnation())) {
            group.confirmation.recordBlankDisk(heartbeat);
        }
    }

    /** The position keeps its listed disk, so the new node is blank, and the former one can return until it is verified. */
    void replaceNode(String oldNodeId, Member newNode) {
        Membership membership = group.getMembership();
        long diskId = membership.getMember(oldNodeId).diskId();
        Member member = new Member(
                newNode.nodeId(), newNode.address(), 0, diskId, membership.version() + 1, newNode.location());
        state.setMembership(group, membership.withMember(membership.findPosition(oldNodeId), member));
    }

    /**
     * Repairs old metadata from a process's list. Such metadata may have issued further lists already, so each position is
     * taken from the list that changed it last, and the result is newer than both.
     */
    void mergeList(Membership reported, long minListVersion) {
        Membership own = group.getMembership();
        if (own.version() >= minListVersion && (own.equals(reported) || own.isNewerThan(reported))) {
            return;
        }
        Membership newer = reported.version() > own.version() ? reported : own;
        Membership older = reported.version() > own.version() ? own : reported;
        List<Member> members = new ArrayList<>(newer.members());
        for (int position = 0; position < members.size(); position++) {
            if (older.members().get(position).listVersion()
                    > members.get(position).listVersion()) {
                members.set(position, older.members().get(position));
            }
        }
        long version = Math.max(newer.version() + 1, minListVersion);
        if (own.precedesRangeOf(Math.max(reported.version(), minListVersion))) {
            members.replaceAll(member -> revokeUnreportedJoin(member, reported));
        }
        Membership merged = new Membership(version, List.copyOf(members), own.groupIdentity());
        LOGGER.warn("groupId={}: the metadata was behind a member; restored {}", group.id, merged);
        state.setMembership(group, merged);
    }

    /**
     * A join that {@code reported} lacks may have been granted after a later metadata epoch, without the terms of that epoch. The entry keeps its
     * list version, because its disk may have been replaced since.
     */
    private static Member revokeUnreportedJoin(Member member, Membership reported) {
        return reported.hasIncarnation(member.nodeId(), member.incarnation())
                ? member
                : new Member(
                        member.nodeId(), member.address(), 0, member.diskId(), member.listVersion(), member.location());
    }

    private void sendListFences() {
        for (Node node : group.confirmation.listUnfencedNodes()) {
            ListFence fence = new ListFence(node.getHeartbeat().incarnation(), group.confirmation.getFenceVersion());
            context.writer.runWhenDurable(() -> node.sendMessage(fence));
        }
    }

    void sendList(Consumer<Message> receiver) {
        MembershipUpdate update = new MembershipUpdate(state.getClusterId(), group.id, group.getMembership());
        context.writer.runWhenDurable(() -> receiver.accept(update));
    }

    /** A request that names a list from before the position's last change may be a delayed one, so it changes nothing. */
    private void handleJoinRequest(Node node, Member listed) {
        Heartbeat heartbeat = node.getHeartbeat();
        if (heartbeat.joinListVersion() >= listed.listVersion()) {
            LOGGER.info(
                    "groupId={}: {} joins at address={} with incarnation={} diskId={}",
                    group.id,
                    node.getId(),
                    heartbeat.address(),
                    heartbeat.incarnation(),
                    heartbeat.diskId());
            listProcess(heartbeat, canListUnverifiedDisk(heartbeat, listed) ? heartbeat.diskId() : listed.diskId());
            grantJoin(node);
        } else if (heartbeat.incarnation() == listed.incarnation()) {
            grantJoin(node);
        } else {
            node.sendMessage(
                    new JoinOffer(heartbeat.incarnation(), group.getMembership().version()));
        }
    }

    /**
     * A group without a term has no data to lose. A migrated position has no listed disk, and its data directory tells
     * whether it was ever verified. A forced recovery takes a replaced disk back.
     */
    private boolean canListUnverifiedDisk(Heartbeat heartbeat, Member listed) {
        return group.getAllocatedTerm() == 0
                || (listed.diskId() == 0 && (!heartbeat.isBlank() || !group.isCreated()))
                || (group.isRecovering() && !heartbeat.isBlank());
    }

    private void listProcess(Heartbeat heartbeat, long diskId) {
        Membership membership = group.getMembership();
        // A deposed coordinator may have offered a version that it never stored.
        long version = Math.max(membership.version(), heartbeat.joinListVersion()) + 1;
        Member member = new Member(
                heartbeat.nodeId(),
                heartbeat.address(),
                heartbeat.incarnation(),
                diskId,
                version,
                heartbeat.location());
        state.setMembership(group, membership.withMember(membership.findPosition(member.nodeId()), member));
        sendList(update -> group.listNodes(Node::isActive).forEach(node -> node.sendMessage(update)));
    }

    /** The write confirms that no other coordinator had allocated a term when the heartbeat arrived. */
    private void grantJoin(Node node) {
        if (node.isGrantPending()) {
            return;
        }
        node.setGrantPending(true);
        JoinGrant grant = new JoinGrant(
                node.getHeartbeat().incarnation(),
                state.getClusterId(),
                group.id,
                group.getAllocatedTerm(),
                group.getMembership());
        context.writer.runWhenDurable(() -> {
            node.setGrantPending(false);
            node.sendMessage(grant);
        });
    }
}
