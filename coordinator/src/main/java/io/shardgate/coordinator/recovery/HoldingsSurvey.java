package io.shardgate.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One round of asking every storage node what it holds, for the forced recovery of one group. */
final class HoldingsSurvey {
    static final long RESEND_INTERVAL_MILLIS = 200;
    private static final long OPTIONAL_REPLY_TIMEOUT_MILLIS = 2_000;

    /**
     * A node's answer, indexed by shard.
     *
     * @param memberGroup null for a refused node, such as a former member
     * @param isHistoryProven false for a refused directory that could be from a history that a restore or a later term abandoned
     */
    record Answer(
            Node node,
            @Nullable Group memberGroup,
            boolean isHistoryProven,
            Holdings holdings,
            Map<Integer, ShardView> viewsByShardId,
            Map<Integer, List<StoreView>> storesByShardId) {
        /** The log that a recovery prefers comes last. */
        static final Comparator<Answer> LOG_ORDER = Comparator.comparing((Answer answer) -> answer.holdings.keptEnd())
                .thenComparing(answer -> answer.holdings.logEnd())
                .thenComparingInt(answer -> answer.holdings.stores().size());

        Answer(Node node, @Nullable Group memberGroup, boolean isHistoryProven, Holdings holdings) {
            this(
                    node,
                    memberGroup,
                    isHistoryProven,
                    holdings,
                    holdings.shards().stream()
                            .collect(Collectors.toMap(view -> view.route().shardId(), view -> view)),
                    holdings.stores().stream().collect(Collectors.groupingBy(StoreView::shardId)));
        }

        RecoveryPreview.Candidate toCandidate() {
            return new RecoveryPreview.Candidate(
                    node.getId(),
                    node.getHeartbeat().isBlank(),
                    holdings.logEnd(),
                    holdings.stores().stream()
                            .map(store -> new RecoveryPreview.ShardCopy(store.shardId(), store.sequence()))
                            .toList());
        }

        Group group() {
            return requireNonNull(memberGroup);
        }

        boolean isMemberOf(Group other) {
            return other.equals(memberGroup);
        }

        @Nullable
        ShardView findView(int shardId) {
            return viewsByShardId.get(shardId);
        }

        List<StoreView> listStores(int shardId) {
            return Stream.concat(
                            storesByShardId.getOrDefault(shardId, List.of()).stream(),
                            AncestorStores.streamCopies(this, shardId))
                    .toList();
        }
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    private final Group group;
    private final long surveyId;
    private final long startedAtMillis;
    private final Map<String, Answer> answersByNodeId = new TreeMap<>();
    /** Replaces the stored appointments for the members whose logs those do not prove. */
    private final Map<Long, List<Appointment>> chainsByIncarnation;

    private long sentAtMillis = CoordinatorContext.NEVER;

    HoldingsSurvey(CoordinatorContext context, ClusterState state, Group group) {
        this(context, state, group, Map.of());
    }

    private HoldingsSurvey(
            CoordinatorContext context,
            ClusterState state,
            Group group,
            Map<Long, List<Appointment>> chainsByIncarnation) {
        this.chainsByIncarnation = chainsByIncarnation;
        this.context = context;
        this.state = state;
        this.group = group;
        this.surveyId = context.createRandomId();
        this.startedAtMillis = context.getMillis();
    }

    void handleHoldings(Holdings holdings) {
        Node node = state.getNodes().get(holdings.nodeId());
        if (holdings.surveyId() == surveyId && node != null) {
            boolean isMember = !isFormerHolder(node);
            answersByNodeId.put(
                    holdings.nodeId(),
                    new Answer(
                            node,
                            isMember ? state.findGroupOf(node.getId()) : null,
                            isMember || (holdings.isKeptLogCertain() && isGroupKnown(node)),
                            holdings));
        }
    }

    /** Sends the requests that are due, and returns whether the survey is complete. */
    boolean advanceSurvey() {
        boolean isResendDue = context.getMillis() - sentAtMillis >= RESEND_INTERVAL_MILLIS;
        boolean hasTimedOut = context.getMillis() - startedAtMillis >= OPTIONAL_REPLY_TIMEOUT_MILLIS;
        boolean isComplete = true;
        for (Node node : listSurveyedNodes()) {
            if (findAnswer(node.getId()) != null) {
                continue;
            }
            Group memberGroup = node.isActive() ? state.findGroupOf(node.getId()) : null;
            // These nodes may have to read much of their log, and no plan is possible without them.
            boolean isNeeded = holdsShardOfGroup(node)
                    || (memberGroup != null && (memberGroup.equals(group) || !memberGroup.isServing()));
            isComplete &= hasTimedOut && !isNeeded;
            if (isResendDue) {
                sentAtMillis = context.getMillis();
                boolean includesLog = isNeeded || memberGroup == null;
                node.sendMessage(new HoldingsRequest(
                        surveyId, includesLog, includesLog ? listAppointments(node.getHeartbeat()) : List.of()));
            }
        }
        return isComplete;
    }

    /** Returns the survey that must replace this complete one, if a group's best log proves entries that the appointments do not. */
    @Nullable
    HoldingsSurvey createFollowUp() {
        if (!chainsByIncarnation.isEmpty()) {
            return null;
        }
        Map<Long, List<Appointment>> chains = new HashMap<>();
        state.getGroups().values().stream()
                .filter(each -> each.equals(group) || each.isRecovering())
                .forEach(each -> chains.putAll(
                        MemberLogs.deriveChains(listAnswers(each.listMemberIds()), listFormerMembers(each))));
        return chains.isEmpty() ? null : new HoldingsSurvey(context, state, group, chains);
    }

    private List<Answer> listFormerMembers(Group diskGroup) {
        return listAllAnswers().stream()
                .filter(answer -> answer.memberGroup() == null
                        && diskGroup.equals(state.findGroupOfDisk(answer.node().getHeartbeat())))
                .toList();
    }

    private List<Node> listSurveyedNodes() {
        return state.getNodes().values().stream()
                .filter(this::isSurveyed)
                .sorted(Comparator.comparing(Node::getId))
                .toList();
    }

    private boolean isSurveyed(Node node) {
        return (node.isActive() && state.findGroupOf(node.getId()) != null)
                || isFormerHolder(node)
                || joinsWithRecovery(node);
    }

    /** No member joins a group whose list is being rebuilt or confirmed. The recovery ends that wait, so its preview must include them. */
    private boolean joinsWithRecovery(Node node) {
        return (group.isRebuilding() || group.confirmation.isPending())
                && !group.isRecovering()
                && group.getMembership().hasMember(node.getId())
                && node.isRunning()
                && node.getRefusalReason().isEmpty();
    }

    /** Returns whether the node has stores of this cluster, and would not become a member in a recovery of their group. */
    private boolean isFormerHolder(Node node) {
        Heartbeat heartbeat = node.getHeartbeat();
        Group diskGroup = state.findGroupOfDisk(heartbeat);
        return node.isRunning()
                && !node.getRefusalReason().isEmpty()
                && node.hasStoredShards()
                && heartbeat.clusterId() == state.getClusterId()
                && (diskGroup == null
                        || !diskGroup.getMembership().hasMember(node.getId())
                        || (diskGroup.isServing() && !diskGroup.equals(group)))
                && !state.appointments.isAbandoned(heartbeat);
    }

    boolean isGroupKnown(Node node) {
        return state.findGroupOfDisk(node.getHeartbeat()) != null
                || state.isRemoved(node.getHeartbeat().groupId());
    }

    private List<Appointment> listAppointments(Heartbeat heartbeat) {
        List<Appointment> chain = chainsByIncarnation.get(heartbeat.incarnation());
        if (chain != null) {
            return chain;
        } else if (heartbeat.clusterId() == 0) {
            return List.of();
        }
        Group diskGroup = state.findGroupOfDisk(heartbeat);
        return diskGroup != null
                ? state.appointments.listAppointments(diskGroup)
                : state.appointments.listStoredAppointments(
                        heartbeat.groupId(), requireNonNull(heartbeat.membership()));
    }

    /** Such a node may have the only copy, for example as the source of a completed move. */
    private boolean holdsShardOfGroup(Node node) {
        return node.getStoredShardIds() != null
                && node.getStoredShardIds().stream()
                        .flatMap(shardId -> state.listOverlappingShards(shardId).stream())
                        .anyMatch(shard -> shard.getRoute().groupId() == group.id);
    }

    /** Returns the answer of the process that now runs as {@code nodeId}. */
    @Nullable
    Answer findAnswer(String nodeId) {
        Answer answer = answersByNodeId.get(nodeId);
        return answer != null
                        && answer.node().equals(state.getNodes().get(nodeId))
                        && isSurveyed(answer.node())
                        && (answer.node().isActive() || joinsWithRecovery(answer.node()))
                                == (answer.memberGroup() != null)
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
