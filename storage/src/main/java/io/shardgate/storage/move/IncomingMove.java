package io.shardgate.storage.move;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.ActivationNotice;
import io.shardgate.core.message.MoveMessage.ChangeBatch;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.MoveOffer;
import io.shardgate.core.message.MoveMessage.RequestSamples;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.storage.log.ControlEntry.Activate;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import io.shardgate.storage.log.ControlEntry.MoveInBegin;
import io.shardgate.storage.replication.RestartSkips;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.List;

/**
 * The target primary's part of a move, from the commit of MoveInPrepare to that of Activate or MoveInAbort. It reports
 * to the source until the source names the outcome, and never decides one itself.
 */
final class IncomingMove {
    /** Both groups do the shard's work until the switch, and players who keep arriving would prolong a preload forever. */
    private static final long MAX_WARM_UP_NANOS = 5 * NodeContext.SECOND;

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
    private final ChangeImporter importer;
    private final TargetWarmUp warmUp;
    private long streamId;
    private long importStartNanos;
    private boolean isHandoffKnown;
    private long reportedSequence = -1;
    private List<SequenceRange> offeredRanges = List.of();

    IncomingMove(MoveContext context, ShardState shard) {
        this.context = context;
        this.shard = shard;
        this.plan = requireNonNull(shard.getPlan());
        this.source = new RemoteGroup(context, plan.source());
        this.copy = new GroupCopy(context, plan, source);
        this.importer = new ChangeImporter(context, shard);
        this.warmUp = new TargetWarmUp(context, this::mayWarmUp);
        this.steps = new MoveSteps<>(context.node(), plan, isImporting() ? Step.IMPORTING : Step.COPYING);
        this.importStartNanos = context.getNanoTime();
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
        } else if (isTakingWrites()) {
            importer.continueImport();
            // An idle group would otherwise keep the median of an earlier slow period.
            if (context.primary().getMedianCommitLatencyNanos()
                    > FreezePolicy.computeMaxTargetCommitNanos(plan.maxFreezeNanos())) {
                context.primary().refreshCommitLatency();
            }
        }
        sendStatus(0);
    }

    void handleCommit() {
        importer.handleCommit();
        if (isImporting() && shard.getSequence() > reportedSequence) {

            sendStatus(0);
        }
    }

    void handleOffer(Peer sender, MoveOffer offer) {
        source.recordContact(sender);
        if (steps.getStep() == Step.COPYING) {
            if (offer.lostRanges().size() > offeredRanges.size()) {
                offeredRanges = offer.lostRanges();
            }
            copy.handleOffer(offer);
        }
    }

    void handleCopyReply(CopyReply reply) {
        long sequence = steps.getStep() == Step.COPYING ? copy.handleReply(reply) : -1;
        if (sequence >= 0 && context.data().replicas().hasReplica(shard.getStoreId(), sequence)) {
            steps.transitionTo(Step.IMPORTING, "all members hold a checkpoint");
            importStartNanos = context.getNanoTime();
            List<SequenceRange> addedRanges = offeredRanges.stream()
                    .skip(shard.getLostRanges().size())
                    .filter(range -> range.last() < sequence)
                    .toList();
            context.primary().appendControlEntry(new MoveInBegin(plan.shardId(), plan.moveId(), sequence, addedRanges));
        }
    }

    void handleChanges(Peer sender, ChangeBatch batch) {
        source.recordContact(sender);
        if (!isTakingWrites()) {
            return;
        }
        boolean hasGap = !importer.queueWrites(
                batch.writes(), batch.previousSequence() + batch.writes().size());
        importer.continueImport();
        if (hasGap && batch.streamId() == streamId) {
            streamId++;
            sendStatus(0);
        } else if (batch.probeNanos() != 0) {
            sendStatus(batch.probeNanos());
        }
    }

    void handleSamples(RequestSamples samples) {
        warmUp.handleSamples(samples);
    }

    /** A primary without an intact store waits for its repair or its successor, so that the source's move stays unfinished. */
    void handleHandoff(HandoffNotice notice) {
        isHandoffKnown = true;
        if (isTakingWrites() && !shard.isDamaged() && importer.queueWrites(notice.finalWrites(), notice.sequence())) {
            importer.flushQueue();
            steps.transitionTo(Step.ACTIVATING, "the handoff has committed, and its last write is logged");
            context.requests().retryHeldCalls();
            context.primary().appendControlEntry(new Activate(plan.shardId(), plan.moveId()));
            RestartSkips.appendSkipAfterActivation(context.primary(), shard, notice.restartSequence());
        }
    }

    /** Runs when the first entry of a later move of the shard is appended, which ends this one. */
    void handleSuccessor() {
        if (Step.ABORTING.canFollow(steps.getStep())) {
            steps.transitionTo(Step.ABORTING, "a later move of the shard has begun");
            importer.discardQueue();
        }
    }

    private boolean isTakingWrites() {
        return isImporting() && steps.getStep() == Step.IMPORTING;
    }

    void handleAbort() {
        if (Step.ABORTING.canFollow(steps.getStep())) {
            steps.transitionTo(Step.ABORTING, "the move has ended without a handoff");
            importer.discardQueue();
            context.primary().appendControlEntry(new MoveInAbort(plan.shardId(), plan.moveId()));
        }
    }

    /** Runs when the move's last entry has committed. */
    void finishMove() {
        if (shard.getPhase() == ShardPhase.OWNED) {
            source.sendMessage(new ActivationNotice(plan.getIdentity()));
        }
    }

    /** Runs when this member stops being the primary. */
    void stopMove() {
        importer.discardQueue();
    }

    private void sendStatus(long probeNanos) {
        reportedSequence = isImporting() ? shard.getSequence() : -1;
        String blockingReason = isImporting() ? copy.describeSilentFollower() : copy.describeBlocker();
        if (blockingReason.isEmpty() && shard.hasDamagedMember()) {
            blockingReason = "a target member's copy is damaged";
        }
        source.sendMessage(new ImportStatus(
                plan.getIdentity(),
                context.primary().getRoute(),
                copy.getCopiedBytes(),
                reportedSequence,
                isImporting() ? importer.getReceivedSequence() : -1,
                streamId,
                context.primary().getPeakCommitLatencyNanos(),
                blockingReason,
                context.primary().getMedianCommitLatencyNanos(),
                probeNanos,
                mayWarmUp() && context.data().replicas().isPreloading(shard.getReplica()),
                isHandoffKnown,
                copy.getProvisionalCheckpointId(),
                warmUp.needsSamples()));
    }

    private boolean mayWarmUp() {
        return isTakingWrites() && context.getNanoTime() - importStartNanos < MAX_WARM_UP_NANOS;
    }

    private boolean isImporting() {
        return shard.getPhase() == ShardPhase.IMPORTING;
    }
}
