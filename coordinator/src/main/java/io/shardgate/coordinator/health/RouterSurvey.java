package io.shardgate.coordinator.health;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.message.SurveyMessage.SurveyReply;
import io.shardgate.core.message.SurveyMessage.SurveyRequest;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One comparison of a group's members from the routers' side. It asks a random sample of the routers that have sent an
 * alert and one of the others, so its cost does not grow with the fleet. A router process counts once.
 */
final class RouterSurvey {
    static final long PROBE_TIMEOUT_MILLIS = 500;

    /** With up to this many routers, a single one can cause a switchover. */
    static final int MAX_SMALL_FLEET_SIZE = 2;

    private static final int SAMPLE_SIZE = 16;
    private static final int MIN_SLOW_RATIO = 3;
    private static final long MIN_SLOW_EXCESS_MICROS = 40_000;

    /** The routers that have sent an alert, or the others. Each sampled one represents an equal share of them. */
    private static final class Stratum {
        private int routerCount;
        private int sampleSize;
    }

    private record Answer(Stratum stratum, List<MemberLatency> members) {
        boolean hasReached(String nodeId) {
            return members.stream().anyMatch(member -> member.nodeId().equals(nodeId));
        }

        Answer dropSlowMembers() {
            long limitMicros = MIN_SLOW_EXCESS_MICROS
                    + MIN_SLOW_RATIO
                            * members.stream()
                                    .mapToLong(MemberLatency::roundTripMicros)
                                    .min()
                                    .orElse(0);
            return new Answer(
                    stratum,
                    members.stream()
                            .filter(member -> member.roundTripMicros() <= limitMicros)
                            .toList());
        }
    }

    private final SurveyRequest request;
    private final Stratum alertingStratum = new Stratum();
    private final Stratum otherStratum = new Stratum();
    private final Set<String> unsampledOtherIds;
    private final Map<Peer, Stratum> strataByPendingRouter = new HashMap<>();
    private final List<Answer> answers = new ArrayList<>();
    private final int routerCount;

    RouterSurvey(
            CoordinatorContext context,
            SurveyRequest request,
            Map<String, Peer> alertingRoutersById,
            Map<String, Peer> otherRoutersById) {
        this.request = request;
        routerCount = alertingRoutersById.size() + otherRoutersById.size();
        sendToSample(context, alertingStratum, alertingRoutersById);
        unsampledOtherIds = sendToSample(context, otherStratum, otherRoutersById);
    }

    /** Adds the second alerting router if the sample missed it. The first alert starts the survey, but a verdict needs two. */
    void recordAlert(String routerId, Peer router) {
        if (alertingStratum.routerCount == 1 && unsampledOtherIds.contains(routerId)) {
            otherStratum.routerCount--;
            alertingStratum.routerCount++;
            sendRequest(router, alertingStratum);
        }
    }

    void recordReply(Peer router, SurveyReply reply) {
        Stratum stratum = strataByPendingRouter.remove(router);
        if (stratum != null) {
            answers.add(new Answer(stratum, reply.members()));
        }
    }

    /** From now on, a member that answered a router far more slowly than another member counts as not reached by it. */
    void dropSlowAnswers() {
        answers.replaceAll(Answer::dropSlowMembers);
    }

    boolean isComplete() {
        return strataByPendingRouter.isEmpty();
    }

    int getRouterCount() {
        return routerCount;
    }

    /** Estimates the number of routers that reach {@code reachedId} and do not reach {@code unreachedId}. */
    int countRouters(String reachedId, String unreachedId) {
        DoubleSummaryStatistics weights = answers.stream()
                .filter(answer -> answer.hasReached(reachedId) && !answer.hasReached(unreachedId))
                .mapToDouble(answer -> (double) answer.stratum().routerCount / answer.stratum().sampleSize)
                .summaryStatistics();
        // A single answer may come from the only faulty router, so it is not extrapolated to its stratum.
        return weights.getCount() == 1 ? 1 : (int) Math.round(weights.getSum());
    }

    /** Returns whether enough routers would gain from {@code candidateId} as the primary, and far fewer would lose. */
    boolean isBetter(String candidateId, String primaryId) {
        int gainCount = countRouters(candidateId, primaryId);
        int lossCount = countRouters(primaryId, candidateId);
        int requiredCount = routerCount <= MAX_SMALL_FLEET_SIZE ? 1 : Math.max(2, routerCount / 100);
        return gainCount >= requiredCount && gainCount >= 2 * lossCount;
    }

    /** Returns the IDs of the routers outside the sample. */
    private Set<String> sendToSample(CoordinatorContext context, Stratum stratum, Map<String, Peer> routersById) {
        stratum.routerCount = routersById.size();
        List<String> remainingIds = new ArrayList<>(routersById.keySet());
        while (stratum.sampleSize < SAMPLE_SIZE && !remainingIds.isEmpty()) {
            String routerId = remainingIds.remove((int) (context.createRandomId() % remainingIds.size()));
            sendRequest(requireNonNull(routersById.get(routerId)), stratum);
        }
        return Set.copyOf(remainingIds);
    }

    private void sendRequest(Peer router, Stratum stratum) {
        stratum.sampleSize++;
        strataByPendingRouter.put(router, stratum);
        if (router.isWritable()) {
            router.sendMessage(request);
        }
    }
}
