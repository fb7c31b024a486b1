package io.shardgate.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.membership.FailureDetector.Failure;
import io.shardgate.coordinator.membership.FenceAttempt.Preference;
import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.recovery.GroupRecovery;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.CommitHistory;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.ClusterStatus.TermChange;
import io.shardgate.core.message.ControlMessage.FenceRefusal;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.PrepareSwitchover;
import io.shardgate.core.message.ControlMessage.SwitchoverReady;
import io.shardgate.core.message.SurveyMessage.ObservedCommit;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.SpaceLevel;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one group supplied with a primary: allocates a term after a failure, a switchover or a membership change, and
 * sees that every allocated term is appointed or superseded. The members' heartbeats drive it; it has no timer.
 */
public final class GroupSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupSupervisor.class);
    private static final long PLANNED_WAIT_MILLIS = 100;
    private static final long FAILOVER_WAIT_MILLIS = 500;

    public static final long SWITCHOVER_TIMEOUT_MILLIS = 1_000;
    private static final long MIN_BACKOFF_MILLIS = 125;
    private static final long MAX_BACKOFF_MILLIS = 4_000;

    /** The time after an election in which every reachable router subscribes. */
    public static final long ROUTER_DISCOVERY_MILLIS = 5_500;

    /** @param requestId the administrative request, or 0 for an automatic switchover */
    private record Switchover(long requestId, long term, String nodeId, long deadlineMillis, String reason) {}

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Group group;
    private final GroupRecovery recovery;
    private final FailureDetector detector;
    private final MemberListManager memberList;
    private final GroupRebuilder rebuilder;
    private final CommitHistory commits = new CommitHistory();
    private @Nullable FenceAttempt attempt;
    private @Nullable Switchover switchover;
    private long routerTerm;
    private long allocatedAtMillis = CoordinatorContext.NEVER;
    /** The minimum interval between terms. It doubles with each term in which no primary has served. */
    private long backoffMillis;

    GroupSupervisor(CoordinatorContext context, ClusterState state, Group group, GroupRecovery recovery) {
        this.recovery = recovery;
        this.context = context;
        this.state = state;
        this.group = group;
        this.detector = new FailureDetector(context, group);
        this.memberList = new MemberListManager(context, state, group);
        this.rebuilder = new GroupRebuilder(state, group);
    }

    boolean isSupervising(Group other) {
        return group.equals(other);
    }

    /** Adopts the term and the member list of one of the group's data directories where they are ahead of the metadata. */
    void learnFromDisk(Heartbeat heartbeat) {
        Membership reported = requireNonNull(heartbeat.membership());
        if (group.isRebuilding()) {
            rebuilder.learnList(reported, heartbeat.minListVersion());
        } else {
            memberList.mergeList(reported, heartbeat.minListVersion());
        }
        learnTerm(heartbeat.nodeId(), heartbeat.term());
    }

    private void learnTerm(String nodeId, long term) {
        if (term > group.getAllocatedTerm() && group.getMembership().hasMember(nodeId)) {
            group.updateRecord(stored -> stored.withAllocatedTerm(term).withAppointedTerm(0, 0, null));
            attempt = null;
        }
    }

    public void learnFromRouter(GroupRoute route) {
        if (route.groupIdentity() == group.getMembership().groupIdentity()) {
            routerTerm = Math.max(routerTerm, route.term());
        }
    }

    /** A router's later term shows that the last stored appointment is not the group's, unless a restore has restarted the group. */
    private void adoptRouterTerm() {
        if (routerTerm > group.getAllocatedTerm() && group.completeLogs.countActiveMembers() > 0) {
            group.updateRecord(stored -> stored.withAllocatedTerm(routerTerm).withAppointedTerm(0, 0, null));
            attempt = null;
        }
    }

    /** Sends the member list to a process that it does not name. The process then exits. */
    void dismissProcess(Peer process) {
        memberList.sendList(process::sendMessage);
    }

    public void handleHeartbeat(Node node) {
        GroupRoute route = node.getHeartbeat().route();
        if (route != null && route.groupId() == group.id && (!group.isRebuilding() || rebuilder.ownsGroupId())) {
            state.learnGroupRoute(group, route);
        }
        if (group.isRebuilding()) {
            rebuilder.handleHeartbeat(node);
            return;
        }
        state.appointments.learnAppointment(group);
        Member previous = group.getMembership().getMember(node.getId());
        memberList.handleHeartbeat(node);
        group.completeLogs.handleHeartbeat(previous, node.getHeartbeat());
        if (node.equals(group.findServingPrimary())) {
            commits.recordCommit(node.getHeartbeat().commitIndex(), context.getMillis());
            group.recordBlankFollowerExclusion();
            group.raiseCommitFloor(
                    new LogPosition(
                            node.getHeartbeat().term(), node.getHeartbeat().commitIndex()),
                    context.getMillis());
        } else {
            group.learnCommitOfFollower(node, context.getMillis());
        }
        node.lag.recordHeartbeat(node.getHeartbeat(), commits, context.getMillis());
        if (group.isServing()) {
            backoffMillis = 0;
            boolean hasPhaseEnded = switch (group.getPhase()) {
                case GroupPhase.Creating _ -> group.isHealthy();
                case GroupPhase.Recovering _ -> true;
                case GroupPhase.Established _, GroupPhase.Rebuilding _ -> false;
            };
            if (hasPhaseEnded) {
                group.enterPhase(new GroupPhase.Established());
            }
        }
        evaluateGroup();
    }

    public void handleObservedCommit(ObservedCommit commit) {
        GroupRoute route = group.getRoute();
        if (route != null
                && route.groupIdentity() == commit.groupIdentity()
                && route.term() == commit.position().term()) {
            group.raiseCommitFloor(commit.position(), context.getMillis());
        }
    }

    public void handleFenceReply(FenceReply reply) {
        if (attempt != null) {
            attempt.handleReply(reply);
            evaluateGroup();
        }
    }

    public void handleFenceRefusal(FenceRefusal refusal) {
        if (attempt != null && attempt.fence.attemptId() == refusal.attemptId()) {
            attempt = null;
            learnTerm(refusal.nodeId(), refusal.term());
            evaluateGroup();
        }
    }

    public void handleSwitchoverReady(SwitchoverReady ready) {
        Switchover current = switchover;
        if (current != null
                && isSwitching()
                && ready.term() == current.term()
                && ready.nodeId().equals(current.nodeId())
                && AppointmentRule.canAppoint(group)) {
            if (current.requestId() != 0) {
                state.primaryPins.pinPrimary(group, current.nodeId());
            }
            context.metrics.switchovers.accept(1);
            allocateTerm(
                    "switchover to " + current.nodeId() + ", because " + current.reason(),
                    new Preference(current.nodeId(), group.getPrimaryId(), PLANNED_WAIT_MILLIS));
        }
    }

    /**
     * Changes the membership together with the term, so that the new member follows no primary that was appointed
     * under the former membership.
     */
    public void replaceMember(String oldNodeId, Member newMember) {
        LOGGER.info("groupId={}: replacing {} with {}", group.id, oldNodeId, newMember);
        Member previous = group.getMembership().getMember(oldNodeId);
        memberList.replaceNode(oldNodeId, newMember);
        group.completeLogs.handleReplacement(previous, group.getMembership().getMember(newMember.nodeId()));
        group.listNodes(node -> node.getId().equals(newMember.nodeId()))
                .forEach(node -> group.confirmation.recordBlankDisk(node.getHeartbeat()));
        if (group.getAllocatedTerm() > 0) {
            allocateTerm("membership change", createPlannedPreference());
        }
    }

    /** Supersedes the current term, so that the recovery ends only when a primary that was told of it serves. */
    public void startRecovery() {
        if (group.isRebuilding()) {
            rebuilder.finishRebuild("forced recovery");
        }
        group.enterPhase(new GroupPhase.Recovering(group.isCreated()));
        allocateTerm("forced recovery", createPlannedPreference());
    }

    /** Accepts an operator's assertion that no disk was restored, if the group needs it and can resume with it. */
    public void resumeGroup() {
        group.confirmation.acceptAssertion();
        if (!group.isServing() && !AppointmentRule.canAppoint(group) && AppointmentRule.canResume(group)) {
            LOGGER.warn("groupId={}: an operator asserts that no disk was restored", group.id);
            group.listNodes(Node::isActive).forEach(node -> group.completeLogs.markComplete(node.getHeartbeat()));
            evaluateGroup();
        }
    }

    /** Supersedes {@code term} without a change of the primary, unless it has ended or no successor could be appointed now. */
    public void endTerm(long term, String reason) {
        if (term == group.getAllocatedTerm() && canAllocateTerm()) {
            allocateTerm(reason, createPlannedPreference());
        }
    }

    public void startSwitchover(long requestId, String nodeId) {
        startSwitchover(requestId, nodeId, "an operator requested it");
    }

    /** {@code reason} follows the word "because" in the log and in the status. */
    public void startAutomaticSwitchover(String nodeId, String reason) {
        if (group.isServing()) {
            startSwitchover(0, nodeId, reason);
        } else if (canAllocateTerm()) {
            forceSwitchover(nodeId, reason);
        }
    }

    /** Returns whether the primary sends no heartbeats, although both followers are verified and report no failure. */
    public boolean isPrimaryHeardOnlyByFollowers() {
        return detector.isPrimaryHeardOnlyByFollowers();
    }

    /**
     * Allocates a term without first asking the primary to finish its writes, which a slow one may not do in time. Returns false
     * unless both followers could serve without it. {@code reason} is as in {@link #startAutomaticSwitchover}.
     */
    public boolean replaceSlowPrimary(String reason) {
        List<String> successorIds = listSuccessorIds().stream()
                .filter(nodeId -> !isDamaged(nodeId) && getSpaceLevel(nodeId) == SpaceLevel.NORMAL)
                .toList();
        if (successorIds.size() < 2
                || !group.listNodes(node -> node.lag.isLagHigh()).isEmpty()
                || isSwitching()
                || !canAllocateTerm()) {
            return false;
        }
        forceSwitchover(successorIds.getFirst(), reason);
        return true;
    }

    private void forceSwitchover(String nodeId, String reason) {
        context.metrics.switchovers.accept(1);
        allocateTerm(
                "switchover, because " + reason, new Preference(nodeId, group.getPrimaryId(), PLANNED_WAIT_MILLIS));
    }

    private void startSwitchover(long requestId, String nodeId, String reason) {
        long deadlineMillis = context.getMillis() + SWITCHOVER_TIMEOUT_MILLIS;
        switchover = new Switchover(requestId, group.getAllocatedTerm(), nodeId, deadlineMillis, reason);
        group.sendToPrimary(new PrepareSwitchover(group.getAllocatedTerm(), nodeId));
    }

    public boolean isSwitching() {
        return switchover != null
                && switchover.term() == group.getAllocatedTerm()
                && context.getMillis() < switchover.deadlineMillis();
    }

    /** Returns the followers that could take over: an intact one first, then a fit one, and then the semi-synchronous one. */
    public List<String> listSuccessorIds() {
        GroupRoute route = group.getRoute();
        if (route == null) {
            return List.of();
        }
        List<String> fitIds =
                group
                        .listNodes(node ->
                                node.isVerified() && !node.getHeartbeat().isShuttingDown())
                        .stream()
                        .map(Node::getId)
                        .toList();
        return Stream.of(route.syncFollower().nodeId(), route.asyncFollower().nodeId())
                .filter(fitIds::contains)
                .sorted(Comparator.comparing(this::isDamaged)
                        .thenComparing(nodeId ->
                                requireNonNull(state.getNodes().get(nodeId)).isLagging())
                        .thenComparing(this::getSpaceLevel)
                        .thenComparing(state.unfitNodes::isUnfit))
                .toList();
    }

    private SpaceLevel getSpaceLevel(String nodeId) {
        return CapacityCheck.getSpaceLevel(requireNonNull(state.getNodes().get(nodeId)));
    }

    private boolean isDamaged(String nodeId) {
        return !group.listNodes(node -> node.getId().equals(nodeId) && node.isDamaged())
                .isEmpty();
    }

    public void evaluateGroup() {
        adoptRouterTerm();
        boolean isAppointed = group.getRoute() != null && group.getRoute().term() == group.getAllocatedTerm();
        if (attempt != null && (isAppointed || attempt.hasFailed())) {
            attempt = null;
        }
        if (attempt != null) {
            attempt.advanceAttempt();
        } else if (isAppointed) {
            supervisePrimary();
        } else if (canAllocateTerm()) {
            allocateTerm("term=" + group.getAllocatedTerm() + " has no primary", createPlannedPreference());
        }
    }

    private void supervisePrimary() {
        Failure failure = detector.detectFailure();
        Node primary = group.findServingPrimary();
        if (failure != null) {
            if (canAllocateTerm()) {
                context.metrics.failovers.accept(1);
                String primaryId = group.getPrimaryId();

                allocateTerm(
                        primaryId + " " + failure.description, new Preference("", primaryId, FAILOVER_WAIT_MILLIS));
            }
        } else if (needsNewTerm() && canAllocateTerm()) {
            allocateTerm("the primary needs its excluded follower", createPlannedPreference());
        } else if (primary != null) {
            if (!hasCurrentMemberIds(primary) && canAllocateTerm()) {
                allocateTerm("the primary has an outdated membership", createPlannedPreference());

            } else if (primary.getHeartbeat().isShuttingDown() && !isSwitching()) {
                listSuccessorIds().stream()
                        .findFirst()
                        .ifPresent(nodeId -> startAutomaticSwitchover(nodeId, primary.getId() + " is shutting down"));
            } else if ((primary.isDamaged() || CapacityCheck.haveFollowersMoreSpace(group, primary))
                    && !isSwitching()) {
                listSuccessorIds().stream()
                        .filter(nodeId -> !isDamaged(nodeId) || hasLogForLaggingMember(nodeId, primary))
                        .filter(nodeId -> hasCaughtUp(nodeId, primary))
                        // A full primary takes no write, so even an unfit successor serves better.
                        .filter(nodeId -> !state.unfitNodes.isUnfit(nodeId)
                                || CapacityCheck.getSpaceLevel(primary) == SpaceLevel.FULL)
                        .findFirst()
                        .ifPresent(nodeId -> startAutomaticSwitchover(
                                nodeId,
                                primary.getId()
                                        + (primary.isDamaged() ? " has a damaged shard" : " is short of disk space")));
            }
        }
    }

    /**
     * Returns whether the log of the damaged follower {@code nodeId} continues that of a member which the damaged primary's
     * does not. That member may have the only intact store, and can supply it only after it has caught up.
     */
    private boolean hasLogForLaggingMember(String nodeId, Node primary) {
        long firstIndex =
                requireNonNull(state.getNodes().get(nodeId)).getStoreHealth().firstLogIndex();
        long primaryFirstIndex = primary.getStoreHealth().firstLogIndex();
        return firstIndex < primaryFirstIndex
                && !group.listNodes(node -> node.isActive()
                                && !node.getHeartbeat().isBlank()
                                && node.getHeartbeat().commitIndex() + 1 < primaryFirstIndex
                                && node.getHeartbeat().lastIndex() + 1 >= firstIndex)
                        .isEmpty();
    }

    /** Each attempt to switch over holds the writes of all shards, so none is made to a follower that is far behind. */
    private boolean hasCaughtUp(String nodeId, Node primary) {
        return !group.listNodes(node -> node.getId().equals(nodeId)
                        && node.getHeartbeat().commitIndex()
                                >= primary.getHeartbeat().commitIndex())
                .isEmpty();
    }

    /** A primary that began its term with an exclusion can ask before it serves. */
    private boolean needsNewTerm() {
        return !group.listNodes(node -> node.isActive()
                        && node.isPrimaryOf(group.getAllocatedTerm())
                        && node.getHeartbeat().needsNewTerm())
                .isEmpty();
    }

    private boolean hasCurrentMemberIds(Node node) {
        Membership membership = node.getHeartbeat().membership();
        return membership != null && membership.hasSameNodeIds(group.getMembership());
    }

    /** No term is allocated that could not be appointed: that would end a working term, or count up without end. */
    private boolean canAllocateTerm() {
        if (state.restore.isRunning()) {
            return false;
        }
        return context.getMillis() - allocatedAtMillis >= backoffMillis
                && !isAwaitingRouters()
                && AppointmentRule.canAppoint(group);
    }

    /** One complete log beside a restarted member suffices only if the metadata is current, which a router could disprove. */
    private boolean isAwaitingRouters() {
        return context.getMillis() < ROUTER_DISCOVERY_MILLIS
                && group.getShardReports() == null
                && !group.isRecovering()
                && group.listNodes(node ->
                                        node.isActive() && !node.getHeartbeat().isBlank())
                                .size()
                        < 3
                && group.completeLogs.countActiveMembers() == 1;
    }

    private Preference createPlannedPreference() {

        String nodeId = group.getRoute() == null ? group.listMemberIds().getFirst() : group.getPrimaryId();
        boolean isStopping = !group.listNodes(node ->
                        node.getId().equals(nodeId) && node.getHeartbeat().isShuttingDown())
                .isEmpty();
        return new Preference(isStopping ? "" : nodeId, "", PLANNED_WAIT_MILLIS);
    }

    private void allocateTerm(String reason, Preference preference) {
        boolean keepsExclusion = !needsNewTerm();
        long nextTerm = state.appointments.reserveNextTerm(group);
        group.updateRecord(stored -> stored.withAllocatedTerm(nextTerm));
        LOGGER.info("groupId={}: allocated term={}: {}", group.id, group.getAllocatedTerm(), reason);
        state.termChanges.recordChange(
                new TermChange(group.id, group.getAllocatedTerm(), context.getWallClockMillis(), reason));
        context.metrics.allocatedTerms.accept(1);
        allocatedAtMillis = context.getMillis();
        backoffMillis = Math.clamp(2 * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        detector.resetDetection();
        attempt = new FenceAttempt(context, state, group, recovery, preference, keepsExclusion, this::evaluateGroup);
        attempt.awaitMetadata();
    }
}
