package io.shardgate.storage.move;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.List;

/**
 * The target primary's part of a move, from the commit of MoveInPrepare to that of Activate or MoveInAbort. It reports
 * to the source until the source names the outcome, and never decides one itself.
 */
final class IncomingMove {
    /** Leaves room in the tail index for the group's own writes. */
    private static final double IMPORT_TAIL_FRACTION = 0.5;

    /** The last entry of the move in this primary's log, whether or not it has committed. */
    enum Step implements MoveSteps.Step<Step> {
        /** MoveInPrepare. */
        COPYING,
        /** MoveInBegin. */
        IMPORTING,
        /** Activate. */
        ACTIVATING,
        /** MoveInAbort, or the first entry of a later move. */
        ABORTING;

        @Override
        public boolean canFollow(Step previous) {
            return switch (this) {
                case COPYING -> false;
                case IMPORTING -> previous == COPYING;
                case ACTIVATING -> previous == IMPORTING;
                case ABORTING -> previous == COPYING || previous == IMPORTING;
            };
        }
    }

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private final RemoteGroup source;
    private final MoveSteps<Step> steps;
    private final GroupCopy copy;
    private long streamId;
    private long appendedSequence = -1;
    private long reportedSequence = -1;

    IncomingMove(MoveContext context, ShardState shard) {
        this.context = context;
        this.shard = shard;
        this.plan = requireNonNull(shard.getPlan());
        this.source = new RemoteGroup(context, plan.source());
        this.copy = new GroupCopy(context, plan, source);
        this.steps = new MoveSteps<>(context.node(), plan, isImporting() ? Step.IMPORTING : Step.COPYING);
        this.streamId = context.primary().getRoute().term() << 24;
    }

    boolean isNamedBy(MoveMessage message) {
        return plan.getIdentity().equals(message.move());
    }

    long getMoveId() {
        return plan.moveId();
    }

    boolean isActivationAppended() {
        return steps.getStep() == Step.ACTIVATING;
    }

    void updateSourceRoute(GroupRoute route) {
        source.updateRoute(route);
    }

    void handleTick() {
        if (steps.getStep() == Step.COPYING) {
            copy.requestCopies();
        }
        sendStatus();
    }

    void handleCommit() {
        if (isImporting() && shard.getSequence() > reportedSequence) {
            context.requests().warmUpRowFetches(shard);
            sendStatus();
        }
    }

    void handleOffer(Peer sender, MoveOffer offer) {
        source.recordContact(sender);
        if (steps.getStep() == Step.COPYING) {
            copy.handleOffer(offer);
        }
    }

    void handleCopyReply(CopyReply reply) {
        long sequence = steps.getStep() == Step.COPYING ? copy.handleReply(reply) : -1;
        if (sequence >= 0 && context.data().replicas().hasReplica(shard.getStoreId(), sequence)) {
            steps.transitionTo(Step.IMPORTING, "all members hold a checkpoint");
            context.primary().appendControlEntry(new MoveInBegin(plan.shardId(), plan.moveId(), sequence));
        }
    }

    void handleChanges(Peer sender, ChangeBatch batch) {
        source.recordContact(sender);
        if (isTakingWrites()
                && !importWrites(
                        batch.writes(),
                        batch.previousSequence() + batch.writes().size())
                && batch.streamId() == streamId) {
            streamId++;
            sendStatus();
        }
    }

    /** A primary without an intact store waits for its repair or its successor, so that the source's move stays unfinished. */
    void handleHandoff(HandoffNotice notice) {
        if (isTakingWrites() && !shard.isDamaged() && importWrites(notice.finalWrites(), notice.sequence())) {
            steps.transitionTo(Step.ACTIVATING, "the handoff has committed, and its last write is logged");
            context.requests().retryHeldCalls();
            context.primary().appendControlEntry(new Activate(plan.shardId(), plan.moveId()));
        }
    }

    /** Runs when the first entry of a later move of the shard is appended, which ends this one. */
    void handleSuccessor() {
        if (Step.ABORTING.canFollow(steps.getStep())) {
            steps.transitionTo(Step.ABORTING, "a later move of the shard has begun");
        }
    }

    private boolean isTakingWrites() {
        return isImporting() && steps.getStep() == Step.IMPORTING;
    }

    /** Logs those of {@code writes} that continue the import, and returns whether it has reached {@code lastSequence}. */
    private boolean importWrites(List<byte[]> writes, long lastSequence) {
        appendedSequence = Math.max(appendedSequence, shard.getSequence());
        ShardReplica replica = shard.getReplica();
        for (byte[] payload : writes) {
            long sequence = ShardWrite.readSequence(payload);
            if (sequence > appendedSequence + 1 && !ShardWrite.isGapEnd(payload)) {
                return false;
            } else if (sequence > appendedSequence) {
                appendedSequence = sequence;
                long index = context.primary().appendEntry(payload);
                if (sequence > replica.getAppendedSequence()) {
                    replica.appendWrite(ShardWrite.decodePayload(payload), index);
                }
            }
        }
        return appendedSequence >= lastSequence;
    }

    void handleAbort() {
        if (Step.ABORTING.canFollow(steps.getStep())) {
            steps.transitionTo(Step.ABORTING, "the move has ended without a handoff");
            context.primary().appendControlEntry(new MoveInAbort(plan.shardId(), plan.moveId()));
        }
    }

    /** Runs when the move's last entry has committed. */
    void finishMove() {
        if (shard.getPhase() == ShardPhase.OWNED) {
            source.sendMessage(new ActivationNotice(plan.getIdentity()));
        }
    }

    private void sendStatus() {
        boolean isTailFull = context.data().replicas().isTailAbove(IMPORT_TAIL_FRACTION);
        if (isImporting()) {
            appendedSequence = Math.max(appendedSequence, shard.getSequence());
            // Withholding progress closes the source's window.
            reportedSequence = isTailFull && reportedSequence >= 0 ? reportedSequence : shard.getSequence();
        }
        String blockingReason = isImporting() ? "" : copy.describeBlocker();
        if (blockingReason.isEmpty() && shard.hasDamagedMember()) {
            blockingReason = "a target member's copy is damaged";
        }
        source.sendMessage(new ImportStatus(
                plan.getIdentity(),
                context.primary().getRoute(),
                copy.getCopiedBytes(),
                reportedSequence,
                appendedSequence,
                streamId,
                context.primary().getPeakCommitLatencyNanos(),
                blockingReason));
    }

    private boolean isImporting() {
        return shard.getPhase() == ShardPhase.IMPORTING;
    }
}
