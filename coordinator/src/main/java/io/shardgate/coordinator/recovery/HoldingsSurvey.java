package io.shardgate.coordinator.recovery;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One round of asking every member of every group what it holds, for the forced recovery of one group. */
final class HoldingsSurvey {
    private static final long RESEND_INTERVAL_MILLIS = 200;
    private static final long OPTIONAL_REPLY_TIMEOUT_MILLIS = 2_000;

    /** A node's answer, indexed by shard. */
    record Answer(
            Node node,
            Group group,
            Holdings holdings,
            Map<Integer, ShardView> viewsByShardId,
            Map<Integer, List<StoreView>> storesByShardId) {
        /** The log that a recovery prefers comes last. */
        static final Comparator<Answer> LOG_ORDER = Comparator.comparing((Answer answer) -> answer.holdings.keptEnd())
                .thenComparing(answer -> answer.holdings.logEnd())
                .thenComparingInt(answer -> answer.holdings.stores().size());

        @Nullable
        ShardView findView(int shardId) {
            return viewsByShardId.get(shardId);
        }

        List<StoreView> listStores(int shardId) {
            return storesByShardId.getOrDefault(shardId, List.of());
        }
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Group group;
    private final long surveyId;
    private final long startedAtMillis;
    private final Map<String, Answer> answersByNodeId = new TreeMap<>();
    private long sentAtMillis = CoordinatorContext.NEVER;

    HoldingsSurvey(CoordinatorContext context, ClusterState state, Group group) {
        this.context = context;
        this.state = state;
        this.group = group;
        this.surveyId = context.createRandomId();
        this.startedAtMillis = context.getMillis();
    }

    void handleHoldings(Holdings holdings) {
        Node node = state.getNodes().get(holdings.nodeId());
        Group nodeGroup = state.findGroupOf(holdings.nodeId());
        if (holdings.surveyId() == surveyId && node != null && nodeGroup != null) {
            answersByNodeId.put(
                    holdings.nodeId(),
                    new Answer(
                            node,
                            nodeGroup,
                            holdings,
                            holdings.shards().stream()
                                    .collect(Collectors.toMap(
                                            view -> view.route().shardId(), view -> view)),
                            holdings.stores().stream().collect(Collectors.groupingBy(StoreView::shardId))));
        }
    }

    /** Sends the requests that are due, and returns whether the survey is complete. */
    boolean advanceSurvey() {
        boolean isResendDue = context.getMillis() - sentAtMillis >= RESEND_INTERVAL_MILLIS;
        boolean hasTimedOut = context.getMillis() - startedAtMillis >= OPTIONAL_REPLY_TIMEOUT_MILLIS;
        boolean isComplete = true;
        for (Group each : state.getGroups().values()) {
            // These members may have to read much of their log, and no plan is possible without them.
            boolean isCandidate = each.equals(group) || !each.isServing();
            for (Node node : each.listNodes(member -> member.isActive() && findAnswer(member.getId()) == null)) {
                isComplete &= hasTimedOut && !isCandidate && !holdsShardOfGroup(node);
                if (isResendDue) {
                    sentAtMillis = context.getMillis();
                    node.sendMessage(new HoldingsRequest(
                            surveyId,
                            isCandidate,
                            isCandidate ? state.appointments.listAppointments(each) : List.of()));
                }
            }
        }
        return isComplete;
    }

    /** Such a node may have the only copy, for example as the source of a completed move. */
    private boolean holdsShardOfGroup(Node node) {
        return node.getStoredShardIds() != null
                && node.getStoredShardIds().stream()
                        .flatMap(shardId -> Stream.ofNullable(state.findShard(shardId)))
                        .anyMatch(shard -> shard.getRoute().groupId() == group.id);
    }

    /** Returns the answer of the process that now runs as {@code nodeId}. */
    @Nullable
    Answer findAnswer(String nodeId) {
        Answer answer = answersByNodeId.get(nodeId);
        return answer != null
                        && answer.node().equals(state.getNodes().get(nodeId))
                        && answer.node().isActive()
                        && answer.node().getHeartbeat().incarnation()
                                == answer.holdings().incarnation()
                ? answer
                : null;
    }

    List<Answer> listAnswers(Collection<String> nodeIds) {
        return nodeIds.stream()
                .flatMap(nodeId -> Stream.ofNullable(findAnswer(nodeId)))
                .toList();
    }

    List<Answer> listAllAnswers() {
        return listAnswers(answersByNodeId.keySet());
    }
}
