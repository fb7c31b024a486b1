package io.shardgate.coordinator;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.HoldingsSurvey.Answer;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.RecoveryMessage.MoveRole;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.ShardRoute;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

    /** {@code copy} is null if no running node has one. */
    record KeptShard(ShardRoute route, @Nullable ShardCopy copy) {}

    final List<Answer> candidates;
    final Answer primary;
    final List<KeptShard> keptShards = new ArrayList<>();

    /** The owner of every shard that has a known one, after the recovery. */
    final Map<Integer, ShardRoute> routesByShardId = new TreeMap<>();

    /** The moves that the other group, which serves, has yet to decide. */
    final List<MovePlan> undecidedMoves = new ArrayList<>();

    /** The other groups whose state is needed and unknown. While there is one, the plan is only an estimate. */
    final Set<Integer> awaitedGroupIds = new TreeSet<>();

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
        if (state.recoveryRecords.listAppointments(group).isEmpty()) {
            // The records of moves may be lost as well, so any group may have received a shard.
            state.groups.keySet().forEach(this::requireGroupState);
        }
        state.shards.forEach(this::planShard);
    }

    /** One of two members with data has taken part in every commit, so their better log has missed no term that committed. */
    boolean isKeptLogCertain() {
        return primary.holdings().isKeptLogCertain()
                || candidates.stream()
                                .filter(answer -> !answer.node().heartbeat.isBlank())
                                .count()
                        >= 2;
    }

    /**
     * Returns the ranges that the history of a copy at {@code sequence} has skipped. Each recovery ends its range at a higher
     * sequence than all before, so the list that reaches furthest belongs to that history.
     */
    List<SequenceRange> listEarlierLostRanges(int shardId, long sequence) {
        return Stream.concat(
                        Stream.of(state.recoveryRecords.listLostRanges(shardId)),
                        streamViews(answers, shardId).map(ShardView::lostRanges))
                .map(ranges ->
                        ranges.stream().filter(range -> range.last() < sequence).toList())
                .max(Comparator.comparingLong(
                        ranges -> ranges.isEmpty() ? 0 : ranges.getLast().last()))
                .orElseThrow();
    }

    /** Returns the highest sequence of the shard that anyone knows of, in any history. */
    long findHighestSequence(int shardId) {
        return Stream.of(
                        Stream.of(state.shards.get(shardId).sequence),
                        listEarlierLostRanges(shardId, Long.MAX_VALUE).stream().map(SequenceRange::last),
                        streamViews(answers, shardId).map(ShardView::sequence),
                        answers.stream()
                                .flatMap(answer -> answer.listStores(shardId).stream())
                                .map(StoreView::sequence))
                .flatMap(sequences -> sequences)
                .reduce(0L, Math::max);
    }

    private void planShard(Shard shard) {
        ShardRoute route = streamViews(primariesByGroupId.values(), shard.id)
                .map(ShardView::route)
                .reduce(shard.route, (newest, other) -> other.generation() > newest.generation() ? other : newest);
        if (route.generation() == 0) {
            return;
        }
        List<MovePlan> moves = listCurrentMoves(shard, route);
        routesByShardId.put(shard.id, route);
        if (route.groupId() != group.id && moves.isEmpty()) {
            return;
        }
        ShardCopy copy = ShardCopy.findBestCopy(shard.id, primary, answers);
        int newOwnerId = route.groupId() == group.id ? group.id : -1;
        for (MovePlan move : moves) {
            int otherGroupId = (move.source().groupId() == group.id ? move.target() : move.source()).groupId();
            Answer other = requireGroupState(otherGroupId);
            if (other == null) {
                continue;
            }
            ShardView view = other.findView(shard.id);
            boolean isOtherOwner = route.groupId() == otherGroupId;
            if (!other.group().isRecovering()) {
                if (view != null && isUndecided(view, move)) {
                    undecidedMoves.add(move);
                }
                if (isOtherOwner
                        && move.source().groupId() == group.id
                        && (view == null || view.route().generation() < route.generation())) {
                    // The handoff has committed, but its target has not activated the shard.
                    newOwnerId = group.id;
                }
            } else if (isOtherOwner || route.groupId() == group.id) {
                // Both groups are being recovered, and only the other one can keep its own uncommitted entries.
                long otherSequence = other.listStores(shard.id).stream()
                        .filter(StoreView::isRetained)
                        .mapToLong(StoreView::sequence)
                        .max()
                        .orElse(-1);
                long ownSequence = copy == null ? -1 : copy.sequence();
                newOwnerId = otherSequence > ownSequence || (otherSequence == ownSequence && isOtherOwner)
                        ? otherGroupId
                        : group.id;
            }
        }
        if (newOwnerId >= 0) {
            ShardRoute newRoute = new ShardRoute(shard.id, route.generation() + GENERATION_STEP, newOwnerId);
            routesByShardId.put(shard.id, newRoute);
            if (newOwnerId == group.id) {
                keptShards.add(new KeptShard(newRoute, copy));
            }
        }
    }

    /** Lists the group's moves that anyone considers unfinished, and that lead to {@code route} or away from it. */
    private List<MovePlan> listCurrentMoves(Shard shard, ShardRoute route) {
        return Stream.concat(
                        shard.moves.stream().map(Move::getPlan),
                        streamViews(primariesByGroupId.values(), shard.id)
                                .flatMap(view -> Stream.ofNullable(view.plan())))
                .filter(plan ->
                        plan.source().groupId() == group.id || plan.target().groupId() == group.id)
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

    /** Returns whether the target of {@code move} has logged writes that no copy of its store would include yet. */
    boolean isTargetCommitting(MovePlan move) {
        Answer target = requireNonNull(primariesByGroupId.get(move.target().groupId()));
        return requireNonNull(target.findView(move.shardId())).hasUncommittedWrites();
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
}
