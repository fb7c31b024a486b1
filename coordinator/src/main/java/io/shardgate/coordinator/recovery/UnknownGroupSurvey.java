package io.shardgate.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.recovery.HoldingsSurvey.Answer;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.core.admin.RecoveryPreview.ShardOutcome;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Previews a recovery from the directories of one group, for coordinators that know no cluster. It changes no metadata. */
public final class UnknownGroupSurvey {
    private final CoordinatorContext context;
    private final ClusterState state;
    private final Map<Long, Holdings> holdingsByIncarnation = new HashMap<>();
    private long surveyId;
    private long sentAtMillis = CoordinatorContext.NEVER;

    UnknownGroupSurvey(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    void handleHoldings(Holdings holdings) {
        if (holdings.surveyId() == surveyId) {
            holdingsByIncarnation.put(holdings.incarnation(), holdings);
        }
    }

    /** Returns null until all of {@code members}, which have directories of one group, have answered. */
    public @Nullable RecoveryPreview findPreview(List<Node> members) {
        long elapsedMillis = context.getMillis() - sentAtMillis;
        if (elapsedMillis > GroupRecovery.SURVEY_IDLE_TIMEOUT_MILLIS) {
            surveyId = context.createRandomId();
            holdingsByIncarnation.clear();
        }
        List<Node> awaitedMembers = members.stream()
                .filter(node ->
                        !holdingsByIncarnation.containsKey(node.getHeartbeat().incarnation()))
                .toList();
        if (awaitedMembers.isEmpty()) {
            return createPreview(members.stream().map(this::getAnswer).toList());
        } else if (elapsedMillis >= HoldingsSurvey.RESEND_INTERVAL_MILLIS) {
            sentAtMillis = context.getMillis();
            awaitedMembers.forEach(node -> node.sendMessage(new HoldingsRequest(surveyId, true, List.of())));
        }
        return null;
    }

    private Answer getAnswer(Node node) {
        return new Answer(
                node,
                null,
                false,
                requireNonNull(holdingsByIncarnation.get(node.getHeartbeat().incarnation())));
    }

    private RecoveryPreview createPreview(List<Answer> answers) {
        Answer best = Collections.max(answers, Answer.LOG_ORDER);
        Heartbeat heartbeat = best.node().getHeartbeat();
        return new RecoveryPreview(
                heartbeat.groupId(),
                heartbeat.nodeId(),
                answers.stream().map(Answer::toCandidate).toList(),
                requireNonNull(heartbeat.membership()).members().stream()
                        .map(member -> member.nodeId())
                        .filter(nodeId -> !isRunning(nodeId))
                        .toList(),
                best.holdings().shards().stream()
                        .filter(view -> view.route().groupId() == heartbeat.groupId())
                        .map(view -> describeShard(best, view.route().shardId()))
                        .toList(),
                List.of(
                        "the coordinators know no cluster, so this preview lacks the copies of other groups; start the other members of groupId="
                                + heartbeat.groupId()
                                + ". If their disks are lost, --accept-data-loss adopts clusterId="
                                + heartbeat.clusterId() + " of the running member"));
    }

    private boolean isRunning(String nodeId) {
        Node node = state.getNodes().get(nodeId);
        return node != null && node.isRunning();
    }

    private static ShardOutcome describeShard(Answer holder, int shardId) {
        return holder.listStores(shardId).stream()
                .max(Comparator.comparingLong(StoreView::sequence))
                .map(store -> new ShardOutcome(shardId, holder.node().getId(), store.sequence(), 0))
                .orElse(new ShardOutcome(shardId, "", 0, 0));
    }
}
