package io.shardgate.storage.move;

import io.shardgate.core.message.Message;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.ExportFailure;
import io.shardgate.core.message.MoveMessage.ExportReply;
import io.shardgate.core.message.MoveMessage.ExportStart;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.MoveMessage.RequestSamples;
import io.shardgate.core.message.MoveMessage.SlowSenderReport;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.TaskScope;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MoveIdentity;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveState;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.MoveInPrepare;
import io.shardgate.storage.log.ControlEntry.MoveOutAbort;
import io.shardgate.storage.log.ControlEntry.MoveOutBegin;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.request.RequestHandler;
import io.shardgate.storage.request.ShardAccess;
import io.shardgate.storage.request.WriteGate;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The moves into and out of a group during one primary's term. It answers for ended moves from committed state. */
public final class MoveManager implements ShardAccess {

    private final MoveContext context;
    private final GroupState state;
    private final TreeMap<Integer, OutgoingMove> outgoingMoves = new TreeMap<>();
    private final TreeMap<Integer, IncomingMove> incomingMoves = new TreeMap<>();
    /** The highest move ID of each shard for which this primary has appended a first entry. */
    private final Map<Integer, Long> appendedMoveIds = new HashMap<>();

    private final Map<Integer, @Nullable MoveProgress> finalProgressByShardId = new HashMap<>();
    private final CoalescedTask tickTask;
    private final TaskScope tasks;

    public MoveManager(
            NodeContext node,
            MemberData data,
            Primary primary,
            RequestHandler requests,
            MoveMetrics metrics,
            Peer self,
            Consumer<Message> coordinatorSender) {
        this.context = new MoveContext(node, data, primary, requests, metrics, self, coordinatorSender);
        this.state = data.state();
        this.tasks = new TaskScope(node.environment());
        this.tickTask = tasks.createCoalescedTask(this::handleTick);
        state.listShards().forEach(this::handleShardChange);
    }

    @Override
    public boolean isActivating(int shardId) {
        IncomingMove move = incomingMoves.get(shardId);
        return move != null && move.isActivationAppended();
    }

    @Override
    public @Nullable WriteGate findGate(int shardId) {
        OutgoingMove move = outgoingMoves.get(shardId);
        return move == null ? null : move.getGate();
    }

    public boolean hasOutgoingMoves() {
        return !outgoingMoves.isEmpty();
    }

    /** Returns the running move out of the group, or else the last one. */
    public @Nullable MoveProgress findProgress(ShardState shard) {
        OutgoingMove move = outgoingMoves.get(shard.getShardId());
        MoveState lastMove = shard.getLastMove();
        if (move != null) {
            return move.getProgress();
        } else if (lastMove == null) {
            return null;
        }
        MoveProgress measured = finalProgressByShardId.get(shard.getShardId());
        return measured != null && measured.plan().equals(lastMove.plan()) ? measured : lastMove.toProgress();
    }

    /** Creates and removes moves so that they match the committed state of {@code shard}. */
    public void handleShardChange(ShardState shard) {
        int shardId = shard.getShardId();
        OutgoingMove outgoing = outgoingMoves.get(shardId);
        IncomingMove incoming = incomingMoves.get(shardId);
        if (outgoing != null && !shard.getPhase().isMoveSource()) {
            outgoingMoves.remove(shardId);
            finalProgressByShardId.put(shardId, outgoing.getFinalProgress());
            outgoing.finishMove();
        } else if (outgoing != null && shard.getPhase() == ShardPhase.HANDED_OFF) {
            outgoing.handleHandoffCommit();
        } else if (outgoing == null && shard.getPhase().isMoveSource()) {
            if (shard.getPhase() == ShardPhase.EXPORTING) {
                RestartSkips.appendSkipIfDue(context.primary(), shard);
            }
            outgoing = new OutgoingMove(context, shard);
            outgoingMoves.put(shardId, outgoing);
            outgoing.handleTick();
        }
        if (incoming != null
                && (!shard.getPhase().isMoveTarget() || incoming.getMoveId() != shard.getHighestMoveId())) {
            incomingMoves.remove(shardId);
            incoming.finishMove();
            incoming = null;
        }
        if (incoming == null && shard.getPhase().isMoveTarget()) {
            incoming = new IncomingMove(context, shard);
            incomingMoves.put(shardId, incoming);
            incoming.handleTick();
        }
        scheduleTick();
    }

    public void handleCommit() {
        outgoingMoves.values().forEach(OutgoingMove::handleCommit);
        incomingMoves.values().forEach(IncomingMove::handleCommit);
    }

    /** Records another group's roles in the moves that involve it. */
    public void updateRoute(GroupRoute route) {
        outgoingMoves.values().forEach(move -> move.updateTargetRoute(route));
        incomingMoves.values().forEach(move -> move.updateSourceRoute(route));
    }

    public void startMove(MovePlan plan) {
        ShardState shard = state.findShard(plan.shardId());
        OutgoingMove move = findOutgoing(plan.shardId(), plan.moveId());
        if (move != null) {
            move.updateTargetRoute(plan.target());
        } else if (shard != null
                && shard.getPhase() == ShardPhase.OWNED
                && shard.getRoute().generation() == plan.generation()
                && plan.target().groupId() != shard.getRoute().groupId()) {
            appendFirstEntry(plan.shardId(), plan.moveId(), new MoveOutBegin(plan));
        }
    }

    public void abortMove(MovePlan plan, String reason) {
        OutgoingMove move = findOutgoing(plan.shardId(), plan.moveId());
        if (move != null) {
            move.abortMove(reason);
        } else {
            preventMove(plan.shardId(), plan.moveId(), MoveState.createAborted(plan, reason));
        }
    }

    public void handleMessage(Peer sender, MoveMessage message) {
        OutgoingMove outgoing = findOutgoing(message.shardId(), message.moveId());
        IncomingMove incoming = incomingMoves.get(message.shardId());
        if (outgoing != null && outgoing.isNamedBy(message)) {
            switch (message) {
                case ImportStatus status -> outgoing.handleImportStatus(sender, status);
                case ExportStart _, ExportReply _, ExportFailure _, SlowSenderReport _ ->
                    outgoing.handleExportMessage(message);
                case ActivationNotice _ -> outgoing.handleActivation();
                default -> {}
            }
        } else if (incoming != null && incoming.isNamedBy(message)) {
            switch (message) {
                case ChangeBatch batch -> incoming.handleChanges(sender, batch);
                case RequestSamples samples -> incoming.handleSamples(samples);
                case MoveOffer offer -> incoming.handleOffer(sender, offer);
                case CopyReply reply -> incoming.handleCopyReply(reply);
                case HandoffNotice notice -> incoming.handleHandoff(notice);
                case AbortNotice _ -> incoming.handleAbort();
                default -> {}
            }
        } else {
            handleMessageWithoutMove(sender, message);
        }
    }

    public void stopMoves() {
        tasks.cancelTasks();
        outgoingMoves.values().forEach(OutgoingMove::stopMove);
        incomingMoves.values().forEach(IncomingMove::stopMove);
    }

    private void handleMessageWithoutMove(Peer sender, MoveMessage message) {
        ShardState shard = state.findShard(message.shardId());
        MoveIdentity move = message.move();
        long generation = shard == null ? 0 : shard.getRoute().generation();
        // A forced recovery ends every move that was planned before it, also those that the group has forgotten.
        boolean hasEnded = (shard != null && message.moveId() <= shard.getHighestMoveId())
                || move.sourceTerm() < state.getRecoveryTerm();
        switch (message) {
            case MoveOffer offer
            when (generation <= move.generation() || hasUndoneRoute(shard, offer))
                    && (shard == null || !shard.getPhase().isOwner()) ->
                appendFirstEntry(offer.shardId(), offer.moveId(), new MoveInPrepare(offer.plan(), offer.lostRanges()));
            case ImportStatus status
            when Format1Handoffs.mayHaveLostHandoff(state, move) -> {
                HandoffNotice notice = Format1Handoffs.createNotice(
                        state, status, context.node().environment().getWallClockMillis());
                if (notice != null) {
                    sender.sendMessage(notice);
                }
            }
            // A handoff stays an outgoing move until its activation has committed, so this one cannot be awaiting it.
            case ImportStatus _ when hasEnded -> sender.sendMessage(new AbortNotice(move));
            case HandoffNotice _ when generation > move.generation() -> sender.sendMessage(new ActivationNotice(move));
            default -> {}
        }
    }

    /** Returns whether the group last held {@code shard} at a sequence that the source has skipped after a restore. */
    private static boolean hasUndoneRoute(@Nullable ShardState shard, MoveOffer offer) {
        return shard != null
                && shard.getPhase() == ShardPhase.ABSENT
                && LostRanges.isSequenceSkipped(offer.lostRanges(), shard.getSequence());
    }

    private void preventMove(int shardId, long moveId, MoveState move) {
        ShardState shard = state.findShard(shardId);
        if (shard != null && shard.getPhase() == ShardPhase.OWNED) {
            appendFirstEntry(shardId, moveId, new MoveOutAbort(shardId, moveId, move));
        }
    }

    /** Appends the first entry of a move, unless the group has seen its ID or a higher one. */
    private void appendFirstEntry(int shardId, long moveId, ControlEntry entry) {
        ShardState shard = state.findShard(shardId);
        if (moveId
                > Math.max(shard == null ? 0 : shard.getHighestMoveId(), appendedMoveIds.getOrDefault(shardId, 0L))) {
            appendedMoveIds.put(shardId, moveId);
            IncomingMove earlierMove = incomingMoves.get(shardId);
            if (earlierMove != null) {
                earlierMove.handleSuccessor();
            }
            context.primary().appendControlEntry(entry);
        }
    }

    private @Nullable OutgoingMove findOutgoing(int shardId, long moveId) {
        OutgoingMove move = outgoingMoves.get(shardId);
        return move != null && move.getMoveId() == moveId ? move : null;
    }

    private void handleTick() {
        outgoingMoves.values().forEach(OutgoingMove::handleTick);
        incomingMoves.values().forEach(IncomingMove::handleTick);
        scheduleTick();
    }

    private void scheduleTick() {
        if (!outgoingMoves.isEmpty() || !incomingMoves.isEmpty()) {
            tickTask.scheduleRun(MoveContext.TICK_INTERVAL_NANOS);
        }
    }
}
