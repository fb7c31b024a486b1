package io.shardgate.coordinator;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.CommitProbe;
import io.shardgate.core.message.ControlMessage.FaultReply;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceRefusal;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.InjectLag;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.ListFence;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ControlMessage.PrepareSwitchover;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.ControlMessage.SwitchoverReady;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Location;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.ProcessDescription;
import io.shardgate.core.topology.ShardRoute;
import java.util.Comparator;
import java.util.List;

/** A storage process without a log: it follows the control protocol, and tests set its state. */
final class FakeNode extends RecordingPeer {
    final String id;
    final String address;
    final long incarnation;
    /** Set by a test. A stopped process, or one cut off from the coordinator, exchanges no messages with it. */
    boolean isStopped;

    boolean isCutOff;
    boolean ignoresFences;
    boolean ignoresAppointments;
    boolean canCatchUp = true;
    /** False for a node of a removed group, whose number another group may have. */
    boolean holdsShards = true;

    boolean isShuttingDown;
    Location location = Location.UNKNOWN;
    long commitStallMillis;
    long shardBaseIndex;
    NodeCapacity capacity;
    ProcessDescription process;
    long lastTerm;
    long lastIndex;
    int excludedPosition = Membership.NO_POSITION;

    long diskId;
    long clusterId;
    int groupId = -1;
    long term;
    Membership membership;
    boolean hasJoined;
    boolean isVerified;
    boolean isBlank = true;
    boolean isPrimaryDisconnected;
    private final FakeCluster cluster;
    private long attemptId;
    private long joinListVersion;
    private long minListVersion;
    private GroupRoute route;
    private long contactMillis;
    private boolean isServing;

    FakeNode(FakeCluster cluster, String id, String address) {
        this.cluster = cluster;
        this.id = id;
        this.address = address;
        this.incarnation = cluster.environment.getRandom().nextLong();
        this.diskId = cluster.environment.getRandom().nextLong();
    }

    void copyDiskFrom(FakeNode other) {
        diskId = other.diskId;
        clusterId = other.clusterId;
        groupId = other.groupId;
        term = other.term;
        attemptId = other.attemptId;
        membership = other.membership;
        isBlank = other.isBlank;
        lastTerm = other.lastTerm;
        lastIndex = other.lastIndex;
    }

    boolean isPrimary() {
        return route != null && route.primary().nodeId().equals(id);
    }

    void replicateLog() {
        if (isStopped || !isPrimary()) {
            return;
        }
        for (Member member : route.listMembers()) {
            FakeNode follower = cluster.getNode(member.nodeId());
            if (!follower.id.equals(id)
                    && !follower.isStopped
                    && follower.hasJoined
                    && follower.term <= term
                    && membership.hasIncarnation(follower.id, follower.incarnation)) {
                follower.followPrimary(this);
                isServing |= follower.isVerified && !follower.isBlank;
            }
        }
    }

    void sendHeartbeat() {
        long silenceMillis = route == null || isPrimary() ? 0 : cluster.getMillis() - contactMillis;
        sendToCoordinator(new Heartbeat(
                id,
                address,
                incarnation,
                clusterId,
                groupId,
                term,
                membership,
                hasJoined,
                isVerified,
                isBlank,
                route,
                isServing,
                lastIndex,
                commitStallMillis == 0 && lastTerm > 0 ? lastIndex : 0,
                0,
                silenceMillis,
                isPrimaryDisconnected,
                commitStallMillis,
                isShuttingDown,
                isServing ? listReports() : null,
                diskId,
                joinListVersion,
                minListVersion,
                lastTerm,
                excludedPosition,
                false,
                listStoredShardIds(),
                null,
                FormatLevels.MIN_SUPPORTED,
                FormatLevels.MAX_SUPPORTED,
                location,
                capacity,
                lastIndex,
                lastIndex,
                false,
                PoolCatalog.EMPTY,
                isVerified,
                true,
                0,
                null,
                shardBaseIndex,
                FormatLevels.MAX_SUPPORTED,
                0,
                0,
                List.of(),
                process));
    }

    @Override
    public void sendMessage(Message message) {
        if (!isStopped && !isCutOff) {
            super.sendMessage(message);
            cluster.environment.deferTask(() -> handleMessage(message));
        }
    }

    private List<ShardReport> listReports() {
        return holdsShards ? cluster.listReports(groupId) : List.of();
    }

    private List<Integer> listStoredShardIds() {
        return listReports().stream()
                .filter(ShardReport::isServed)
                .map(report -> report.route().shardId())
                .toList();
    }

    private void handleMessage(Message message) {
        switch (message) {
            case JoinGrant grant
            when !hasJoined -> {
                hasJoined = true;
                clusterId = grant.clusterId();
                groupId = grant.groupId();
                raiseTerm(grant.allocatedTerm());
                updateMembership(grant.membership());
                sendHeartbeat();
            }
            case JoinOffer offer -> {
                joinListVersion = offer.listVersion();
                sendHeartbeat();
            }
            case ListFence fence -> minListVersion = fence.minListVersion();
            case MembershipUpdate update -> updateMembership(update.membership());
            case Fence fence when !ignoresFences -> handleFence(fence);
            case Appoint appoint
            when !ignoresAppointments && route == null && appoint.term() == term -> becomePrimary(appoint);
            case PrepareSwitchover prepare -> sendToCoordinator(new SwitchoverReady(groupId, term, prepare.nodeId()));
            case HoldingsRequest request -> sendHoldings(request);
            case CommitProbe probe -> lastIndex = Math.max(lastIndex, probe.index());
            case InjectLag lag -> sendToCoordinator(new FaultReply(lag.callId(), true));
            default -> {}
        }
    }

    private void sendHoldings(HoldingsRequest request) {
        LogPosition logEnd = new LogPosition(lastTerm, lastIndex);
        List<StoreView> stores = cluster.listReports(groupId).stream()
                .filter(report -> report.isServed() && lastIndex > 0)
                .map(report ->
                        new StoreView(report.route().shardId(), 0, report.sequence(), report.sequence(), true, 0))
                .toList();
        sendToCoordinator(new Holdings(
                request.surveyId(),
                id,
                incarnation,
                term,
                isServing,
                1,
                logEnd,
                logEnd,
                true,
                List.of(),
                stores,
                List.of(),
                lastIndex));
    }

    private void handleFence(Fence fence) {
        boolean isTermUsed = fence.term() == term && attemptId != 0 && attemptId != fence.attemptId();
        if (fence.term() < term || isTermUsed || fence.membership().version() < membership.version()) {
            sendToCoordinator(new FenceRefusal(id, fence.attemptId(), term, membership));
            return;
        }
        raiseTerm(fence.term());
        attemptId = fence.attemptId();
        updateMembership(fence.membership());
        sendToCoordinator(new FenceReply(
                id,
                incarnation,
                term,
                attemptId,
                lastTerm,
                lastIndex,
                isVerified,
                isBlank,
                fence.membership().version(),
                excludedPosition));
    }

    private void becomePrimary(Appoint appoint) {
        List<Member> ordered = membership.members().stream()
                .sorted(Comparator.comparing((Member member) -> !member.nodeId().equals(id))
                        .thenComparing(member -> !member.nodeId().equals(appoint.syncFollowerId())))
                .toList();
        route = new GroupRoute(
                groupId, term, 0, ordered.get(0), ordered.get(1), ordered.get(2), membership.groupIdentity());
        if (lastIndex == 0) {
            appoint.initialShardIds().forEach(shardId -> cluster.setOwner(new ShardRoute(shardId, 1, groupId), 0));
        }
        isVerified = true;
        excludedPosition = Membership.NO_POSITION;
        lastTerm = term;
        lastIndex++;
        replicateLog();
        sendHeartbeat();
    }

    private void followPrimary(FakeNode primary) {
        raiseTerm(primary.term);
        updateMembership(primary.membership);
        route = primary.route;
        contactMillis = cluster.getMillis();
        isPrimaryDisconnected = false;
        if (canCatchUp) {
            lastTerm = primary.lastTerm;
            lastIndex = primary.lastIndex;
            isVerified = true;
            excludedPosition = primary.excludedPosition;
        }
    }

    private void updateMembership(Membership other) {
        if (membership == null || other.version() > membership.version()) {
            membership = other;
            isBlank = !other.hasDisk(id, diskId);
            isStopped |= !other.hasIncarnation(id, incarnation);
        }
    }

    private void raiseTerm(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            attemptId = 0;
            route = null;
            isServing = false;
            isPrimaryDisconnected = false;
            commitStallMillis = 0;
        }
    }

    private void sendToCoordinator(Message message) {
        if (!isStopped && !isCutOff) {
            cluster.coordinator.handleMessage(this, message);
        }
    }
}
