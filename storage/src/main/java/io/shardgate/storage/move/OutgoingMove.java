package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.MoveMessage;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.MoveMessage.RequestSamples;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveState;
import io.shardgate.storage.log.ControlEntry.Handoff;
import io.shardgate.storage.log.ControlEntry.MoveOutAbort;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import io.shardgate.storage.log.LogBudget;
import io.shardgate.storage.move.FreezePolicy.Latencies;
import io.shardgate.storage.request.WriteGate;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The source primary's part of a move, from the commit of MoveOutBegin to that of MoveOutEnd or MoveOutAbort. A new
 * primary creates it again from the committed state.
 */
final class OutgoingMove {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutgoingMove.class);
    private static final long TARGET_TIMEOUT_NANOS = 10 * SECOND;
    /** A target imports slowly until its code is compiled and its cache is loaded, and that needs no throttle. */
    private static final long IMPORT_WARM_UP_NANOS = 3 * SECOND;
    /** Allows for creating and verifying a checkpoint, during which no byte is copied. */
    private static final long PROGRESS_TIMEOUT_NANOS_PER_BYTE = 10;

    /** Only a later term can remove an appended entry, so a step is final for this primary. */
    enum Step implements MoveSteps.Step<Step> {
        OFFERING,
        CATCHING_UP,
        /** Handoff is appended. */
        SWITCHING,
        /** Handoff has committed. */
        SWITCHED,
        /** MoveOutEnd is appended. */
        COMPLETING,
        /** MoveOutAbort is appended. */
        ABORTING;

        @Override
        public boolean canFollow(Step previous) {
            return switch (this) {
                case OFFERING -> false;
                case CATCHING_UP -> previous == OFFERING;
                case SWITCHING -> previous == CATCHING_UP;
                case SWITCHED -> previous == SWITCHING;
                case COMPLETING -> previous == SWITCHED;
                case ABORTING -> previous == OFFERING || previous == CATCHING_UP;
            };
        }
    }

    private final MoveContext context;
    private final ShardState shard;
    private final MovePlan plan;
    private final RemoteGroup target;
    private final MoveSteps<Step> steps;
    private final CheckpointSelector checkpointSelector;
    private final FreezePolicy freezePolicy;
    private final ProgressTimer progress;
    private final HandoffAnnouncer announcer;
    private final long initialMedianCommitNanos;
    private final SourceLoad load;
    private final RequestSampler sampler;
    private final WriteGate gate;
    private final ConvergenceController convergence;
    private final BacklogEstimator backlog;

    private final List<Long> freezeDurations = new ArrayList<>();
    private @Nullable ImportStatus status;
    private @Nullable CatchUpRateController catchUpRate;
    private @Nullable CatchUpDeadline deadline;
    private @Nullable ChangeStream stream;
    private @Nullable MoveProgress finalProgress;
    private long importedSequence = -1;

    private long drainedBytes;
    private long targetUnblockedNanos;
    private long freezeStartNanos;

    OutgoingMove(MoveContext context, ShardState shard) {
        this.context = context;
        this.shard = shard;
        this.plan = requireNonNull(shard.getPlan());
        this.steps = new MoveSteps<>(context.node(), plan, isHandedOff() ? Step.SWITCHED : Step.OFFERING);
        this.target = new RemoteGroup(context, isHandedOff() ? requireNonNull(shard.getOwner()) : plan.target());
        this.checkpointSelector = new CheckpointSelector(context, shard, plan);
        this.freezePolicy = new FreezePolicy(plan.maxFreezeNanos());
        this.announcer = new HandoffAnnouncer(context, shard, plan);
        this.initialMedianCommitNanos = context.primary().getMedianCommitLatencyNanos();
        this.load = new SourceLoad(
                context.requests().getWriteLatency().getUsualNanos(), shard.getCommittedBytes(), context.getNanoTime());
        boolean isOptional = isOptional();
        this.sampler = new RequestSampler(context.getNanoTime());
        this.gate = context.requests()
                .createGate(freezePolicy.getMaxThrottleWaitNanos(!isOptional), !isOptional, sampler::recordWrite);
        this.convergence = new ConvergenceController(gate::setWritesPerSecond, isOptional);
        this.backlog = new BacklogEstimator(createBacklogSample());
        long nowNanos = context.getNanoTime();
        this.progress = new ProgressTimer(nowNanos);

        this.targetUnblockedNanos = nowNanos;
        this.freezeStartNanos = nowNanos;
    }

    boolean isNamedBy(MoveMessage message) {
        return plan.getIdentity().equals(message.move());
    }

    long getMoveId() {
        return plan.moveId();
    }

    WriteGate getGate() {
        return gate;
    }

    void updateTargetRoute(GroupRoute route) {
        target.updateRoute(route);
    }

    void handleTick() {
        backlog.recordSample(createBacklogSample());
        updateLoad();
        if (stream != null) {
            stream.sendProbe();
            sendSamples(stream);
            requireNonNull(catchUpRate)
                    .updateRate(
                            new CatchUpRateController.Latencies(
                                    context.primary().getMedianCommitLatencyNanos(),
                                    requireNonNull(status).medianCommitLatencyNanos()),
                            (double) convergence.getWriteBytesPerSecond(),
                            load.isOverloaded());
            stream.setSteadyBacklogBytes(freezePolicy.computeSteadyBacklogBytes(convergence.getWriteBytesPerSecond()));
            boolean isDrainRateStable = plan.catchUpBytesPerSecond() > 0
                    || (stream.getAgeNanos() > IMPORT_WARM_UP_NANOS && !isWarmingUp(status));
            // The remaining writes are all that delays an overdue switch, and the throttle reduces them.
            convergence.updateRates(
                    context.getNanoTime(),
                    new ConvergenceController.Sample(
                            countCommittedWrites(),
                            shard.getCommittedBytes(),
                            drainedBytes,
                            estimateBacklogBytes(),
                            gate.getRetriedWriteCount()),
                    (isDrainRateStable && stream.isSaturated()) || isSwitchOverdue());
        }
        if (isHandedOff()) {
            announcer.repeatNotice(target);
        } else if (isUndecided()) {
            if (importedSequence < 0) {
                sendOffer();
            }
            String abortReason = findAbortReason();
            if (abortReason != null) {
                abortMove(abortReason);
            }
        }
    }

    void handleCommit() {
        if (stream != null) {
            stream.sendWrites();
        }
    }

    /** Runs when the handoff has committed, which ends the source's writes. The target hears of it before any router. */
    void handleHandoffCommit() {
        // An entry without effect that follows Handoff causes a further call.
        if (steps.getStep() == Step.SWITCHING) {
            steps.transitionTo(Step.SWITCHED, "the handoff has committed");
        }
        freezeStartNanos = gate.getFreezeStartNanos();
        if (stream != null) {
            announcer.sendFirstNotice(stream);
        }
        gate.openGate();
    }

    void handleExportMessage(MoveMessage message) {
        if (checkpointSelector.handleMessage(message) && isUndecided()) {
            progress.recordCheckpointChange();
            sendOffer();
        }
        String reason = checkpointSelector.findFailure();
        if (reason != null) {
            abortMove(reason);
        }
    }

    void handleImportStatus(Peer sender, ImportStatus newStatus) {
        if (status != null && newStatus.streamId() < status.streamId()) {
            return;
        }
        boolean isFirst = status == null;
        status = newStatus;

        sampler.setEnabled(needsSamples(newStatus));
        target.recordContact(sender);
        target.updateRoute(newStatus.target());
        importedSequence = Math.max(importedSequence, newStatus.committedSequence());
        recordProgress(newStatus);
        if (newStatus.committedSequence() < 0) {
            if (steps.getStep() == Step.OFFERING
                    && !newStatus.provisionalCheckpointId().isEmpty()) {
                checkpointSelector.handleProvisionalCopy(
                        newStatus.provisionalCheckpointId(), estimateCheckpointBacklogBytes());
            }
            if (isFirst && isUndecided()) {
                sendOffer();
            }
            return;
        }
        if (steps.getStep() == Step.OFFERING) {
            steps.transitionTo(Step.CATCHING_UP, "the target has copied the checkpoint");
            deadline = new CatchUpDeadline(context.getNanoTime(), getPinnedBytes());
        }
        if (stream == null || stream.getStreamId() != newStatus.streamId()) {
            closeStream();
            stream = createStream(sender, newStatus);
            stream.sendProbe();
        }
        drainedBytes += stream.handleStatus(sender, newStatus);
        Latencies latencies = new Latencies(
                stream.getRoundTripNanos(),
                context.primary().getMedianCommitLatencyNanos(),
                context.primary().getPeakCommitLatencyNanos(),
                newStatus.medianCommitLatencyNanos(),
                Math.max(newStatus.medianCommitLatencyNanos(), newStatus.peakCommitLatencyNanos()));
        if (freezePolicy.recordProgress(context.getNanoTime(), shard.getSequence(), importedSequence, latencies)
                && isUndecided()
                && !context.requests().isHoldingWrites()
                && !context.primary().isHoldingCommits()
                && isTargetReady(newStatus)) {
            if (freezePolicy.shouldFreeze(context.getNanoTime())) {
                appendHandoff(stream, "the remaining writes fit the freeze budget");
            } else if (isSwitchOverdue()) {
                appendHandoff(stream, "the move is mandatory, although the freeze may exceed its budget");
            }
        }
    }

    void handleActivation() {
        if (steps.getStep() == Step.SWITCHED) {
            steps.transitionTo(Step.COMPLETING, "the target has activated the shard");
            freezeDurations.add(context.getNanoTime() - freezeStartNanos);
            context.metrics().freezeTimer().accept(freezeDurations.getLast());
            context.metrics().completionCounter().accept(1);
            String miss = freezePolicy.describeMiss(freezeDurations.getLast());
            context.metrics().budgetMissCounter().accept(miss.isEmpty() ? 0 : 1);
            finalProgress = createProgress(MoveProgress.Phase.COMPLETED, miss);
            context.primary().appendControlEntry(new MoveOutEnd(plan));
        }
    }

    void abortMove(String reason) {
        if (isUndecided()) {
            LOGGER.warn("Aborting moveId={} of shardId={}: {}", plan.moveId(), plan.shardId(), reason);
            steps.transitionTo(Step.ABORTING, reason);
            context.metrics().abortCounter().accept(1);
            finalProgress = createProgress(MoveProgress.Phase.ABORTED, reason);
            context.primary()
                    .appendControlEntry(
                            new MoveOutAbort(plan.shardId(), plan.moveId(), MoveState.createAborted(plan, reason)));
            closeStream();
            gate.openGate();
        }
    }

    /** Runs when the move's last entry has committed. */
    void finishMove() {
        if (shard.getPhase() == ShardPhase.OWNED) {
            target.sendMessage(new AbortNotice(plan.getIdentity()));
        }
        stopMove();
    }

    void stopMove() {

        closeStream();
        gate.openGate();
    }

    /** Returns the measurements at the move's end, if this primary ended it. */
    @Nullable
    MoveProgress getFinalProgress() {
        return finalProgress;
    }

    MoveProgress getProgress() {
        if (isHandedOff()) {
            return createProgress(MoveProgress.Phase.SWITCHED, "");
        } else if (gate.isSwitching()) {
            return createProgress(MoveProgress.Phase.SWITCHING, "");
        }
        return createProgress(
                importedSequence < 0 ? MoveProgress.Phase.COPYING : MoveProgress.Phase.CATCHING_UP, describeBlocker());
    }

    private void updateLoad() {
        // The wait at the throttle is intended, and has its own limit.
        long writeNanos = convergence.getThrottleBytesPerSecond() > 0
                ? context.primary().getMedianCommitLatencyNanos()
                : context.requests().getWriteLatency().getRecentNanos();
        load.updateLoad(
                context.getNanoTime(),
                shard.getCommittedBytes(),
                writeNanos,
                context.data().replicas().areStoresBehind());
    }

    private ChangeStream createStream(Peer sender, ImportStatus newStatus) {
        catchUpRate = new CatchUpRateController(
                new CatchUpRateController.Latencies(initialMedianCommitNanos, newStatus.medianCommitLatencyNanos()),
                isOptional());
        long sequence = newStatus.receivedSequence();
        long fromIndex = Math.max(
                backlog.findLogIndex(sequence),
                stream == null ? shard.getPinIndex() : stream.findResumeIndex(sequence));
        return new ChangeStream(context, shard, plan, catchUpRate, sender, newStatus, fromIndex);
    }

    /** Returns whether a scrub has found different digests since the move began. */
    private boolean mayHaveWrongCheckpoint() {
        return shard.getScrubResult().differenceIndex() > shard.getPinIndex();
    }

    /** Does nothing if the remaining writes are too large, or if the next tick aborts the move because of a scrub. */
    private void appendHandoff(ChangeStream currentStream, String reason) {
        List<byte[]> finalWrites = currentStream.listFinalWrites(importedSequence);
        if (finalWrites != null && !mayHaveWrongCheckpoint()) {
            steps.transitionTo(Step.SWITCHING, reason);
            gate.beginSwitch();
            context.primary()
                    .appendControlEntry(new Handoff(plan, getAppendedSequence(), finalWrites, target.getRoute()));
        }
    }

    private boolean isWarmingUp(ImportStatus newStatus) {
        return newStatus.isPreloading() || (needsSamples(newStatus) && sampler.isShardHot(context.getNanoTime()));
    }

    private boolean needsSamples(ImportStatus newStatus) {
        return newStatus.needsSamples() && context.data().state().getFormatLevel() >= FormatLevels.FILE_CATCH_UP;
    }

    private void sendSamples(ChangeStream currentStream) {
        List<byte[]> samples = sampler.pollSamples();
        if (!samples.isEmpty() && isUndecided()) {
            currentStream.sendMessage(
                    new RequestSamples(plan.getIdentity(), samples, sampler.isShardHot(context.getNanoTime())));
        }
    }

    private boolean isTargetReady(ImportStatus newStatus) {
        return !isWarmingUp(newStatus) && newStatus.blockingReason().isEmpty();
    }

    private boolean isSwitchOverdue() {
        return plan.isMandatory()
                && (progress.getIdleNanos(context.getNanoTime()) > ProgressTimer.TIMEOUT_NANOS
                        || hasDeadlineExpired(1));
    }

    private boolean hasDeadlineExpired(int multiple) {
        return deadline != null && deadline.hasExpired(context.getNanoTime(), getPinnedBytes(), multiple);
    }

    private long getPinnedBytes() {
        return context.data().log().getBytesFrom(shard.getPinIndex());
    }

    private void sendOffer() {
        checkpointSelector.requestCheckpoint();
        target.sendMessage(
                checkpointSelector.createOffer(estimateCheckpointBacklogBytes(), load.getMinCopyBytesPerSecond()));
    }

    private void recordProgress(ImportStatus newStatus) {
        long nowNanos = context.getNanoTime();
        progress.recordCopiedBytes(nowNanos, newStatus.copiedBytes());
        progress.recordStatus(nowNanos, stream != null && !stream.isSaturated() && isTargetReady(newStatus));
        if (stream != null && stream.isSaturated()) {
            progress.recordBacklog(nowNanos, estimateBacklogBytes(), convergence.isBacklogShrinking());
        } else if (isWarmingUp(newStatus) || (stream == null && importedSequence >= 0)) {
            progress.recordProgress(nowNanos);
        }
        if (newStatus.blockingReason().isEmpty()) {
            targetUnblockedNanos = context.getNanoTime();
        }
    }

    private @Nullable String findAbortReason() {
        long nowNanos = context.getNanoTime();

        long progressTimeoutNanos = ProgressTimer.TIMEOUT_NANOS;
        if (importedSequence < 0) {
            progressTimeoutNanos += shard.getReplica().getSizeBytes() * PROGRESS_TIMEOUT_NANOS_PER_BYTE;
        } else if (plan.isMandatory() && target.getSilenceNanos() <= SECOND) {
            // The first timeout only makes the switch overdue.
            progressTimeoutNanos *= 2;
        }
        LogBudget budget = context.data().log().getBudget();
        if (getPinnedBytes() > budget.getMovePinBytes()) {
            return "the pinned log exceeds its limit of " + budget.getMovePinBytes()
                    + " bytes; the volume of the source's primary has "
                    + budget.space().freeBytes() + " bytes free" + formatBlockerSuffix();
        } else if (shard.isDisputed()) {
            return "the shard has different content on its members, and no majority decides";
        } else if (mayHaveWrongCheckpoint()) {
            return "a scrub has outvoted a store from which the target may have copied the shard";
        } else if (stream != null && stream.isLogMissing()) {
            return "the source's new primary lacks the start of the change log";
        } else if (isOptional() && load.isOverloadPersistent()) {
            return "the source cannot carry both the move and the shard's writes of " + load.getWriteBytesPerSecond()
                    + " bytes/s: they stay slow although the move yields";
        } else if (nowNanos - targetUnblockedNanos > TARGET_TIMEOUT_NANOS) {
            return describeBlocker();
        } else if (progress.getIdleNanos(nowNanos) > progressTimeoutNanos) {
            return "no progress for " + progressTimeoutNanos / SECOND + " s" + formatBlockerSuffix();
        } else if (hasDeadlineExpired(isOptional() ? 1 : 2)) {
            return "the catch-up has not ended within "
                    + requireNonNull(deadline).getAgeSeconds(nowNanos) + " s" + formatBlockerSuffix();
        }
        return null;
    }

    private String formatBlockerSuffix() {
        String blocker = describeBlocker();
        return blocker.isEmpty() ? "" : ": " + blocker;
    }

    private String describeBlocker() {
        if (target.getSilenceNanos() > SECOND) {
            return "the primary of target group " + plan.target().groupId() + " does not answer";
        } else if (status != null && !status.blockingReason().isEmpty()) {
            return status.blockingReason();

        } else if (status != null && isWarmingUp(status) && stream != null && !stream.isSaturated()) {
            return "the target is loading the shard's active records";
        } else if (stream != null && stream.isSaturated() && !convergence.isBacklogShrinking()) {
            return "the shard's writes of " + convergence.getWriteBytesPerSecond()
                    + " bytes/s exceed the target's import rate"
                    + (convergence.isThrottleAbandoned() ? ", and a longer throttle would make them fail" : "");
        }
        return freezePolicy.describeBlocker();
    }

    private MoveProgress createProgress(MoveProgress.Phase phase, String reason) {
        CheckpointLocation checkpoint = checkpointSelector.getCheckpoint();
        long totalBytes = checkpoint == null ? 0 : checkpoint.byteCount();
        return new MoveProgress(
                plan,
                phase,
                importedSequence < 0 ? Math.min(progress.getCopiedBytes(), totalBytes) : totalBytes,
                totalBytes,
                phase == MoveProgress.Phase.CATCHING_UP || phase == MoveProgress.Phase.SWITCHING
                        ? estimateBacklogBytes()
                        : 0,
                convergence.getWriteBytesPerSecond(),
                convergence.getDrainBytesPerSecond(),
                convergence.getThrottleBytesPerSecond(),
                List.copyOf(freezeDurations),
                reason);
    }

    private boolean isOptional() {
        return !plan.isMandatory() && plan.catchUpBytesPerSecond() == 0;
    }

    private boolean isUndecided() {
        return Step.ABORTING.canFollow(steps.getStep());
    }

    private boolean isHandedOff() {
        return shard.getPhase() == ShardPhase.HANDED_OFF;
    }

    private long getAppendedSequence() {
        return shard.getReplica().getAppendedSequence();
    }

    private long countCommittedWrites() {
        return countWrites(shard.getSequence());
    }

    private long countWrites(long sequence) {
        return LostRanges.countWrites(shard.getLostRanges(), sequence);
    }

    private BacklogEstimator.Sample createBacklogSample() {
        return new BacklogEstimator.Sample(
                countCommittedWrites(),
                shard.getCommittedBytes(),
                shard.getSequence(),
                context.data().state().getCommitIndex());
    }

    /** Omits the writes of an earlier primary. */
    private long estimateCheckpointBacklogBytes() {
        CheckpointLocation checkpoint = checkpointSelector.getCheckpoint();
        return checkpoint == null ? 0 : backlog.estimateBytes(countWrites(checkpoint.sequence()), 0);
    }

    private long estimateBacklogBytes() {
        if (stream == null) {
            return 0;
        }
        backlog.recordSample(createBacklogSample());
        // The length of a restart skip is known only once it has committed.
        long uncommittedCount =
                shard.getRestartSequence() == 0 ? countWrites(getAppendedSequence()) - countCommittedWrites() : 0;
        double writeBytes = stream.getMeanWriteBytes();
        return backlog.estimateBytes(countWrites(importedSequence), writeBytes)
                + (long) (uncommittedCount * writeBytes);
    }

    private void closeStream() {
        if (stream != null) {
            stream.closeStream();
        }
    }
}
