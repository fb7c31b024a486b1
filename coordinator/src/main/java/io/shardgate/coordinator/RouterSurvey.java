package io.shardgate.coordinator;

import io.shardgate.core.message.SurveyMessage.MemberLatency;
import io.shardgate.core.message.SurveyMessage.SurveyReply;
import io.shardgate.core.message.SurveyMessage.SurveyRequest;
import io.shardgate.core.runtime.Peer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One comparison of a group's members from the routers' side. It asks a random sample of the routers that have sent an
 * alert and one of the others, so its cost does not grow with the fleet. A router process counts once.
 */
final class RouterSurvey {
    static final long PROBE_TIMEOUT_MILLIS = 500;

    /** With up to this many routers, a single one can cause a switchover. */
    static final int MAX_SMALL_FLEET_SIZE = 2;

    private static final int SAMPLE_SIZE = 16;

    /** @param routerCount the routers that this answer represents */
    private record Answer(double routerCount, List<MemberLatency> members) {
        boolean hasReached(String nodeId) {
            return members.stream().anyMatch(member -> member.nodeId().equals(nodeId));
        }
    }

    private final Map<Peer, Double> weightsByPendingRouter = new HashMap<>();
    private final List<Answer> answers = new ArrayList<>();
    private final int routerCount;

    RouterSurvey(
            CoordinatorContext context,
            SurveyRequest request,
            Collection<Peer> alertingRouters,
            Collection<Peer> otherRouters) {
        routerCount = alertingRouters.size() + otherRouters.size();
        sendToSample(context, request, alertingRouters);
        sendToSample(context, request, otherRouters);
    }

    void recordReply(Peer router, SurveyReply reply) {
        Double weight = weightsByPendingRouter.remove(router);
        if (weight != null) {
            answers.add(new Answer(weight, reply.members()));
        }
    }

    boolean isComplete() {
        return weightsByPendingRouter.isEmpty();
    }

    int getRouterCount() {
        return routerCount;
    }

    /** Estimates the number of routers that reach {@code reachedId} and do not reach {@code unreachedId}. */
    int countRouters(String reachedId, String unreachedId) {
        return (int) Math.round(answers.stream()
                .filter(answer -> answer.hasReached(reachedId) && !answer.hasReached(unreachedId))
                .mapToDouble(Answer::routerCount)
                .sum());
    }

    /** Returns whether enough routers would gain from {@code candidateId} as the primary, and far fewer would lose. */
    boolean isBetter(String candidateId, String primaryId) {
        int gainCount = countRouters(candidateId, primaryId);
        int lossCount = countRouters(primaryId, candidateId);
        int requiredCount = routerCount <= MAX_SMALL_FLEET_SIZE ? 1 : Math.max(2, routerCount / 100);
        return gainCount >= requiredCount && gainCount >= 2 * lossCount;
    }

    private void sendToSample(CoordinatorContext context, SurveyRequest request, Collection<Peer> routers) {
        List<Peer> remainingRouters = new ArrayList<>(routers);
        int sampleSize = Math.min(SAMPLE_SIZE, routers.size());
        for (int i = 0; i < sampleSize; i++) {
            Peer router = remainingRouters.remove((int) (context.createRandomId() % remainingRouters.size()));
            weightsByPendingRouter.put(router, (double) routers.size() / sampleSize);
            if (router.isWritable()) {
                router.sendMessage(request);
            }
        }
    }
}
