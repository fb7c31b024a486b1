package io.shardgate.coordinator.health;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.membership.GroupSupervisor;
import io.shardgate.coordinator.membership.GroupSupervisors;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.SurveyMessage.PrimaryAlert;
import io.shardgate.core.message.SurveyMessage.SurveyReply;
import io.shardgate.core.message.SurveyMessage.SurveyRequest;
import io.shardgate.core.message.SurveyMessage.SuspectedPrimary;
import io.shardgate.core.runtime.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Changes a primary that works for its followers and for the coordinator, but that routers reach slowly or not at all. A router's alert
 * only starts a {@link RouterSurvey}, whose result decides. See journal/unreachable-primary.md.
 */
public final class ReachabilityMonitor {
    private static final long ALERT_VALIDITY_MILLIS = 1_500;
    private static final long SURVEY_TIMEOUT_MILLIS = RouterSurvey.PROBE_TIMEOUT_MILLIS + 250;
    private static final long SURVEY_INTERVAL_MILLIS = 750;
    private static final int MAX_SURVEY_COUNT = 64;

    /** Applies to alerts of too few routers, so that one which reaches no group cannot delay the other surveys. */
    private static final int MAX_SPECULATIVE_SURVEY_COUNT = 8;

    /** Before this time after an election, the only subscribed router may be one of many. */
    private static final long ROUTER_DISCOVERY_MILLIS = 5_000;

    /** After a partition, single connections stay silent until TCP retransmits or times out. */
    private static final long RECONNECTION_MILLIS = 3_000;

    private static final long HEARTBEAT_MARGIN_MILLIS = 75;
    private static final long MIN_BACKOFF_MILLIS = 1_000;
    private static final long MAX_BACKOFF_MILLIS = 120_000;
    private static final long RECHECK_INTERVAL_MILLIS = 10_000;
    private static final long UNFIT_MILLIS = 3 * RECHECK_INTERVAL_MILLIS;

    private record Alert(Peer router, long receivedAtMillis) {}

    private static final class GroupHistory {
        private final Map<String, Alert> alertsByRouterId = new TreeMap<>();
        private final Set<String> recheckedNodeIds = new HashSet<>();
        private long term;
        private long nextSurveyMillis;
        private long probedPrimaryHeartbeatMillis;
        private long minorityVerdictMillis = CoordinatorContext.NEVER;
        private long switchedAtMillis = CoordinatorContext.NEVER;
        private long backoffMillis;
    }

    private record RunningSurvey(int groupId, RouterSurvey survey, Consumer<RouterSurvey> callback) {}

    private final CoordinatorContext context;
    private final ClusterState state;
    private final GroupSupervisors supervisors;
    private final SlowPrimaryMonitor slowPrimaries;
    private final Map<Peer, String> routerIdsByPeer = new LinkedHashMap<>();
    private final Map<Integer, GroupHistory> historiesByGroupId = new HashMap<>();
    private final Map<Long, RunningSurvey> surveysById = new HashMap<>();

    public ReachabilityMonitor(
            CoordinatorContext context,
            ClusterState state,
            GroupSupervisors supervisors,
            SlowPrimaryMonitor slowPrimaries) {
        this.context = context;
        this.state = state;
        this.supervisors = supervisors;
        this.slowPrimaries = slowPrimaries;
    }

    public void addRouter(Peer router, String routerId) {
        routerIdsByPeer.put(router, routerId);
    }

    public void handleDisconnect(Peer peer) {
        routerIdsByPeer.remove(peer);
    }

    public void handleAlert(Peer router, PrimaryAlert alert) {
        String routerId = routerIdsByPeer.get(router);
        for (SuspectedPrimary suspect : alert.primaries()) {
            Group group = state.getGroups().get(suspect.groupId());
            if (routerId != null && group != null && suspect.term() == group.getAllocatedTerm()) {
                getHistory(group).alertsByRouterId.put(routerId, new Alert(router, context.getMillis()));
                surveysById.values().stream()
                        .filter(running -> running.groupId() == group.id)
                        .forEach(running -> running.survey().recordAlert(routerId, router));
                surveyIfDue(group);
            }
        }
    }

    public void handleReply(Peer router, SurveyReply reply) {
        RunningSurvey running = surveysById.get(reply.surveyId());
        if (running != null) {
            running.survey().recordReply(router, reply);
            if (running.survey().isComplete()) {
                finishSurvey(reply.surveyId());
            }
        }
    }

    /** Tells {@code callback} whether, of the routers that reach the primary, nearly all also reach one of {@code successorIds}. */
    public void surveySuccessors(Group group, List<String> successorIds, Consumer<Boolean> callback) {
        String primaryId = group.getPrimaryId();
        startSurvey(
                group,
                Map.of(),
                survey ->
                        callback.accept(successorIds.stream().anyMatch(nodeId -> !survey.isBetter(primaryId, nodeId))));
    }

    private GroupHistory getHistory(Group group) {
        GroupHistory history = historiesByGroupId.computeIfAbsent(group.id, _ -> new GroupHistory());
        if (history.term != group.getAllocatedTerm()) {
            history.term = group.getAllocatedTerm();
            history.alertsByRouterId.clear();
            history.minorityVerdictMillis = CoordinatorContext.NEVER;
        }
        return history;
    }

    private void surveyIfDue(Group group) {
        GroupHistory history = getHistory(group);
        Node primary = group.findServingPrimary();
        long startMillis = context.getMillis();
        if ((primary == null && !supervisors.getSupervisor(group).isPrimaryHeardOnlyByFollowers())
                || startMillis < history.nextSurveyMillis
                || surveysById.size() >= MAX_SURVEY_COUNT) {
            return;
        }
        history.alertsByRouterId
                .values()
                .removeIf(alert -> startMillis - alert.receivedAtMillis() > ALERT_VALIDITY_MILLIS);
        if (history.alertsByRouterId.size() == 1
                && surveysById.size() >= MAX_SPECULATIVE_SURVEY_COUNT
                && hasManyRouters()) {
            return;
        }
        // A primary that was paused during the probes looks unreachable, but it also sent no heartbeat then.
        history.probedPrimaryHeartbeatMillis = CoordinatorContext.NEVER;
        context.scheduleTask(
                RouterSurvey.PROBE_TIMEOUT_MILLIS - HEARTBEAT_MARGIN_MILLIS,
                () -> history.probedPrimaryHeartbeatMillis =
                        primary == null ? CoordinatorContext.NEVER : primary.getLastHeartbeatMillis());
        long term = history.term;
        history.nextSurveyMillis = Long.MAX_VALUE;
        startSurvey(group, history.alertsByRouterId, survey -> {
            history.nextSurveyMillis = context.getMillis() + SURVEY_INTERVAL_MILLIS;
            long heartbeatDelayMillis = history.probedPrimaryHeartbeatMillis - startMillis;
            boolean hasNoProbeTimedOut = context.getMillis() - startMillis < RouterSurvey.PROBE_TIMEOUT_MILLIS;
            boolean wasResponsive = primary != null
                    && group.isServing()
                    && (hasNoProbeTimedOut
                            || (heartbeatDelayMillis >= HEARTBEAT_MARGIN_MILLIS
                                    && heartbeatDelayMillis <= RouterSurvey.PROBE_TIMEOUT_MILLIS))
                    && !primary.hasStalledWithin(2 * SURVEY_TIMEOUT_MILLIS);
            if (term == group.getAllocatedTerm()
                    && isListed(group)
                    && (wasResponsive || supervisors.getSupervisor(group).isPrimaryHeardOnlyByFollowers())) {
                evaluateSurvey(group, survey, startMillis);
            }
        });
    }

    private boolean hasManyRouters() {
        return routerIdsByPeer.values().stream()
                .distinct()
                .skip(RouterSurvey.MAX_SMALL_FLEET_SIZE)
                .findAny()
                .isPresent();
    }

    private boolean isListed(Group group) {
        return group.equals(state.getGroups().get(group.id));
    }

    private void evaluateSurvey(Group group, RouterSurvey survey, long startMillis) {
        GroupHistory history = getHistory(group);
        GroupSupervisor supervisor = supervisors.getSupervisor(group);
        String primaryId = group.getPrimaryId();
        boolean isReached =
                supervisor.listSuccessorIds().stream().noneMatch(nodeId -> survey.isBetter(nodeId, primaryId));
        if (isReached && areRoundTripsComparable(group)) {
            survey.dropSlowAnswers();
        }
        String successorId = supervisor.listSuccessorIds().stream()
                .filter(nodeId -> canTakeOver(nodeId) && survey.isBetter(nodeId, primaryId))
                .max(Comparator.comparingInt(
                        nodeId -> survey.countRouters(nodeId, primaryId) - survey.countRouters(primaryId, nodeId)))
                .orElse(null);
        if (successorId == null || supervisor.isSwitching()) {
            history.minorityVerdictMillis = CoordinatorContext.NEVER;
            return;
        }
        long nowMillis = context.getMillis();
        int gainCount = survey.countRouters(successorId, primaryId);
        Node primary = group.findServingPrimary();
        boolean isConfirmed = (!isReached && 2 * gainCount > survey.getRouterCount())
                || (nowMillis - history.minorityVerdictMillis <= ALERT_VALIDITY_MILLIS
                        && (primary == null || !primary.hasReconnectedWithin(RECONNECTION_MILLIS)));
        if (!isConfirmed) {
            history.minorityVerdictMillis = nowMillis;
            // Slow answers end a survey early, so their confirmation waits for the next alert.
            if (!isReached) {
                history.nextSurveyMillis = nowMillis;
                surveyIfDue(group);
            }
        } else if (gainCount > 1 || startMillis >= ROUTER_DISCOVERY_MILLIS) {
            boolean isRepeated = nowMillis - history.switchedAtMillis < 2 * MAX_BACKOFF_MILLIS;
            history.backoffMillis =
                    isRepeated ? Math.min(2 * history.backoffMillis, MAX_BACKOFF_MILLIS) : MIN_BACKOFF_MILLIS;
            history.switchedAtMillis = nowMillis;
            history.nextSurveyMillis = nowMillis + history.backoffMillis;
            supervisor.startAutomaticSwitchover(
                    successorId,
                    gainCount + " of " + survey.getRouterCount()
                            + (isReached
                                    ? " routers reach " + primaryId + " slowly"
                                    : " routers cannot reach " + primaryId));
            if (history.recheckedNodeIds.add(primaryId)) {
                markUnreachable(group, primaryId, new TreeMap<>(history.alertsByRouterId));
            }
        }
    }

    /** Returns whether neither the primary's load nor its region explains a longer round trip to it. */
    private boolean areRoundTripsComparable(Group group) {
        Node primary = group.findServingPrimary();
        return primary != null
                && slowPrimaries.hasSpareCapacity(group, primary)
                && group.listNodes(node -> node.toMember()
                                .getLocation()
                                .isInOtherRegion(primary.toMember().getLocation()))
                        .isEmpty();
    }

    private boolean canTakeOver(String nodeId) {
        Node node = requireNonNull(state.getNodes().get(nodeId));
        return !node.isDamaged() && !node.lag.isLagHigh();
    }

    /** Prevents a return of the primary role to {@code nodeId} until a survey finds it reachable. */
    private void markUnreachable(Group group, String nodeId, Map<String, Alert> alertsByRouterId) {
        state.unfitNodes.markUnfit(nodeId, UNFIT_MILLIS, "routers cannot reach it");
        context.scheduleTask(
                RECHECK_INTERVAL_MILLIS,
                () -> startSurvey(group, alertsByRouterId, survey -> {
                    boolean isMember = isListed(group) && group.getMembership().hasMember(nodeId);
                    if (areRoundTripsComparable(group)) {
                        survey.dropSlowAnswers();
                    }
                    if (isMember && survey.isBetter(group.getPrimaryId(), nodeId)) {
                        markUnreachable(group, nodeId, alertsByRouterId);
                    } else {
                        getHistory(group).recheckedNodeIds.remove(nodeId);
                    }
                }));
    }

    private void startSurvey(Group group, Map<String, Alert> alertsByRouterId, Consumer<RouterSurvey> callback) {
        // Each event loop of a router has its own connection. The one that sent the alert represents its process.
        Map<String, Peer> otherRoutersById = new LinkedHashMap<>();
        routerIdsByPeer.forEach((router, routerId) -> otherRoutersById.put(routerId, router));
        Map<String, Peer> alertingRoutersById = new LinkedHashMap<>();
        alertsByRouterId.forEach((routerId, alert) -> {
            if (routerIdsByPeer.containsKey(alert.router())) {
                otherRoutersById.remove(routerId);
                alertingRoutersById.put(routerId, alert.router());
            }
        });
        SurveyRequest request =
                new SurveyRequest(context.createRandomId(), group.id, RouterSurvey.PROBE_TIMEOUT_MILLIS);
        RouterSurvey survey = new RouterSurvey(context, request, alertingRoutersById, otherRoutersById);
        surveysById.put(request.surveyId(), new RunningSurvey(group.id, survey, callback));
        context.scheduleTask(SURVEY_TIMEOUT_MILLIS, () -> finishSurvey(request.surveyId()));
    }

    private void finishSurvey(long surveyId) {
        RunningSurvey running = surveysById.remove(surveyId);
        if (running != null) {
            running.callback().accept(running.survey());
        }
    }
}
