package io.shardgate.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.metadata.LostRangesRecord.KnownCopy;
import io.shardgate.coordinator.recovery.HoldingsSurvey.Answer;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.RecoveryMessage.MoveRole;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ShardIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which shards a group owns after a forced recovery, and from which copies, according to one survey. Creating a plan changes
 * nothing.
 *
 * <p>A recovery ends every move into or out of its group. The group's lost entries may have decided such a move, so the log
 * of the other group decides instead: a source aborts or hands off, and a target aborts or activates. The shard then goes
 * to the recovered group unless the other one owns it.
 */
final class RecoveryPlan {
    /** The lost entries may have handed the shard off, so routers may know one generation more than any survivor. */
    private static final long GENERATION_STEP = 2;

    /**
     * @param copy null if no running node has one
     * @param isUnchanged the shard keeps its generation and skips no sequence
     */
    record KeptShard(ShardRoute route, @Nullable ShardCopy copy, boolean isUnchanged) {}

    /** A move that {@code group}, which serves, has yet to decide. */
    record UndecidedMove(MovePlan plan, Group group, ShardView view) {}

    /** A copy that {@code logHolder} must fetch, because its log may have the writes that follow it. */
    record Replay(ShardCopy copy, Answer logHolder) {}

    final List<Answer> candidates;
    final Answer primary;
    final List<KeptShard> keptShards = new ArrayList<>();

    /** The owner of every shard that has a known one, after the recovery. */
    final Map<Integer, ShardRoute> routesByShardId = new TreeMap<>();

    final List<UndecidedMove> undecidedMoves = new ArrayList<>();

    /** The other groups whose state is needed and unknown. While there is one, the plan is only an estimate. */
    final Set<Integer> awaitedGroupIds = new TreeSet<>();
    /** The running nodes that may have more of a shard than they can supply yet. */
    final List<String> nodeWaitReasons = new ArrayList<>();

    /** The best copy of each shard that one of those nodes has logged. */
    final Map<Integer, KnownCopy> awaitedCopiesByShardId = new TreeMap<>();

    private final ClusterState state;
    private final Group group;
    private final List<Answer> answers;
    private final Map<Integer, Answer> primariesByGroupId;

    /** @param primariesByGroupId the answer of each group's serving primary, or of the member that its recovery would appoint */
    RecoveryPlan(ClusterState state, Group group, HoldingsSurvey survey, Map<Integer, Answer> primariesByGroupId) {
        this.state = state;
        this.group = group;
        this.answers = survey.listAllAnswers();
        this.primariesByGroupId = primariesByGroupId;
        this.candidates = survey.listAnswers(group.listMemberIds());
        this.primary = requireNonNull(primariesByGroupId.get(group.id));
        if (state.appointments.listAppointments(group).isEmpty()) {
            // The records of moves may be lost as well, so any group may have received a shard.
            state.getGroups().keySet().forEach(this::requireGroupState);
        }
        IntStream.range(0, state.createPoolTable().getRootCount())
                .mapToObj(state::getShard)
                .forEach(root -> planShard(root, root.getRoute()));
        keptShards.stream().filter(kept -> !kept.isUnchanged()).forEach(kept -> findAwaitedNodes(survey, kept));
    }

    boolean isKeptLogCertain() {
        return MemberLogs.isBestLogCertain(primary, candidates);
    }

    /**
     * Returns the ranges that the history of a copy at {@code sequence} has skipped. Each recovery ends its range at a higher
     * sequence than all before, so the list that reaches furthest belongs to that history.
     */
    List<SequenceRange> listEarlierLostRanges(int shardId, long sequence) {
        return Stream.concat(
                        ShardIds.streamPath(shardId).mapToObj(state.recoveryRecords::listLostRanges),
                        streamHistoryViews(answers, shardId).map(ShardView::lostRanges))
                .map(ranges ->
                        ranges.stream().filter(range -> range.last() < sequence).toList())
                .max(Comparator.comparingLong(
                        ranges -> ranges.isEmpty() ? 0 : ranges.getLast().last()))
                .orElseThrow();
    }

    /** Lists the kept shards whose copy may be outdated, because a chosen log went further or none has the shard. */
    List<Integer> listIncompleteShardIds() {
        return keptShards.stream()
                .flatMap(kept -> Stream.ofNullable(kept.copy()))
                .filter(copy -> {
                    long loggedSequence = streamHistoryViews(primariesByGroupId.values(), copy.shardId())
                            .mapToLong(ShardView::sequence)
                            .max()
                            .orElse(-1);
                    return loggedSequence > copy.sequence() || (loggedSequence < 0 && copy.sequence() > 0);
                })
                .map(ShardCopy::shardId)
                .toList();
    }

    Optional<Replay> findReplay() {
        return keptShards.stream()
                .filter(kept -> !kept.isUnchanged())
                .flatMap(kept -> Stream.ofNullable(kept.copy()))
                .flatMap(copy -> answers.stream()
                        .filter(other -> copy.mayBeContinuedBy(other) && hasKnownHistory(other, copy.shardId()))
                        .map(other -> new Replay(copy, other)))
                .findFirst();
    }

    /** The log of an empty group from after a restored backup has undone writes. */
    private boolean hasKnownHistory(Answer answer, int shardId) {
        ShardView view = requireNonNull(answer.findView(shardId));
        return view.route().generation() <= state.getShard(shardId).getRoute().generation()
                && state.recoveryRecords.listLostRanges(shardId).containsAll(view.lostRanges());
    }

    boolean hasAnswer(String nodeId) {
        return answers.stream().anyMatch(answer -> answer.node().getId().equals(nodeId));
    }

    boolean isRecoveredElsewhere(int shardId) {
        Group owner = state.getGroups()
                .get(requireNonNull(routesByShardId.get(shardId)).groupId());
        return owner != null && owner.isRecovering() && !owner.equals(group);
    }

    /** Includes the logs of former owners, whose writes are lost if they continue no copy. The coordinator may never have had a report. */
    long findReportedSequence(int shardId) {
        return streamHistoryViews(answers, shardId)
                .mapToLong(ShardView::releasedSequence)
                .reduce(state.getShard(shardId).getSequence(), Math::max);
    }

    /** Returns the highest sequence of the shard that anyone knows of, in any history. */
    long findHighestSequence(int shardId) {
        return Stream.of(
                        Stream.of(state.getShard(shardId).getSequence()),
                        listEarlierLostRanges(shardId, Long.MAX_VALUE).stream().map(SequenceRange::last),
                        streamHistoryViews(answers, shardId).map(ShardView::sequence),
                        answers.stream()
                                .flatMap(answer -> answer.listStores(shardId).stream())
                                .map(StoreView::sequence))
                .flatMap(sequences -> sequences)
                .reduce(0L, Math::max);
    }

    /** {@code knownRoute} is that of the map, or a later one that follows from the split of the parent. */
    private void planShard(Shard shard, ShardRoute knownRoute) {
        List<Answer> reporters = primariesByGroupId.values().stream()
                .filter(answer -> isRouteCredible(shard, answer))
                .toList();
        ShardRoute route = streamViews(reporters, shard.id)
                .map(ShardView::route)
                .reduce(knownRoute, RecoveryPlan::selectNewerRoute);
        if (route.generation() == 0) {
            return;
        }
        Optional<ShardRoute> splitRoute = findSplitRoute(shard, route);
        if (splitRoute.isPresent()) {
            planChildren(splitRoute.get());
            return;
        }
        routesByShardId.put(shard.id, route);
        List<MovePlan> moves = listCurrentMoves(shard, route);
        boolean hasCopy = candidates.stream()
                .anyMatch(candidate -> !candidate.listStores(shard.id).isEmpty());
        if (route.groupId() != group.id && !hasCopy && moves.stream().noneMatch(this::involvesGroup)) {
            return;
        }
        // The recovery deletes its copies of other groups' shards, so it must know that their owners do not need them.
        Answer owner = requireGroupState(route.groupId());
        boolean isOwnerRecovering = owner != null && isRecovering(owner);
        moves.stream().filter(move -> isOwnerRecovering || involvesGroup(move)).forEach(this::planMove);
        if (owner == null || !(isOwnerRecovering || isHandoffUnactivated(route, owner, moves))) {
            if (owner != null && hasCopy && !hasIntactStore(owner.group(), shard.id)) {
                awaitedGroupIds.add(route.groupId());
            }
            return;
        }
        ShardCopy copy = ShardCopy.findBestCopy(shard.id, primary, answers);
        if (copy != null && moves.isEmpty() && isIntact(route, copy)) {
            keptShards.add(new KeptShard(route, copy, true));
            return;
        }
        ShardRoute newRoute = new ShardRoute(
                shard.id,
                route.generation() + GENERATION_STEP,
                chooseOwner(shard.id, isOwnerRecovering ? owner : primary).id);
        routesByShardId.put(shard.id, newRoute);
        if (newRoute.groupId() == group.id) {
            keptShards.add(new KeptShard(newRoute, copy, false));
        }
    }

    /**
     * A group that is neither the known nor the reported owner counts only if the known owner may have lost its handoff, and the
     * reported owner may have begun that move.
     */
    private boolean isRouteCredible(Shard shard, Answer reporter) {
        ShardView view = reporter.findView(shard.id);
        if (view == null) {
            return false;
        } else if (view.route().groupId() == reporter.group().id
                || !state.hasOtherKnownOwner(shard, reporter.group())) {
            return true;
        }
        Answer knownOwner = primariesByGroupId.get(shard.getRoute().groupId());
        Answer reportedOwner = primariesByGroupId.get(view.route().groupId());
        return knownOwner != null
                && isRecovering(knownOwner)
                && (reportedOwner == null
                        || isRecovering(reportedOwner)
                        || streamViews(List.of(reportedOwner), shard.id)
                                .anyMatch(own -> own.route().generation() + 1
                                        >= view.route().generation()));
    }

    /** A split stands if the map or any node shows it. Otherwise the parent continues, above the generation of its lost children. */
    private Optional<ShardRoute> findSplitRoute(Shard shard, ShardRoute route) {
        return Stream.concat(
                        Stream.of(shard.getRoute(), route).filter(ShardRoute::isSplit),
                        streamViews(answers, shard.id)
                                .map(ShardView::route)
                                .filter(shown -> route.groupId() == group.id && shown.equals(route.createSplitRoute())))
                .findFirst();
    }

    private void planChildren(ShardRoute splitRoute) {
        routesByShardId.put(splitRoute.shardId(), splitRoute);
        // Rebuilt metadata may know the split from one child only. The other then has the owner that the kept log
        // names.
        ShardRoute origin = splitRoute.groupId() >= 0
                ? splitRoute
                : streamHistoryViews(primariesByGroupId.values(), splitRoute.shardId())
                        .map(ShardView::route)
                        .reduce(RecoveryPlan::selectNewerRoute)
                        .filter(route -> route.groupId() == group.id)
                        .orElse(splitRoute);
        for (int childId : ShardIds.listChildIds(splitRoute.shardId())) {
            Shard child = state.getShard(childId);
            planShard(
                    child,
                    origin.groupId() < 0
                            ? child.getRoute()
                            : selectNewerRoute(
                                    child.getRoute(), new ShardRoute(childId, origin.generation(), origin.groupId())));
        }
    }

    private static ShardRoute selectNewerRoute(ShardRoute newest, ShardRoute other) {
        return other.generation() > newest.generation() ? other : newest;
    }

    private void findAwaitedNodes(HoldingsSurvey survey, KeptShard kept) {
        int shardId = kept.route().shardId();
        ShardCopy copy = kept.copy();
        for (Answer holder : answers) {
            String nodeId = holder.node().getId();
            long loggedSequence = holder.listStores(shardId).stream()
                    .mapToLong(StoreView::sequence)
                    .max()
                    .orElse(-1);
            boolean hasUnappliedWrites = copy != null && loggedSequence > copy.sequence();
            ShardView view = holder.findView(shardId);
            if (hasUnappliedWrites
                    && holder.isHistoryProven()
                    && (holder.memberGroup() == null || !isRecovering(holder))) {
                nodeWaitReasons.add(nodeId + " has more of shard " + shardId + " in its log, and must "
                        + (holder.memberGroup() == null ? "be restarted" : "catch up with its group"));
                awaitedCopiesByShardId.merge(
                        shardId,
                        new KnownCopy(nodeId, loggedSequence),
                        BinaryOperator.maxBy(Comparator.comparingLong(KnownCopy::sequence)));
            } else if (holder.holdings().isServing()
                    && !survey.isGroupKnown(holder.node())
                    && view != null
                    && view.route().groupId() == holder.node().getHeartbeat().groupId()) {
                nodeWaitReasons.add(nodeId + " serves shard " + shardId
                        + " for an unknown group; stop that group, or rebuild the coordinators");
            }
        }
        for (Node node : state.getNodes().values()) {
            List<Integer> storedShardIds = node.getStoredShardIds();
            if (node.isRunning()
                    && !node.isActive()
                    && node.getRefusalReason().isEmpty()
                    && !group.getMembership().hasMember(node.getId())
                    && storedShardIds != null
                    && storedShardIds.stream().anyMatch(storedId -> ShardIds.containsShard(storedId, shardId))) {
                nodeWaitReasons.add(node.getId() + " has a store of shard " + shardId + ", and must join its group");
            }
        }
    }

    private boolean hasIntactStore(Group owner, int shardId) {
        return answers.stream()
                .anyMatch(answer ->
                        answer.isMemberOf(owner) && !answer.listStores(shardId).isEmpty());
    }

    private void planMove(MovePlan move) {
        for (GroupRoute route : List.of(move.source(), move.target())) {
            Answer answer = requireGroupState(route.groupId());
            ShardView view = answer == null || isRecovering(answer) ? null : answer.findView(move.shardId());
            if (answer != null && view != null && isUndecided(view, move)) {
                undecidedMoves.add(new UndecidedMove(move, answer.group(), view));
            }
        }
    }

    private boolean isHandoffUnactivated(ShardRoute route, Answer target, List<MovePlan> moves) {
        ShardView view = target.findView(route.shardId());
        return (view == null || view.route().generation() < route.generation())
                && moves.stream()
                        .anyMatch(move -> move.source().groupId() == group.id
                                && move.target().groupId() == route.groupId());
    }

    /** Returns whether the shard has lost nothing, as when a group with an intact log abandons another shard. */
    private boolean isIntact(ShardRoute route, ShardCopy copy) {
        ShardView view = primary.findView(route.shardId());
        return candidates.stream()
                                .filter(candidate -> candidate.node().isVerified())
                                .count()
                        >= 2
                && primary.holdings().isKeptLogCertain()
                && route.groupId() == group.id
                && view != null
                && view.route().equals(route)
                && view.storeMoveId() == copy.storeMoveId()
                && view.sequence() == copy.sequence()
                && !copy.needsFetch();
    }

    /** Only a member's own group can keep its uncommitted entries, so among recovering groups the one that keeps most owns the shard. */
    private Group chooseOwner(int shardId, Answer preferred) {
        Answer best = preferred;
        long bestSequence = findBestSequence(shardId, preferred);
        for (Answer holder : answers) {
            long heldSequence = holder.listStores(shardId).stream()
                    .mapToLong(StoreView::sequence)
                    .max()
                    .orElse(-1);
            Answer other = heldSequence > bestSequence && holder.memberGroup() != null
                    ? requireGroupState(holder.group().id)
                    : null;
            if (other != null && isRecovering(other) && findBestSequence(shardId, other) > bestSequence) {
                best = other;
                bestSequence = findBestSequence(shardId, other);
            }
        }
        return best.group();
    }

    /** Another group cannot use this group's copies, because this recovery deletes them if that group gets the shard. */
    private long findBestSequence(int shardId, Answer appointee) {
        List<Answer> holders = answers.stream()
                .filter(holder -> appointee.group().equals(group) || !holder.isMemberOf(group))
                .toList();
        ShardCopy copy = ShardCopy.findBestCopy(shardId, appointee, holders);
        return copy == null ? -1 : copy.sequence();
    }

    private boolean isRecovering(Answer answer) {
        return answer.group().equals(group) || answer.group().isRecovering();
    }

    private boolean involvesGroup(MovePlan move) {
        return move.source().groupId() == group.id || move.target().groupId() == group.id;
    }

    /** Lists the moves that anyone considers unfinished, and that lead to {@code route} or away from it. */
    private List<MovePlan> listCurrentMoves(Shard shard, ShardRoute route) {
        return Stream.concat(
                        shard.getMoves().stream().map(Move::getPlan),
                        streamViews(primariesByGroupId.values(), shard.id)
                                .flatMap(view -> Stream.ofNullable(view.plan())))
                .filter(plan -> plan.generation() >= route.generation()
                        || (plan.generation() + 1 == route.generation()
                                && plan.target().groupId() == route.groupId()))
                .distinct()
                .toList();
    }

    private static boolean isUndecided(ShardView view, MovePlan move) {
        return move.equals(view.plan())
                && (view.moveRole() != MoveRole.SOURCE_AFTER_HANDOFF || view.hasUncommittedWrites());
    }

    private @Nullable Answer requireGroupState(int groupId) {
        Answer answer = primariesByGroupId.get(groupId);
        if (answer == null && !state.isRemoved(groupId)) {
            awaitedGroupIds.add(groupId);
        }
        return answer;
    }

    private static Stream<ShardView> streamViews(Collection<Answer> answers, int shardId) {
        return answers.stream().flatMap(answer -> Stream.ofNullable(answer.findView(shardId)));
    }

    /** Includes the views of the shard's ancestors. */
    private static Stream<ShardView> streamHistoryViews(Collection<Answer> answers, int shardId) {
        return ShardIds.streamPath(shardId).boxed().flatMap(id -> streamViews(answers, id));
    }
}
