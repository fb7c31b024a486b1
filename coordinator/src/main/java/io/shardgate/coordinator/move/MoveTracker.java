package io.shardgate.coordinator.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.coordinator.metadata.MoveRecord;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.MoveShard;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.message.ControlMessage.AbortMove;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.ControlMessage.StartMove;
import io.shardgate.core.message.DataMessage.RouteReply;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ClusterIds;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and aborts moves, and follows them and the shard map through the primaries' shard reports. A report holds
 * committed state, so it may be outdated but is never wrong.
 */
public final class MoveTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveTracker.class);
    private static final long RESEND_INTERVAL_MILLIS = 80;

    /** Includes the shard, because lost metadata can issue one ID for two shards. */
    private record MoveKey(long moveId, int shardId) {
        static final Comparator<MoveKey> ORDER =
                Comparator.comparingLong(MoveKey::moveId).thenComparingInt(MoveKey::shardId);

        MoveKey(MovePlan plan) {
            this(plan.moveId(), plan.shardId());
        }
    }

    private final CoordinatorContext context;
    private final ClusterState state;
    public final ShardConflicts conflicts;
    public final SplitTracker splits;
    private final ShardReportBases reportBases;
    private final NavigableMap<MoveKey, Move> moves = new TreeMap<>(MoveKey.ORDER);
    private final NavigableMap<MoveKey, Move> runningMoves = new TreeMap<>(MoveKey.ORDER);
    private final Map<Long, Move> movesByRequestId = new HashMap<>();
    private final ArrayDeque<Move> endedMoves = new ArrayDeque<>();
    private Runnable endListener = () -> {};
    private long highestMoveId;

    public MoveTracker(CoordinatorContext context, ClusterState state, List<MoveRecord> storedMoves) {
        this.context = context;
        this.state = state;
        this.conflicts = new ShardConflicts(state);
        this.splits = new SplitTracker(context, state, conflicts);
        this.reportBases = new ShardReportBases(state);
        storedMoves.stream()
                .sorted(Comparator.comparing(
                        stored -> new MoveKey(stored.summary().plan()), MoveKey.ORDER))
                .forEach(stored -> addMove(stored).setStored(true));
    }

    public void setEndListener(Runnable listener) {
        endListener = listener;
    }

    public Collection<Move> listMoves() {
        return moves.values();
    }

    /** Periodic work must use this instead of {@link #listMoves}, which includes the history. */
    public Collection<Move> listRunningMoves() {
        return runningMoves.values();
    }

    public long getHighestMoveId() {
        return highestMoveId;
    }

    public int countRunningMoves() {
        return runningMoves.size();
    }

    public @Nullable Move findMove(long moveId) {
        Map.Entry<MoveKey, Move> entry = moves.ceilingEntry(new MoveKey(moveId, 0));
        return entry != null && entry.getKey().moveId() == moveId ? entry.getValue() : null;
    }

    public @Nullable Move findMoveByRequest(long requestId) {
        return movesByRequestId.get(requestId);
    }

    /** Returns why a move of {@code shard} to {@code target} must wait, or an empty string. */
    public String findWaitReason(Shard shard, Group target) {
        Group source = state.getGroups().get(shard.getRoute().groupId());
        if (source == null || !source.isServing() || source.getShardReports() == null || !shard.isActivated()) {
            return "shardId=" + shard.id + " is not served by its owner, groupId="
                    + shard.getRoute().groupId();
        } else if (splits.isSplitting(shard)) {
            return "shardId=" + shard.id + " is being split";
        } else if (!target.isHealthy()) {
            return "target groupId=" + target.id + " is not healthy: " + target.describeProblem();
        } else if (ClusterIds.hasPools(state.getClusterId())
                && !target.hasCommittedPools(state.getPoolCatalog().withoutProposal())) {
            return "target groupId=" + target.id + " has not stored the current pools";
        }
        return conflicts.isContested(shard.id) ? "two groups claim shardId=" + shard.id : "";
    }

    /** Requires that {@link #findWaitReason} finds none. */
    public Move startMove(MoveShard command, Initiator initiator, long requestId) {
        Shard shard = state.getShard(command.shardId());
        Group source = requireNonNull(state.getGroups().get(shard.getRoute().groupId()));
        Group target = requireNonNull(state.getGroups().get(command.targetGroupId()));
        MovePlan plan = new MovePlan(
                highestMoveId + 1,
                shard.id,
                shard.getRoute().generation(),
                requireNonNull(source.getRoute()),
                requireNonNull(target.getRoute()),
                command.maxFreezeNanos() == 0 ? context.settings.maxFreezeNanos() : command.maxFreezeNanos(),
                command.copyBytesPerSecond() == MoveShard.DEFAULT_COPY_RATE
                        ? context.settings.copyBytesPerSecond()
                        : command.copyBytesPerSecond(),
                command.catchUpBytesPerSecond(),
                isMandatory(initiator, source));
        LOGGER.info(
                "moveId={}: shardId={} from groupId={} to groupId={}, initiator={}",
                plan.moveId(),
                shard.id,
                source.id,
                target.id,
                initiator);
        MoveProgress progress = new MoveProgress(plan, Phase.COPYING, 0, 0, 0, 0, 0, 0, List.of(), "");
        Move move = addMove(new MoveRecord(
                MoveRecord.Summary.fromProgress(progress), requestId, initiator, context.getWallClockMillis(), 0, ""));
        saveAndSend(move);
        return move;
    }

    /** Returns how many recent moves of {@code shard} to {@code target} have ended without changing its generation. */
    public long countAbortedMoves(Shard shard, Group target) {
        return endedMoves.stream()
                .map(Move::getPlan)
                .filter(plan -> plan.shardId() == shard.id
                        && plan.generation() == shard.getRoute().generation()
                        && plan.target().groupId() == target.id)
                .count();
    }

    /** One long freeze costs less than a shard that cannot leave its group, or a disk that fills up. */
    private static boolean isMandatory(Initiator initiator, Group source) {
        return switch (initiator) {
            case DRAIN, POOL -> true;
            case BALANCER -> !CapacityCheck.findLowSpace(source).isEmpty();
            case OPERATOR, UNKNOWN -> false;
        };
    }

    public void abortMove(Move move, String reason) {
        if (move.getAbortReason().isEmpty() && !move.hasEnded()) {
            move.setAbortReason(reason);
            saveAndSend(move);
        }
    }

    /** Returns whether the primary of {@code group} should send its shard reports now. */
    public boolean handlePrimaryHeartbeat(Group group, Heartbeat heartbeat) {
        List<ShardReport> reports = reportBases.completeReports(group, heartbeat);
        if (reports != null) {
            group.setShardReports(reports);
            reports.forEach(report -> highestMoveId = Math.max(highestMoveId, report.highestMoveId()));
            conflicts.compareReports(group, reports);
            reports.forEach(report -> handleReport(group, heartbeat.term(), report));
            endMovesOfDroppedShards(group, reports);
            splits.forgetEndedSwitches(group, heartbeat.term());
            reportBases.updateBase(group, heartbeat, reports);
        }
        for (Move move : group.listOutgoingMoves()) {
            if (context.getMillis() - move.getSentAtMillis() >= RESEND_INTERVAL_MILLIS) {
                sendCommand(move);
            }
        }
        return group.getShardReports() == null || (reports == null && heartbeat.shards() != null);
    }

    public MoveStatus getStatus(Move move) {
        return move.toStatus(move.hasEnded() ? "" : describeBlockingGroup(move.getPlan()));
    }

    private String describeBlockingGroup(MovePlan plan) {
        Group source = state.getGroups().get(plan.source().groupId());
        Group target = state.getGroups().get(plan.target().groupId());
        if (source != null && !source.isServing()) {
            return "source groupId=" + source.id + ": " + source.describeProblem();
        }
        return target != null && !target.isHealthy()
                ? "target groupId=" + target.id + ": " + target.describeProblem()
                : "";
    }

    private void handleReport(Group group, long term, ShardReport report) {
        int shardId = report.route().shardId();
        if (conflicts.isContested(shardId)) {
            return;
        }
        Shard shard = state.findShard(shardId);
        // A served child proves the splits of its ancestors, whose groups may no longer exist.
        if (report.isServed() || (shard != null && !state.hasOtherKnownOwner(shard, group))) {
            state.learnShardRoute(report.route());
        }
        shard = shard == null ? state.findShard(shardId) : shard;
        if (shard == null) {
            if (report.isImporting() && state.isSplit(shardId)) {
                // The source has split the shard after an abort, which this target has yet to learn.
                relayRoute(group, state.getShard(shardId), report);
            }
            return;
        }
        if (report.isServed() && report.route().equals(shard.getRoute())) {
            shard.setActivatedGeneration(shard.getRoute().generation());
            state.recoveryRecords.learnLostRanges(shard.id, report.lostRanges());
            shard.setSequence(report.sequence());
            shard.setSizeBytes(report.sizeBytes());
            if (report.isTrimPending()) {
                shard.setUntrimmedAtMillis(context.getMillis());
            }
            shard.load.addSample(report, term, context.getMillis());
        }
        relayRoute(group, shard, report);
        MoveProgress progress = report.move();
        if (progress != null) {
            handleProgress(shard, progress);
            if (progress.phase() == Phase.SWITCHED) {
                relayOutcome(group, shard, report, progress.plan());
            }
        }
        for (Move move : List.copyOf(shard.getMoves())) {
            MovePlan plan = move.getPlan();
            boolean isReported = progress != null && progress.plan().moveId() == plan.moveId();
            boolean cannotBegin =
                    report.highestMoveId() >= plan.moveId() || report.route().generation() > plan.generation();
            if (plan.source().groupId() == group.id && !isReported && cannotBegin) {
                endUnreportedMove(shard, move);
            }
        }
    }

    private void handleProgress(Shard shard, MoveProgress progress) {
        MovePlan plan = progress.plan();
        Move move = moves.get(new MoveKey(plan));
        if (move != null && !move.hasEnded() && !isSameMove(move.getPlan(), plan)) {
            if (plan.source().groupId() != move.getPlan().source().groupId()) {
                return;
            }
            // Lost metadata has issued the ID twice, and the source began the other move.
            endMove(move, move.getProgress(), Phase.ABORTED, "another move of the shard has moveId=" + plan.moveId());
        }
        if (move == null && !Move.isFinal(progress.phase()) && plan.moveId() > shard.getHighestEndedMoveId()) {
            move = addMove(new MoveRecord(
                    MoveRecord.Summary.fromProgress(progress),
                    0,
                    Initiator.UNKNOWN,
                    context.getWallClockMillis(),
                    0,
                    ""));
            saveAndSend(move);
        }
        if (move == null || move.hasEnded()) {
            return;
        }
        move.setBegun(true);
        if (Move.isFinal(progress.phase())) {
            endMove(move, progress, progress.phase(), progress.reason());
        } else if (move.getProgress().phase() != Phase.SWITCHED || progress.phase() == Phase.SWITCHED) {
            move.setProgress(progress);
        }
    }

    private static boolean isSameMove(MovePlan first, MovePlan second) {
        return first.generation() == second.generation()
                && first.target().groupId() == second.target().groupId();
    }

    /** Sends each group of a move the route of the other, in case every address in the plan has changed. */
    private void relayRoute(Group reporter, Shard shard, ShardReport report) {
        MoveProgress progress = report.move();
        Group other = null;
        if (report.isImporting()) {
            Move move = moves.get(new MoveKey(report.highestMoveId(), shard.id));
            other = state.getGroups()
                    .get(
                            move == null
                                    ? shard.getRoute().groupId()
                                    : move.getPlan().source().groupId());
        } else if (progress != null && !Move.isFinal(progress.phase())) {
            other = state.getGroups().get(progress.plan().target().groupId());
        }
        if (other != null && other.getRoute() != null) {
            reporter.sendToPrimary(new RouteReply(state.getClusterId(), other.getRoute()));
        }
    }

    /** Carries a committed handoff to the target, and its activation back, in case they cannot reach each other. */
    private void relayOutcome(Group source, Shard shard, ShardReport report, MovePlan plan) {
        if (shard.getActivatedGeneration() > plan.generation()) {
            source.sendToPrimary(new ActivationNotice(plan.getIdentity()));
        } else {
            relayHandoff(new HandoffNotice(plan.getIdentity(), report.sequence(), List.of(), report.restartSequence()));
        }
    }

    public void relayHandoff(HandoffNotice notice) {
        Group target = state.getGroups().get(notice.move().targetGroupId());
        if (target != null) {
            target.sendToPrimary(notice);
        }
    }

    /** Ends {@code move} according to the owner that a forced recovery has put into the shard map. */
    public void endMoveOfRecoveredSource(Move move) {
        MovePlan plan = move.getPlan();
        boolean hasMoved = state.getShard(plan.shardId()).getRoute().groupId()
                != plan.source().groupId();
        endMove(
                move,
                move.getProgress(),
                hasMoved ? Phase.COMPLETED : Phase.ABORTED,
                hasMoved ? "" : "the source group was recovered");
    }

    /** After a forced recovery, a source may know nothing of a shard that it handed off. */
    private void endMovesOfDroppedShards(Group group, List<ShardReport> reports) {
        for (Move move : group.listOutgoingMoves()) {
            Shard shard = state.getShard(move.getPlan().shardId());
            if (shard.getRoute().generation() > move.getPlan().generation()
                    && (shard.getRoute().isSplit()
                            || reports.stream()
                                    .noneMatch(report -> report.route().shardId() == shard.id))) {
                Group target = state.getGroups().get(move.getPlan().target().groupId());
                if (target != null && shard.getRoute().equals(createTargetRoute(move.getPlan()))) {
                    // No target reaches this sequence, so the notice only proves the handoff.
                    target.sendToPrimary(new HandoffNotice(move.getPlan().getIdentity(), Long.MAX_VALUE, List.of()));
                }
                endUnreportedMove(shard, move);
            }
        }
    }

    /** Ends a move that the source neither runs nor can begin. */
    private void endUnreportedMove(Shard shard, Move move) {
        MovePlan plan = move.getPlan();
        if (move.getProgress().phase() == Phase.SWITCHED || shard.getRoute().equals(createTargetRoute(plan))) {
            if (shard.getActivatedGeneration() > plan.generation()) {
                endMove(move, move.getProgress(), Phase.COMPLETED, "");
            }
        } else {
            String reason =
                    move.getAbortReason().isEmpty() ? "a later move of the shard superseded it" : move.getAbortReason();
            endMove(move, move.getProgress(), Phase.ABORTED, reason);
        }
    }

    private static ShardRoute createTargetRoute(MovePlan plan) {
        return new ShardRoute(
                plan.shardId(), plan.generation() + 1, plan.target().groupId());
    }

    private void endMove(Move move, MoveProgress last, Phase phase, String reason) {
        MovePlan plan = move.getPlan();
        Shard shard = state.getShard(plan.shardId());
        runningMoves.remove(new MoveKey(plan));
        shard.removeMove(move);
        shard.setLastMoveEndedAtMillis(context.getMillis());
        listGroups(plan).forEach(group -> group.removeMove(move));
        move.endMove(last, phase, reason);
        if (phase == Phase.COMPLETED) {
            state.learnShardRoute(createTargetRoute(plan));
            shard.setActivatedGeneration(Math.max(shard.getActivatedGeneration(), plan.generation() + 1));
            context.metrics.completedMoves.accept(1);
            context.metrics.moveNanos.accept(MILLISECONDS.toNanos(move.getDurationMillis()));
        } else {
            context.metrics.abortedMoves.accept(1);
        }
        move.getProgress().freezeNanos().forEach(context.metrics.freezeNanos::accept);
        LOGGER.info("moveId={}: {} after {} ms {}", plan.moveId(), phase, move.getDurationMillis(), reason);
        context.writer.putEntry(move.toRecord());
        addToHistory(move, shard);
        endListener.run();
    }

    private Move addMove(MoveRecord stored) {
        Move move = new Move(context, stored);
        MovePlan plan = move.getPlan();
        Shard shard = state.getShard(plan.shardId());
        moves.put(new MoveKey(plan), move);
        highestMoveId = Math.max(highestMoveId, plan.moveId());
        if (move.requestId != 0) {
            movesByRequestId.put(move.requestId, move);
        }
        if (move.hasEnded()) {
            addToHistory(move, shard);
        } else {
            runningMoves.put(new MoveKey(plan), move);
            shard.addMove(move);
            listGroups(plan).forEach(group -> group.addMove(move));
        }
        return move;
    }

    private void addToHistory(Move move, Shard shard) {
        shard.setHighestEndedMoveId(
                Math.max(shard.getHighestEndedMoveId(), move.getPlan().moveId()));
        endedMoves.add(move);
        if (endedMoves.size() > context.settings.moveHistorySize()) {
            Move oldest = endedMoves.remove();
            moves.remove(new MoveKey(oldest.getPlan()));
            if (movesByRequestId.remove(oldest.requestId) != null) {
                state.requestLog.finishRequest(oldest.requestId, new AdminResult.Move(getStatus(oldest)));
            }
            context.writer.deleteEntry(oldest.toRecord());
        }
    }

    private List<Group> listGroups(MovePlan plan) {
        return Stream.of(plan.source(), plan.target())
                .flatMap(route -> Stream.ofNullable(state.getGroups().get(route.groupId())))
                .toList();
    }

    private void saveAndSend(Move move) {
        context.writer.putEntry(move.toRecord());
        context.writer.runWhenDurable(() -> {
            move.setStored(true);
            sendCommand(move);
        });
    }

    private void sendCommand(Move move) {
        Group source = state.getGroups().get(move.getPlan().source().groupId());
        if (source == null || !move.isStored() || move.hasEnded()) {
            return;
        }
        move.setSentAtMillis(context.getMillis());
        if (!move.getAbortReason().isEmpty()) {
            source.sendToPrimary(new AbortMove(move.getPlan(), move.getAbortReason()));
        } else if (!move.hasBegun()) {
            source.sendToPrimary(new StartMove(move.getPlan()));
        }
    }
}
