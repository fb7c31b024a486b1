package io.shardgate.coordinator.balance;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import io.shardgate.coordinator.move.MoveTargets;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.coordinator.state.SustainedLoad;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.BalancerPlan;
import io.shardgate.core.admin.BalancerPlan.PlannedMove;
import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to balance, and starts the planners' moves. It is off by default, because each move costs a copy of the
 * shard; turn it on where load shifts between shards. It measures while it is off too. See journal/balancer.md.
 */
public final class Balancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Balancer.class);
    private static final int MAX_PREVIEW_MOVE_COUNT = 200;
    private static final long MIN_DELAY_MILLIS = 20_000;

    /** One reason to move shards, and its hysteresis. */
    private static final class Goal {
        final String problem;
        final Function<BalanceModel, BalancePlanner> plannerFactory;
        long satisfiedAtMillis;
        boolean isActive;

        Goal(String problem, Function<BalanceModel, BalancePlanner> plannerFactory) {
            this.problem = problem;
            this.plannerFactory = plannerFactory;
        }
    }

    private final Goal spaceGoal = new Goal("a disk is nearly full", SpacePlanner::new);
    private final Goal loadGoal = new Goal("the sustained load is uneven", LoadPlanner::new);
    private final Goal sizeGoal = new Goal("the shards are spread unevenly", SizePlanner::new);
    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final LoadSampler sampler;
    private String lastDecision = "no decision yet";

    public Balancer(CoordinatorContext context, ClusterState state, MoveTracker tracker) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.sampler = new LoadSampler(context, state);
    }

    void runRound() {
        sampler.closeIntervalIfDue();
        BalanceModel model = createModel();
        boolean wasMoving = countOwnMoves() > 0;
        String waitReason = "";
        for (Goal goal : listGoals()) {
            String goalWaitReason = pursueGoal(goal, model, wasMoving);
            waitReason = waitReason.isEmpty() ? goalWaitReason : waitReason;
        }
        if (!wasMoving) {
            lastDecision = waitReason.isEmpty() ? describeMeasurement("no move is needed") : waitReason;
        }
        model.plannedMoves.forEach(this::startMove);
    }

    /** Plans to the end, as if the present state had lasted and each move completed. Changes nothing. */
    public BalancerPlan previewMoves() {
        BalanceModel model = createModel();
        model.completeMoves(context.settings.maxMovesPerGroup());
        String summary = "no move is needed";
        for (Goal goal : listGoals()) {
            BalancePlanner planner = goal.plannerFactory.apply(model);
            boolean needsMoves = planner.needsMoves(goal.isActive);
            while (needsMoves && model.plannedMoves.size() < MAX_PREVIEW_MOVE_COUNT) {
                int formerCount = model.plannedMoves.size();
                planner.planMoves(true);
                model.completeMoves(context.settings.maxMovesPerGroup());
                needsMoves = model.plannedMoves.size() > formerCount && planner.needsMoves(true);
                summary = describeImpasse(goal);
            }
        }
        int moveCount = model.plannedMoves.size();
        if (moveCount > 0) {
            summary = "the balancer would " + (moveCount < MAX_PREVIEW_MOVE_COUNT ? "make " : "begin with ") + moveCount
                    + " moves if the present state lasts";
        }
        return new BalancerPlan(List.copyOf(model.plannedMoves), describeMeasurement(summary));
    }

    /** Uses the current load, as the status shows it, and not the sustained one. */
    public double getImbalance() {
        DoubleSummaryStatistics loads = listGroups()
                .mapToDouble(group -> group.getShardIds().stream()
                        .mapToDouble(
                                shardId -> state.getShards().get(shardId).load.getOperationsPerSecond())
                        .sum())
                .summaryStatistics();
        return loads.getMax() < 1 ? 1 : loads.getMax() / loads.getAverage();
    }

    public BalancerStatus getStatus() {
        boolean isEnabled = state.getRecord().isBalancerEnabled();
        return new BalancerStatus(
                isEnabled,
                getImbalance(),
                countOwnMoves(),
                isEnabled ? lastDecision : "the balancer is off",
                state.shardPins.listShardIds());
    }

    /** Returns the goals by priority. A full disk cannot wait until the load is known. */
    private List<Goal> listGoals() {
        return sampler.getRemainingWarmUpMillis() > 0 ? List.of(spaceGoal) : List.of(spaceGoal, loadGoal, sizeGoal);
    }

    /** Plans the moves that are due. Returns why needed moves were not planned, or an empty string. */
    private String pursueGoal(Goal goal, BalanceModel model, boolean wasMoving) {
        BalancePlanner planner = goal.plannerFactory.apply(model);
        boolean isEnabled = state.getRecord().isBalancerEnabled();
        // A source frees its space some time after the end of a move, so each further move for space waits again.
        boolean wasActive = goal.isActive && !goal.equals(spaceGoal);
        goal.isActive = wasActive && wasMoving && isEnabled;
        if (!planner.needsMoves(wasActive)) {
            goal.satisfiedAtMillis = context.getMillis();
            return "";
        }
        long remainingMillis = goal.satisfiedAtMillis + getStartDelayMillis(goal) - context.getMillis();
        if (!isEnabled || (!wasActive && remainingMillis > 0)) {
            return goal.problem + "; moves start if that lasts another " + Math.max(1, remainingMillis / 1000) + " s";
        }
        int formerCount = model.plannedMoves.size();
        boolean isIdle = tracker.countRunningMoves() + formerCount == 0;
        planner.planMoves(isIdle);
        if (model.plannedMoves.size() == formerCount) {
            return isIdle ? describeImpasse(goal) : "waiting for running moves";
        }
        goal.isActive = true;
        goal.satisfiedAtMillis = context.getMillis();
        return "";
    }

    /** The sustained loads have lasted already, but those of different shards follow one shift an interval apart. */
    private long getStartDelayMillis(Goal goal) {
        if (goal.equals(loadGoal)) {
            return sampler.getIntervalMillis() * 3 / 2;
        }
        return goal.equals(spaceGoal) ? MIN_DELAY_MILLIS : getCooldownMillis();
    }

    private long getCooldownMillis() {
        return Math.max(MIN_DELAY_MILLIS, sampler.getPersistenceMillis());
    }

    private static String describeImpasse(Goal goal) {
        return goal.problem + ", but no permitted move would help enough";
    }

    private String describeMeasurement(String decision) {
        long remainingMillis = sampler.getRemainingWarmUpMillis();
        return remainingMillis > 0
                ? "measuring the load for another " + Math.ceilDiv(remainingMillis, 1000) + " s"
                : decision + "; a change of load counts after " + sampler.getPersistenceMillis() / 1000 + " s";
    }

    private void startMove(PlannedMove planned) {
        // An earlier move of this round may have used the target's last file descriptors.
        if (isEligibleTarget(planned.shardId(), planned.targetGroupId())) {
            lastDecision = "moving shardId=" + planned.shardId() + " to groupId=" + planned.targetGroupId() + ": "
                    + planned.reason();
            LOGGER.info("{}", lastDecision);
            tracker.startMove(new MoveShard(planned.shardId(), planned.targetGroupId()), Initiator.BALANCER, 0);
        }
    }

    private boolean isEligibleTarget(int shardId, int groupId) {
        Group target = requireNonNull(state.getGroups().get(groupId));
        return target.isHealthy()
                && MoveTargets.findRefusal(state, state.getShards().get(shardId), target)
                        .isEmpty();
    }

    private int countOwnMoves() {
        return (int) tracker.listMoves().stream()
                .filter(move -> move.initiator == Initiator.BALANCER && !move.hasEnded())
                .count();
    }

    /** Leaves out the groups whose load is unknown, and those that are draining. */
    private Stream<Group> listGroups() {
        return state.getGroups().values().stream()
                .filter(group -> !group.isDraining() && group.getShardReports() != null && group.isServing());
    }

    private BalanceModel createModel() {
        Map<Integer, GroupEstimate> estimates = new TreeMap<>();
        listGroups().forEach(group -> estimates.put(group.id, estimateGroup(group)));
        for (Shard shard : state.getShards()) {
            int groupId = shard.getMoves().isEmpty()
                    ? shard.getRoute().groupId()
                    : shard.getMoves().getLast().getPlan().target().groupId();
            boolean isMovable = shard.getMoves().isEmpty()
                    && shard.isActivated()
                    && !state.shardPins.isPinned(shard.id)
                    && context.getMillis() - shard.getLastMoveEndedAtMillis() >= getCooldownMillis();
            GroupEstimate estimate = estimates.get(groupId);
            if (estimate != null) {
                SustainedLoad load = shard.load.sustained;
                estimate.addShard(new ShardEstimate(
                        shard.id, load.getSustainedRate(), load.getLatestRate(), shard.getSizeBytes(), isMovable));
            }
        }
        return new BalanceModel(
                List.copyOf(estimates.values()),
                sampler.getMinLoad(),
                (shard, target) -> isEligibleTarget(shard.shardId(), target.groupId));
    }

    private GroupEstimate estimateGroup(Group group) {
        GroupEstimate estimate = new GroupEstimate(
                group.id, context.settings.maxMovesPerGroup() - group.getMoves().size());
        group.listNodes(Node::isRunning).stream()
                .flatMap(node -> Stream.ofNullable(node.getHeartbeat().capacity()))
                .min(Comparator.comparingLong(capacity -> capacity.freeBytes() - capacity.minFreeBytes()))
                .ifPresent(capacity -> {
                    estimate.freeBytes = capacity.freeBytes();
                    estimate.minFreeBytes = capacity.minFreeBytes();
                });
        for (Move move : group.getMoves()) {
            long sizeBytes = state.getShards().get(move.getPlan().shardId()).getSizeBytes();
            if (move.getPlan().source().groupId() == group.id) {
                estimate.freeBytes += sizeBytes;
            } else if (move.getProgress().phase() == Phase.COPYING) {
                estimate.freeBytes -= Math.max(0, sizeBytes - move.getProgress().copiedBytes());
            }
        }
        return estimate;
    }
}
