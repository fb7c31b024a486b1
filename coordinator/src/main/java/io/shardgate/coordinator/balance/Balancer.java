package io.shardgate.coordinator.balance;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.balance.BalanceModel.GroupEstimate;
import io.shardgate.coordinator.balance.BalanceModel.ShardEstimate;
import io.shardgate.coordinator.move.MoveTargets;
import io.shardgate.coordinator.move.MoveTracker;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.HostCopies;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.coordinator.state.SustainedLoad;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BalancerPlan;
import io.shardgate.core.admin.BalancerPlan.PlannedMove;
import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.message.MapMessage.TrafficReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.MoveProgress.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    /** The reasons to move shards within a region, by priority. */
    private enum Goal {
        SPACE("a disk is nearly full"),
        LOAD("the sustained load is uneven"),
        SIZE("the shards are spread unevenly");

        final String problem;

        Goal(String problem) {
            this.problem = problem;
        }

        BalancePlanner createPlanner(BalanceModel model) {
            return switch (this) {
                case SPACE -> new SpacePlanner(model);
                case LOAD -> new LoadPlanner(model);
                case SIZE -> new SizePlanner(model);
            };
        }
    }

    /** The groups without a region are balanced with each other, as the empty {@code region}. */
    private record RegionalGoal(String region, Goal goal) {
        String describeProblem() {
            return goal.problem + (region.isEmpty() ? "" : " in region " + region);
        }
    }

    private static final class Hysteresis {
        long satisfiedAtMillis;
        long activeUntilMillis = Long.MIN_VALUE;
        boolean isActive;
    }

    private final Map<RegionalGoal, Hysteresis> hysteresesByGoal = new HashMap<>();
    private final CoordinatorContext context;
    private final ClusterState state;
    private final MoveTracker tracker;
    private final LoadSampler sampler;
    private String lastDecision = "no decision yet";
    private @Nullable Rebalance rebalance;

    public Balancer(CoordinatorContext context, ClusterState state, MoveTracker tracker) {
        this.context = context;
        this.state = state;
        this.tracker = tracker;
        this.sampler = new LoadSampler(context, state);
    }

    public void handleTrafficReport(Peer router, TrafficReport report) {
        sampler.origins.recordReport(router, report, context.getMillis());
    }

    /** Starts or joins a rebalance, and returns its progress or result. */
    public AdminResult pollRebalance(long requestId) {
        if (rebalance == null || !(isRebalancing() || rebalance.hasResultFor(requestId))) {
            rebalance = new Rebalance(context.getMillis());
        }
        return rebalance.pollResult(requestId, context.getMillis());
    }

    private boolean isRebalancing() {
        return rebalance != null && rebalance.isRunning(context.getMillis());
    }

    void runRound() {
        sampler.closeIntervalIfDue();
        Map<String, BalanceModel> models = createModels();
        if (state.getRecord().isBalancerEnabled()) {
            new RegionPlanner(models, sampler.origins).planMoves();
        }
        List<String> waitReasons = new ArrayList<>();
        models.forEach((region, model) -> listGoals(region).forEach(goal -> waitReasons.add(pursueGoal(goal, model))));
        if (countOwnMoves() == 0) {
            lastDecision = waitReasons.stream()
                    .filter(reason -> !reason.isEmpty())
                    .findFirst()
                    .orElseGet(() -> describeMeasurement("no move is needed"));
        }
        HostCopies copies = HostCopies.countRebuildsAndMoves(context, state);
        listPlannedMoves(models).forEach(planned -> startMove(planned, copies));
        if (isRebalancing()) {
            requireNonNull(rebalance).finishRound(state.getGroups().values(), waitReasons);
        }
        // A group that is down is missing from its model, together with its shards.
        if (sampler.getRemainingWarmUpMillis() == 0
                && state.getGroups().values().stream()
                        .allMatch(group -> group.isServing()
                                && (!group.isDraining() || group.getShardIds().isEmpty()))) {
            models.values()
                    .forEach(model ->
                            startSplits(new SplitPlanner(state, model, context.getMillis()).planSplitsForSize()));
        }
    }

    /** Plans to the end, as if the present state had lasted and each move completed. Changes nothing. */
    public BalancerPlan previewMoves() {
        Map<String, BalanceModel> models = createModels();
        do {
            models.values().forEach(model -> model.completeMoves(context.settings.maxMovesPerGroup()));
        } while (listPlannedMoves(models).size() < MAX_PREVIEW_MOVE_COUNT
                && new RegionPlanner(models, sampler.origins).planMoves());
        String summary = "no move is needed";
        for (Map.Entry<String, BalanceModel> region : models.entrySet()) {
            BalanceModel model = region.getValue();
            for (RegionalGoal goal : listGoals(region.getKey())) {
                BalancePlanner planner = goal.goal().createPlanner(model);
                boolean needsMoves = planner.needsMoves(getHysteresis(goal).isActive);
                while (needsMoves && listPlannedMoves(models).size() < MAX_PREVIEW_MOVE_COUNT) {
                    int formerCount = model.plannedMoves.size();
                    planner.planMoves(true);
                    model.completeMoves(context.settings.maxMovesPerGroup());
                    needsMoves = model.plannedMoves.size() > formerCount && planner.needsMoves(true);
                    summary = describeImpasse(goal);
                }
            }
        }
        List<PlannedMove> moves = listPlannedMoves(models);
        if (!moves.isEmpty()) {
            summary = "the balancer would " + (moves.size() < MAX_PREVIEW_MOVE_COUNT ? "make " : "begin with ")
                    + moves.size() + " moves if the present state lasts";
        }
        return new BalancerPlan(moves, describeMeasurement(summary));
    }

    /** Returns the highest ratio of a group's load to the mean of its region. Uses the current load, not the sustained one. */
    public double getImbalance() {
        return listGroups()
                .collect(Collectors.groupingBy(
                        Balancer::getRegionKey, Collectors.summarizingDouble(this::sumCurrentLoad)))
                .values()
                .stream()
                .mapToDouble(loads -> loads.getMax() < 1 ? 1 : loads.getMax() / loads.getAverage())
                .max()
                .orElse(1);
    }

    public BalancerStatus getStatus() {
        boolean isEnabled = state.getRecord().isBalancerEnabled();
        return new BalancerStatus(
                isEnabled,
                getImbalance(),
                countOwnMoves(),
                isEnabled ? lastDecision : "the balancer is off",
                state.shardPins.listShardIds(),
                state.getRecord().isSplitEnabled());
    }

    /** A full disk cannot wait until the load is known. */
    private List<RegionalGoal> listGoals(String region) {
        return Stream.of(Goal.values())
                .filter(goal -> goal == Goal.SPACE || isRebalancing() || sampler.getRemainingWarmUpMillis() == 0)
                .map(goal -> new RegionalGoal(region, goal))
                .toList();
    }

    private Hysteresis getHysteresis(RegionalGoal goal) {
        return hysteresesByGoal.computeIfAbsent(goal, _ -> new Hysteresis());
    }

    /** Plans the moves that are due. Returns why needed moves were not planned, or an empty string. */
    private String pursueGoal(RegionalGoal goal, BalanceModel model) {
        BalancePlanner planner = goal.goal().createPlanner(model);
        Hysteresis hysteresis = getHysteresis(goal);
        List<Move> runningMoves = state.getGroups().values().stream()
                .filter(group ->
                        !group.getMoves().isEmpty() && getRegionKey(group).equals(goal.region()))
                .flatMap(group -> group.getMoves().stream())
                .toList();
        boolean isEnabled = state.getRecord().isBalancerEnabled() || isRebalancing();
        if (goal.goal() == Goal.LOAD && state.getRecord().isBalancerEnabled() && isAwaitingSplit(model)) {
            return "waiting for a split, and for the load of its children";
        }
        // A source frees its space some time after the end of a move, so each further move for space waits again.
        // The sustained load shows the effect of a step only later, and one noisy round must not end the balancing.
        boolean hasRecentStep = goal.goal() == Goal.LOAD && context.getMillis() < hysteresis.activeUntilMillis;
        boolean wasActive = (hysteresis.isActive || hasRecentStep || isRebalancing()) && goal.goal() != Goal.SPACE;
        hysteresis.isActive =
                wasActive && isEnabled && runningMoves.stream().anyMatch(move -> move.initiator == Initiator.BALANCER);
        if (!planner.needsMoves(wasActive)) {
            hysteresis.satisfiedAtMillis = context.getMillis();
            return "";
        }
        long remainingMillis = hysteresis.satisfiedAtMillis + getStartDelayMillis(goal.goal()) - context.getMillis();
        if (!isEnabled || (!wasActive && remainingMillis > 0)) {
            return goal.describeProblem() + "; moves start if that lasts another " + Math.max(1, remainingMillis / 1000)
                    + " s";
        }
        int formerCount = model.plannedMoves.size();
        boolean isIdle = runningMoves.isEmpty() && formerCount == 0;
        planner.planMoves(isIdle);
        if (model.plannedMoves.size() == formerCount
                && !(isIdle
                        && goal.goal() == Goal.LOAD
                        && startSplits(new SplitPlanner(state, model, context.getMillis()).planSplitsForLoad()))) {
            return isIdle ? describeImpasse(goal) : "waiting for running moves";
        }
        hysteresis.isActive = true;
        hysteresis.activeUntilMillis = context.getMillis() + getCooldownMillis();
        hysteresis.satisfiedAtMillis = context.getMillis();
        return "";
    }

    /** The sustained loads have lasted already, but those of different shards follow one shift an interval apart. */
    private long getStartDelayMillis(Goal goal) {
        return switch (goal) {
            case SPACE -> MIN_DELAY_MILLIS;
            case LOAD -> sampler.getIntervalMillis() * 3 / 2;
            case SIZE -> getCooldownMillis();
        };
    }

    private long getCooldownMillis() {
        return Math.max(MIN_DELAY_MILLIS, sampler.getPersistenceMillis());
    }

    private static String describeImpasse(RegionalGoal goal) {
        return goal.describeProblem() + ", but no permitted move would help enough";
    }

    private String describeMeasurement(String decision) {
        long remainingMillis = sampler.getRemainingWarmUpMillis();
        return remainingMillis > 0
                ? "measuring the load for another " + Math.ceilDiv(remainingMillis, 1000) + " s"
                : decision + "; a change of load counts after " + sampler.getPersistenceMillis() / 1000 + " s";
    }

    private void startMove(PlannedMove planned, HostCopies copies) {
        List<Group> groups = Stream.of(planned.sourceGroupId(), planned.targetGroupId())
                .map(state.getGroups()::get)
                .toList();
        // An earlier move of this round may have used the target's last file descriptors.
        if (isEligibleTarget(planned.shardId(), planned.targetGroupId())
                && groups.stream().allMatch(copies::canAddCopy)) {
            groups.forEach(copies::addCopy);
            if (isRebalancing()) {
                requireNonNull(rebalance).countStartedMove();
            }
            lastDecision = "moving shardId=" + planned.shardId() + " to groupId=" + planned.targetGroupId() + ": "
                    + planned.reason();
            LOGGER.info("{}", lastDecision);
            tracker.startMove(new MoveShard(planned.shardId(), planned.targetGroupId()), Initiator.BALANCER, 0);
        }
    }

    /** Returns whether any split has started. */
    private boolean startSplits(Stream<SplitPlanner.PlannedSplit> splits) {
        boolean hasStarted = false;
        for (SplitPlanner.PlannedSplit split : splits.toList()) {
            Shard shard = split.shard();
            if (state.getRecord().isBalancerEnabled()
                    && state.getRecord().isSplitEnabled()
                    && !state.shardPins.isPinned(shard.id)
                    && !wouldMoveAgain(shard.id, shard.getRoute().groupId())
                    && tracker.splits.tryStartAutomaticSplit(shard)) {
                LOGGER.info("shardId={} needs a split: {}", shard.id, split.reason());
                hasStarted = true;
            }
        }
        return hasStarted;
    }

    private boolean isAwaitingSplit(BalanceModel model) {
        return model.sortGroups(group -> group.load).stream()
                .flatMap(group -> group.shards.stream())
                .map(shard -> state.getShard(shard.shardId()))
                .anyMatch(shard -> tracker.splits.isSplitting(shard) || shard.load.sustained.isEstimated());
    }

    private boolean isEligibleTarget(int shardId, int groupId) {
        Group target = requireNonNull(state.getGroups().get(groupId));
        return tracker.findWaitReason(state.getShard(shardId), target).isEmpty()
                && MoveTargets.findRefusal(state, state.getShard(shardId), target)
                        .isEmpty();
    }

    /** Returns whether the shard would soon follow its traffic from {@code groupId} to another region. */
    private boolean wouldMoveAgain(int shardId, int groupId) {
        TrafficOrigins.Majority majority = sampler.origins.findMajority(shardId);
        return majority != null
                && !requireNonNull(state.getGroups().get(groupId)).isInRegion(majority.region())
                && RegionRules.listReceivingGroups(state, majority.region()).stream()
                        .anyMatch(group -> isEligibleTarget(shardId, group.id));
    }

    private int countOwnMoves() {
        return (int) tracker.listRunningMoves().stream()
                .filter(move -> move.initiator == Initiator.BALANCER)
                .count();
    }

    /** Leaves out the groups whose load is unknown, and those that are draining. */
    private Stream<Group> listGroups() {
        return state.getGroups().values().stream()
                .filter(group -> !group.isDraining() && group.getShardReports() != null && group.isServing());
    }

    private double sumCurrentLoad(Group group) {
        return group.getShardIds().stream()
                .mapToDouble(shardId -> state.getShard(shardId).load.getOperationsPerSecond())
                .sum();
    }

    private static String getRegionKey(Group group) {
        return Objects.requireNonNullElse(group.findRegion(), "");
    }

    private static List<PlannedMove> listPlannedMoves(Map<String, BalanceModel> models) {
        return models.values().stream()
                .flatMap(model -> model.plannedMoves.stream())
                .toList();
    }

    /** Returns one model for each region. */
    private Map<String, BalanceModel> createModels() {
        Map<Integer, GroupEstimate> estimates = new TreeMap<>();
        HostCopies copies = HostCopies.countRebuildsAndMoves(context, state);
        listGroups().forEach(group -> estimates.put(group.id, estimateGroup(group, copies)));
        long cooldownMillis =
                isRebalancing() ? context.getMillis() - requireNonNull(rebalance).startMillis : getCooldownMillis();
        boolean usesCurrentLoad = isRebalancing();
        for (Shard shard : state.getShards()) {
            int groupId = shard.getMoves().isEmpty()
                    ? shard.getRoute().groupId()
                    : shard.getMoves().getLast().getPlan().target().groupId();
            boolean isMovable = shard.getMoves().isEmpty()
                    && shard.isActivated()
                    && !state.shardPins.isPinned(shard.id)
                    && context.getMillis() - shard.getLastMoveEndedAtMillis() >= cooldownMillis;
            GroupEstimate estimate = estimates.get(groupId);
            if (estimate != null) {
                SustainedLoad load = shard.load.sustained;
                estimate.addShard(new ShardEstimate(
                        shard.id,
                        usesCurrentLoad ? shard.load.getOperationsPerSecond() : load.getSustainedRate(),
                        usesCurrentLoad ? shard.load.getOperationsPerSecond() : load.getLatestRate(),
                        shard.getSizeBytes(),
                        isMovable));
            }
        }
        Map<String, BalanceModel> models = new TreeMap<>();
        listGroups()
                .collect(Collectors.groupingBy(Balancer::getRegionKey))
                .forEach((region, groups) -> models.put(
                        region,
                        new BalanceModel(
                                groups.stream()
                                        .map(group -> requireNonNull(estimates.get(group.id)))
                                        .toList(),
                                sampler.getMinLoad(),
                                (shard, target) -> isEligibleTarget(shard.shardId(), target.groupId)
                                        && !wouldMoveAgain(shard.shardId(), target.groupId))));
        return models;
    }

    private GroupEstimate estimateGroup(Group group, HostCopies copies) {
        GroupEstimate estimate = new GroupEstimate(
                group.id,
                copies.canAddCopy(group)
                        ? context.settings.maxMovesPerGroup() - group.getMoves().size()
                        : 0);
        group.listNodes(Node::isRunning).stream()
                .flatMap(node -> Stream.ofNullable(node.getHeartbeat().capacity()))
                .min(Comparator.comparingLong(capacity -> capacity.freeBytes() - capacity.minFreeBytes()))
                .ifPresent(capacity -> {
                    estimate.freeBytes = capacity.freeBytes();
                    estimate.minFreeBytes = capacity.minFreeBytes();
                });
        for (Move move : group.getMoves()) {
            long sizeBytes = state.getShard(move.getPlan().shardId()).getSizeBytes();
            if (move.getPlan().source().groupId() == group.id) {
                estimate.freeBytes += sizeBytes;
            } else if (move.getProgress().phase() == Phase.COPYING) {
                estimate.freeBytes -= Math.max(0, sizeBytes - move.getProgress().copiedBytes());
            }
        }
        return estimate;
    }
}
