package io.shardgate.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.metadata.GroupRecord.InitialExclusion;
import io.shardgate.coordinator.recovery.GroupRecovery;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.SequenceSkipRule;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.ForcedRecovery;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.topology.ClockSequences;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.SpaceLevel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to appoint the primary of one term. It makes at most one appointment, repeats lost messages, and fences
 * again when the member list changes, so that the appointee has stored the list under which it was chosen.
 */
final class FenceAttempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(FenceAttempt.class);
    private static final long RESEND_INTERVAL_MILLIS = 80;
    private static final long APPOINTMENT_TIMEOUT_MILLIS = 3_000;

    /**
     * What decides between eligible members; an empty node ID names none. Safety does not depend on it.
     *
     * @param waitMillis how long to wait for the remaining replies while they could give a better appointee
     */
    record Preference(String preferredNodeId, String avoidedNodeId, long waitMillis) {}

    Fence fence;
    private final CoordinatorContext context;
    private final ClusterState state;
    private final Group group;
    private final GroupRecovery recovery;
    private final Preference preference;
    private final Runnable continuation;
    /** False if the primary has asked for this term in order to end an exclusion. */
    private final boolean keepsExclusion;

    private final Map<String, FenceReply> replies = new HashMap<>();
    private final Map<String, Long> sentAtMillisByNodeId = new HashMap<>();
    private long waitDeadlineMillis = Long.MAX_VALUE;
    /** The attempt sends nothing while the term, the list or the appointed term is not durable. */
    private boolean isAwaitingMetadata;

    private @Nullable Appoint appointment;
    private String appointeeId = "";
    private long appointedAtMillis;

    /** {@code continuation} runs whenever the attempt may be able to advance after a metadata write. */
    FenceAttempt(
            CoordinatorContext context,
            ClusterState state,
            Group group,
            GroupRecovery recovery,
            Preference preference,
            boolean keepsExclusion,
            Runnable continuation) {
        this.keepsExclusion = keepsExclusion;
        this.context = context;
        this.state = state;
        this.group = group;
        this.recovery = recovery;
        this.preference = preference;
        this.continuation = continuation;
        this.fence = new Fence(
                state.getClusterId(),
                group.id,
                group.getAllocatedTerm(),
                context.createRandomId(),
                group.getMembership());
    }

    /** Continues the attempt once the group's record is durable. */
    void awaitMetadata() {
        isAwaitingMetadata = true;
        context.writer.runWhenDurable(() -> {
            isAwaitingMetadata = false;
            continuation.run();
        });
    }

    void handleReply(FenceReply reply) {
        if (reply.attemptId() == fence.attemptId()
                && reply.term() == fence.term()
                && reply.listVersion() == fence.membership().version()) {
            replies.put(reply.nodeId(), reply);
        }
    }

    /** Returns whether the appointee has stopped, restarted or ignored its appointment, so a new term is needed. */
    boolean hasFailed() {
        if (appointment == null) {
            return false;
        }
        Node appointee = state.getNodes().get(appointeeId);
        return appointee == null
                || !appointee.isActive()
                || appointee.getHeartbeat().incarnation() != appointment.incarnation()
                || context.getMillis() - appointedAtMillis >= APPOINTMENT_TIMEOUT_MILLIS;
    }

    void advanceAttempt() {
        if (!isAwaitingMetadata && appointment == null) {
            if (fence.membership().equals(group.getMembership())) {
                appointIfDecided();
            } else {
                repeatFence();
            }
        }
        if (isAwaitingMetadata) {
            return;
        }
        for (Node node : group.listNodes(Node::isActive)) {
            if (appointment != null && node.getId().equals(appointeeId)) {
                sendUnlessRecent(node, appointment);
            } else if (appointment == null && findReply(node) == null) {
                sendUnlessRecent(node, fence);
            }
        }
    }

    private void repeatFence() {
        fence = new Fence(fence.clusterId(), group.id, fence.term(), fence.attemptId(), group.getMembership());
        replies.clear();
        sentAtMillisByNodeId.clear();
        awaitMetadata();
    }

    private void appointIfDecided() {
        List<Node> activeNodes = group.listNodes(Node::isActive);
        List<FenceReply> current = activeNodes.stream()
                .flatMap(node -> Stream.ofNullable(findReply(node)))
                .toList();
        Comparator<FenceReply> fitness = Comparator.comparing((FenceReply reply) -> !isAvoided(reply))
                .thenComparing(this::isIntactWithSpace)
                .thenComparing(FenceReply::isVerified)
                .thenComparing(AppointmentRule.LOG_ORDER);
        FenceReply best = AppointmentRule.listEligible(current, group).stream()
                .max(Comparator.comparing(this::isPreferred).thenComparing(fitness))
                .orElse(null);
        if (best == null) {
            return;
        } else if (group.isRecovering()) {
            advanceRecovery(current, fitness);
            return;
        }
        waitDeadlineMillis = Math.min(waitDeadlineMillis, context.getMillis() + preference.waitMillis());
        boolean couldImprove = isAvoided(best)
                || !best.isVerified()
                || !isIntactWithSpace(best)
                || (!preference.preferredNodeId().isEmpty()
                        && (!isPreferred(best) || SequenceSkipRule.isAwaitingLastPrimary(group, current)));
        if (couldImprove && current.size() < activeNodes.size() && context.getMillis() < waitDeadlineMillis) {
            return;
        }
        appointPrimary(best, chooseSyncFollower(best, current, fitness), null);
    }

    private void advanceRecovery(List<FenceReply> current, Comparator<FenceReply> fitness) {
        GroupRecovery.Decision decision = recovery.advanceRecovery(fence.term(), current);
        if (decision != null) {
            FenceReply appointee = requireNonNull(replies.get(decision.nodeId()));
            appointPrimary(appointee, chooseSyncFollower(appointee, current, fitness), decision.recovery());
        }
    }

    /** Prefers a member that has not replied yet to one that is failing or stopping. */
    private String chooseSyncFollower(FenceReply appointee, List<FenceReply> current, Comparator<FenceReply> fitness) {
        FenceReply best = current.stream()
                .filter(reply -> !reply.equals(appointee))
                .max(fitness)
                .orElseThrow();
        List<Node> alternatives =
                group.listNodes(node -> node.isVerified() && findReply(node) == null && !isAvoided(node.getId()));
        return isAvoided(best) && !alternatives.isEmpty()
                ? alternatives.getFirst().getId()
                : best.nodeId();
    }

    private void appointPrimary(FenceReply appointee, String syncFollowerId, @Nullable ForcedRecovery forced) {
        LogPosition logEnd =
                forced == null ? new LogPosition(appointee.lastTerm(), appointee.lastIndex()) : forced.keptEnd();
        state.appointments.recordAppointment(group, new Appointment(fence.term(), logEnd, forced != null));
        String excludedNodeId = forced == null ? chooseExcludedNodeId() : "";
        InitialExclusion exclusion = excludedNodeId.isEmpty()
                ? null
                : new InitialExclusion(fence.membership().findPosition(excludedNodeId), logEnd);
        appointment = new Appoint(
                appointee.incarnation(),
                fence.term(),
                fence.attemptId(),
                syncFollowerId,
                state.listInitialShardIds(group),
                forced,
                state.getPoolCatalog().withoutProposal(),
                excludedNodeId,
                context.writer.getFormatLevel(),
                computeRestartSequence(appointee),
                state.restore.listRestoredShards(group));
        appointeeId = appointee.nodeId();
        appointedAtMillis = context.getMillis();
        sentAtMillisByNodeId.remove(appointeeId);
        group.recordBlankFollowerExclusion();
        group.completeLogs.markComplete(group.getNode(appointeeId).getHeartbeat());
        group.updateRecord(stored -> stored.withAppointedTerm(fence.term(), appointee.incarnation(), exclusion));
        awaitMetadata();
        LOGGER.info(
                "groupId={} term={}: appointed {} at lastTerm={} lastIndex={}, syncFollower={}",
                group.id,
                fence.term(),
                appointeeId,
                appointee.lastTerm(),
                appointee.lastIndex(),
                syncFollowerId);
    }

    private long computeRestartSequence(FenceReply appointee) {
        return SequenceSkipRule.isSkipRequired(group, appointee, replies.values())
                ? ClockSequences.computeClockSequence(context.getWallClockMillis())
                : 0;
    }

    /** Returns a blank member, or else one that is excluded already and has not replied, or else an empty string. */
    private String chooseExcludedNodeId() {
        List<String> memberIds = group.listMemberIds();
        Stream<String> absentIds = replies.values().stream()
                .map(reply -> AppointmentRule.findExcludedPosition(reply, group))
                .filter(position -> position != Membership.NO_POSITION)
                .map(memberIds::get)
                .filter(nodeId -> keepsExclusion && !replies.containsKey(nodeId));
        return Stream.concat(memberIds.stream().filter(this::isBlank), absentIds)
                .findFirst()
                .orElse("");
    }

    private boolean isBlank(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node != null
                && !group.getMembership().hasDisk(nodeId, node.getHeartbeat().diskId());
    }

    private @Nullable FenceReply findReply(Node node) {
        FenceReply reply = replies.get(node.getId());
        return reply != null && fence.membership().hasIncarnation(reply.nodeId(), reply.incarnation()) ? reply : null;
    }

    private boolean isPreferred(FenceReply reply) {
        return reply.nodeId().equals(preference.preferredNodeId());
    }

    private boolean isAvoided(FenceReply reply) {
        return isAvoided(reply.nodeId());
    }

    private boolean isAvoided(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return nodeId.equals(preference.avoidedNodeId())
                || (node != null && node.getHeartbeat().isShuttingDown());
    }

    private boolean isIntactWithSpace(FenceReply reply) {
        Node node = state.getNodes().get(reply.nodeId());
        return node != null && !node.isDamaged() && CapacityCheck.getSpaceLevel(node) == SpaceLevel.NORMAL;
    }

    private void sendUnlessRecent(Node node, Message message) {
        long sentAtMillis = sentAtMillisByNodeId.getOrDefault(node.getId(), CoordinatorContext.NEVER);
        if (context.getMillis() - sentAtMillis >= RESEND_INTERVAL_MILLIS) {
            sentAtMillisByNodeId.put(node.getId(), context.getMillis());
            node.sendMessage(message);
        }
    }
}
