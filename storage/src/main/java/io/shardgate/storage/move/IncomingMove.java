package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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

    private static final class MemberCopy {
        long sequence = -1;
        long copiedBytes;
        long heardNanos;
    }

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private final RemoteGroup source;
    private final MoveSteps<Step> steps;
    private final TreeMap<String, MemberCopy> copiesByNodeId = new TreeMap<>();
    private @Nullable CheckpointLocation checkpoint;
    private long streamId;
    private long appendedSequence = -1;
    private long reportedSequence = -1;

    IncomingMove(MoveContext context, ShardState shard) {
        this.context = context;
        this.shard = shard;
        this.plan = requireNonNull(shard.getPlan());
        this.source = new RemoteGroup(context, plan.source());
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
        requestCopies();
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
        if (offer.checkpoint() != null && !offer.checkpoint().equals(checkpoint)) {
            checkpoint = offer.checkpoint();
            requestCopies();
        }
    }

    void handleCopyReply(CopyReply reply) {
        MemberCopy copy = copiesByNodeId.get(reply.nodeId());
        if (copy == null || steps.getStep() != Step.COPYING) {
            return;
        }
        copy.sequence = reply.sequence();
        copy.copiedBytes = reply.copiedBytes();
        copy.heardNanos = context.getNanoTime();
        long sequence = copiesByNodeId.values().stream()
                .mapToLong(each -> each.sequence)
                .min()
                .orElseThrow();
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

    void handleHandoff(HandoffNotice notice) {
        if (isTakingWrites() && importWrites(notice.finalWrites(), notice.sequence())) {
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

    private void requestCopies() {
        if (checkpoint == null || steps.getStep() != Step.COPYING) {
            return;
        }
        CopyRequest request = new CopyRequest(plan.getIdentity(), checkpoint, plan.copyBytesPerSecond());
        for (Member member : context.primary().getRoute().listMembers()) {
            copiesByNodeId.computeIfAbsent(member.nodeId(), _ -> {
                MemberCopy copy = new MemberCopy();
                copy.heardNanos = context.getNanoTime();
                return copy;
            });
            context.sendToMember(member, request);
        }
    }

    private void sendStatus() {
        boolean isTailFull = context.data().replicas().isTailAbove(IMPORT_TAIL_FRACTION);
        if (isImporting()) {
            appendedSequence = Math.max(appendedSequence, shard.getSequence());
            // Withholding progress closes the source's window.
            reportedSequence = isTailFull && reportedSequence >= 0 ? reportedSequence : shard.getSequence();
        }
        long copiedBytes = copiesByNodeId.isEmpty() ? 0 : Long.MAX_VALUE;
        String blockingReason = shard.hasDamagedMember() ? "a target member's copy is damaged" : "";
        for (Map.Entry<String, MemberCopy> copy : copiesByNodeId.entrySet()) {
            copiedBytes = Math.min(copiedBytes, copy.getValue().copiedBytes);
            if (!isImporting()
                    && copy.getValue().sequence < 0
                    && context.getNanoTime() - copy.getValue().heardNanos > SECOND) {
                blockingReason = "target member " + copy.getKey() + " does not answer";
            }
        }
        source.sendMessage(new ImportStatus(
                plan.getIdentity(),
                context.primary().getRoute(),
                copiedBytes,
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
