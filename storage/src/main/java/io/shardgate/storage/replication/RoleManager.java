package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceRefusal;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.LocalMember;
import io.shardgate.storage.state.MemberData;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes a member's term and role, on the coordinator's messages and on a primary's announcement. */
public final class RoleManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoleManager.class);
    private static final long PRECONNECT_DELAY_NANOS = SECOND;
    private static final long MAX_READ_SILENCE_NANOS = 10 * SECOND;

    private final NodeContext context;
    private final MemberData data;
    private final LocalMember member;
    private final Role.Listener listener;
    private final PrimaryMetrics primaryMetrics;
    private final StoreVerifier storeVerifier;
    private @Nullable Role role;
    /** When the last role was last in contact with its group. */
    private long contactNanos;

    /** The exclusion with which the last role ended. The log does not change until the next role begins. */
    private int formerExcludedPosition;

    /** Until that forced recovery has taken effect here, the stores in use may hold writes that it gave up. */
    private long announcedRecoveryTerm;

    private long receiveDelayNanos;

    public RoleManager(NodeContext context, MemberData data, Role.Listener listener) {
        this.context = context;
        this.data = data;
        this.member = data.member();
        this.listener = listener;
        this.primaryMetrics = new PrimaryMetrics(context.getMetrics());
        this.contactNanos = context.getNanoTime();
        this.storeVerifier = new StoreVerifier(data, listener);
        this.formerExcludedPosition = data.recoveredExcludedPosition();
        data.log().setDurabilityListener(() -> {
            if (role != null) {
                role.handleDurable();
            }
        });
    }

    public @Nullable Role getRole() {
        return role;
    }

    /** Returns the role of a primary that has committed an entry of its term. */
    public @Nullable Primary findServingPrimary() {
        return role instanceof Primary primary && primary.isServing() ? primary : null;
    }

    /** Returns the position that an entry of the log's last term excludes at the end of the log, or -1. */
    public int getExcludedPosition() {
        return role == null ? formerExcludedPosition : role.getExcludedPosition();
    }

    /** Returns whether the member may answer token reads. */
    public boolean isReadable() {
        return member.isLogVerified()
                && !data.state().isChangingStores()
                && (data.state().getRecoveryTerm() >= announcedRecoveryTerm || findServingPrimary() != null)
                && context.getNanoTime() - getContactNanos() < MAX_READ_SILENCE_NANOS;
    }

    private long getContactNanos() {
        return switch (role) {
            case Primary primary -> primary.getContactNanos();
            case Follower follower -> follower.getContactNanos();
            case null -> contactNanos;
        };
    }

    public void verifyStores() {
        if (role != null && storeVerifier.updateVerification(role)) {
            if (role instanceof Follower follower) {
                follower.reportVerification();
            }
            listener.handleRoleChange();
        }
    }

    public void setReceiveDelayNanos(long delayNanos) {
        receiveDelayNanos = delayNanos;
        if (role instanceof Follower follower) {
            follower.setReceiveDelayNanos(delayNanos);
        }
    }

    public void handleJoinGrant(JoinGrant grant) {
        if (member.hasJoined() || grant.incarnation() != member.getIncarnation()) {
            return;
        }
        if (member.getClusterId() != 0 && !member.isInGroup(grant.clusterId(), grant.groupId())) {
            LOGGER.error(
                    "Cannot join clusterId={} groupId={}: the data directory belongs to clusterId={} groupId={}",
                    grant.clusterId(),
                    grant.groupId(),
                    member.getClusterId(),
                    member.getGroupId());
            return;
        }
        member.joinGroup(grant, () -> {
            LOGGER.info(
                    "Joined groupId={} in term={} with incarnation={} diskId={} isBlank={}",
                    grant.groupId(),
                    member.getTerm(),
                    member.getIncarnation(),
                    member.getDiskId(),
                    member.isBlank());
            listener.handleRoleChange();
        });
    }

    public void handleMembershipUpdate(MembershipUpdate update) {
        if (member.hasJoined() && member.isInGroup(update.clusterId(), update.groupId())) {
            adoptMembership(update.membership());
        }
    }

    /** A primary keeps the node IDs of its term, because the coordinator replaces a node together with the term. */
    private void adoptMembership(Membership offered) {
        if ((role instanceof Primary && !offered.hasSameNodeIds(member.getStoredMembership()))
                || !member.adoptMembership(offered)
                || endRoleUnlessJoined()) {
            return;
        }
        member.saveMember(() -> {
            if (role instanceof Primary primary) {
                primary.updateMembers(member.getStoredMembership());
            }
            listener.handleRoleChange();
        });
    }

    public void handleFence(Peer coordinator, Fence fence) {
        if (!member.hasJoined() || !member.isInGroup(fence.clusterId(), fence.groupId())) {
            return;
        }
        Membership membership = requireNonNull(member.getMembership());
        boolean isRepeated = fence.term() == member.getTerm() && fence.attemptId() == member.getFenceAttemptId();
        boolean isTermUsed =
                member.getFenceAttemptId() != 0 || role != null || data.log().getLastTerm() >= fence.term();
        if (fence.term() < member.getTerm() || (fence.term() == member.getTerm() && isTermUsed && !isRepeated)) {
            coordinator.sendMessage(
                    new FenceRefusal(member.getNodeId(), fence.attemptId(), member.getTerm(), membership));
            return;
        }
        member.adoptMembership(fence.membership());
        if (endRoleUnlessJoined()
                || !fence.membership().equals(member.getMembership())
                || fence.membership().version() < member.getMinListVersion()) {
            // The fence is outdated, or its coordinator has old metadata, which this member's heartbeats repair.
            return;
        }
        raiseTerm(fence.term());
        member.recordFenceAttempt(fence.attemptId());

        FenceReply reply = new FenceReply(
                member.getNodeId(),
                member.getIncarnation(),
                fence.term(),
                fence.attemptId(),
                data.log().getLastTerm(),
                data.log().getLastIndex(),
                member.isLogVerified(),
                !fence.membership().hasDisk(member.getNodeId(), member.getDiskId()),
                fence.membership().version(),
                getExcludedPosition());
        data.log().submitBatch();
        member.saveMember(() -> coordinator.sendMessage(reply));
    }

    public void handleAppoint(Appoint appoint) {
        if (role != null
                || appoint.incarnation() != member.getIncarnation()
                || appoint.term() != member.getTerm()
                || appoint.attemptId() != member.getFenceAttemptId()) {
            return;
        }
        LOGGER.info(
                "Appointed primary of term={} at lastIndex={}",
                appoint.term(),
                data.log().getLastIndex());
        member.markLogVerified();
        Primary primary = new Primary(context, data, listener, primaryMetrics, appoint);
        role = primary;
        primary.handleTick();
        listener.handleRoleChange();
    }

    public void handleMessage(Peer sender, ReplicationMessage message) {
        if (!member.hasJoined() || message.term() < member.getTerm()) {
            return;
        }
        if (message instanceof PrimaryAnnouncement announcement) {
            if (!member.isInGroup(announcement.clusterId(), announcement.route().groupId())
                    || !announcement.membership().isSameGroup(member.getStoredMembership())
                    || !announcement.membership().hasMember(member.getNodeId())) {
                return;
            }
            raiseTerm(announcement.term());
            announcedRecoveryTerm = announcement.recoveries().isEmpty()
                    ? 0
                    : announcement.recoveries().getLast().term();
            adoptMembership(announcement.membership());
            if (role == null && member.hasJoined()) {
                followPrimary(sender, announcement);
                return;
            }
        } else if (message instanceof FollowRequest request) {
            adoptMembership(request.membership());
        }
        if (role != null && message.term() == member.getTerm()) {
            role.handleMessage(sender, message);
        }
    }

    private void followPrimary(Peer sender, PrimaryAnnouncement announcement) {
        LOGGER.info("Following {} in term={}", announcement.route().primary().nodeId(), announcement.term());

        Follower follower = new Follower(context, data, listener, sender, announcement);
        follower.setReceiveDelayNanos(receiveDelayNanos);
        role = follower;
        member.saveMember(follower::startSession);
        listener.handleRoleChange();
        context.environment().scheduleTask(PRECONNECT_DELAY_NANOS, this::connectToMembers);
    }

    /** Keeps the connection setup out of the write gap of this member's next appointment. */
    private void connectToMembers() {
        for (Member other : requireNonNull(member.getMembership()).members()) {
            if (!other.nodeId().equals(member.getNodeId())) {
                context.environment().getPeer(other.nodeId(), other.address()).sendMessage(new RouteRequest());
            }
        }
    }

    private void raiseTerm(long term) {
        if (term <= member.getTerm()) {
            return;
        }
        member.raiseTerm(term);
        endRole();
    }

    /** Returns whether an adopted list makes the process join again. */
    private boolean endRoleUnlessJoined() {
        if (!member.hasJoined()) {
            endRole();
        }
        return !member.hasJoined();
    }

    private void endRole() {
        if (role != null) {
            contactNanos = getContactNanos();
            formerExcludedPosition = getExcludedPosition();
            role.endRole();
            role = null;
            data.state().discardUncommittedWrites();
            listener.handleRoleChange();
        }
    }
}
