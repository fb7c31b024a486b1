package io.shardgate.router.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.message.DataMessage.RouteRequest;
import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.message.SurveyMessage.PrimaryAlert;
import io.shardgate.core.message.SurveyMessage.SlowMemberNotice;
import io.shardgate.core.message.SurveyMessage.SurveyReply;
import io.shardgate.core.message.SurveyMessage.SurveyRequest;
import io.shardgate.core.message.SurveyMessage.SuspectedPrimary;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.router.routing.Distance;
import io.shardgate.router.routing.Group;
import io.shardgate.router.routing.MapSubscription;
import io.shardgate.router.routing.Node;
import io.shardgate.router.routing.Role;
import io.shardgate.router.routing.RoutingTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells the coordinator which primaries answer slowly or not at all, and takes part in its surveys. It has no timer while all are prompt. */
public final class ReachabilityReporter {
    private static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(250);
    private static final long ALERT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    private static final long SLOW_WRITE_NANOS = MILLISECONDS.toNanos(40);
    private static final int MIN_SLOW_WRITE_COUNT = 4;
    private static final int BUSY_PERCENT = 80;

    /** A route reply counts only from the {@code pingedNodes}, which have answered the ping that precedes the route request. */
    private record Probe(
            Peer coordinator,
            long startNanos,
            Map<Node, String> unansweredNodeIds,
            Set<Node> pingedNodes,
            List<MemberLatency> latencies) {
        void recordAnswer(Node node, long nowNanos) {
            String nodeId = unansweredNodeIds.remove(node);
            if (nodeId != null) {
                latencies.add(new MemberLatency(nodeId, NANOSECONDS.toMicros(nowNanos - startNanos)));
            }
        }
    }

    private final Environment environment;
    private final RoutingTable routes;
    private final MapSubscription subscription;
    private final StallDetector stallDetector;
    private final CoalescedTask alertTask;
    private final Map<Integer, SuspectedPrimary> suspectsByGroupId = new TreeMap<>();
    private final Map<Long, Probe> probesBySurveyId = new TreeMap<>();
    private long nextAlertNanos;

    public ReachabilityReporter(
            Environment environment, RoutingTable routes, MapSubscription subscription, StallDetector stallDetector) {
        this.environment = environment;
        this.routes = routes;
        this.subscription = subscription;
        this.stallDetector = stallDetector;
        this.alertTask = new CoalescedTask(environment, this::sendAlert);
        this.nextAlertNanos = environment.getNanoTime();
    }

    /** Records that a write has waited since {@code startNanos}. The silence of a primary may span several such writes. */
    void recordWaitingWrite(Group group, long startNanos, long nowNanos) {
        Node primary = group.getNode(Role.PRIMARY);
        if (primary.lastMessageNanos - primary.silenceStartNanos >= 0) {
            primary.silenceStartNanos = primary.lastMessageNanos + Math.max(1, startNanos - primary.lastMessageNanos);
        }
        long silenceNanos = nowNanos - primary.silenceStartNanos;
        if (silenceNanos >= MIN_SILENCE_NANOS) {
            suspectPrimary(group, silenceNanos, nowNanos);
        }
    }

    /** Suspects a primary that keeps answering slowly although it is neither busy nor in another region. */
    void recordAnsweredWrite(Node primary, long latencyNanos, long nowNanos) {
        if (latencyNanos < SLOW_WRITE_NANOS
                || primary.utilizationPercent >= BUSY_PERCENT
                || primary.distance == Distance.OTHER_REGION) {
            primary.slowWriteCount = 0;
        } else if (++primary.slowWriteCount == MIN_SLOW_WRITE_COUNT) {
            primary.slowWriteCount = 0;
            suspectPrimary(primary.group, 0, nowNanos);
        }
    }

    private void suspectPrimary(Group group, long silenceNanos, long nowNanos) {
        int groupId = group.route.groupId();
        suspectsByGroupId.put(
                groupId, new SuspectedPrimary(groupId, group.route.term(), NANOSECONDS.toMillis(silenceNanos)));
        alertTask.scheduleRun(Math.max(0, nextAlertNanos - nowNanos));
    }

    boolean hasCoordinator() {
        return subscription.isSubscribed();
    }

    public void handleSlowMember(SlowMemberNotice notice) {
        Group group = routes.findGroup(notice.groupId());
        if (group == null) {
            return;
        }
        for (Role role : Role.values()) {
            boolean isSlow =
                    group.route.listMembers().get(role.ordinal()).nodeId().equals(notice.nodeId());
            group.getNode(role)
                    .readEjection
                    .ejectUntil(
                            environment.getNanoTime() + (isSlow ? MILLISECONDS.toNanos(notice.durationMillis()) : 0));
        }
    }

    public void handleSurveyRequest(Peer coordinator, SurveyRequest request) {
        Group group = routes.findGroup(request.groupId());
        if (group == null || probesBySurveyId.containsKey(request.surveyId())) {
            return;
        }
        Probe probe = new Probe(
                coordinator, environment.getNanoTime(), new LinkedHashMap<>(), new HashSet<>(), new ArrayList<>());
        probesBySurveyId.put(request.surveyId(), probe);
        for (Role role : Role.values()) {
            Node node = group.getNode(role);
            probe.unansweredNodeIds()
                    .put(node, group.route.listMembers().get(role.ordinal()).nodeId());
            node.peer.sendMessage(new Ping(request.surveyId()));
            node.peer.sendMessage(new RouteRequest());
        }
        environment.scheduleTask(MILLISECONDS.toNanos(request.timeoutMillis()), () -> finishProbe(request.surveyId()));
    }

    public void handlePingReply(Node node, PingReply reply) {
        Probe probe = probesBySurveyId.get(reply.pingId());
        if (probe != null) {
            probe.pingedNodes().add(node);
        }
    }

    public void handleRouteReply(Node node, long nowNanos) {
        for (long surveyId : List.copyOf(probesBySurveyId.keySet())) {
            Probe probe = requireNonNull(probesBySurveyId.get(surveyId));
            if (probe.pingedNodes().contains(node)) {
                probe.recordAnswer(node, nowNanos);
            }
            if (probe.unansweredNodeIds().isEmpty()) {
                finishProbe(surveyId);
            }
        }
    }

    private void finishProbe(long surveyId) {
        Probe probe = probesBySurveyId.remove(surveyId);
        long nowNanos = environment.getNanoTime();
        // After a stall of the router, the answers may still be in its sockets.
        if (probe == null || stallDetector.hasStalledSince(probe.startNanos(), nowNanos)) {
            return;
        }
        for (Node node : List.copyOf(probe.unansweredNodeIds().keySet())) {
            // A member that is answering earlier requests is reachable, although slow.
            if (node.lastMessageNanos - probe.startNanos() > 0) {
                probe.recordAnswer(node, nowNanos);
            }
        }
        probe.coordinator().sendMessage(new SurveyReply(surveyId, List.copyOf(probe.latencies())));
    }

    private void sendAlert() {
        nextAlertNanos = environment.getNanoTime() + ALERT_INTERVAL_NANOS;
        subscription.sendToCoordinator(new PrimaryAlert(List.copyOf(suspectsByGroupId.values())));
        subscription.confirmSubscription();
        suspectsByGroupId.clear();
    }
}
