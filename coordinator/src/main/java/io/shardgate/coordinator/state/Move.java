package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.MoveRecord;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.admin.MoveStatus.Initiator;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.MoveProgress.Phase;

/** The coordinator's view of a move. The source group decides its outcome. */
public final class Move {
    public final long requestId;
    public final Initiator initiator;
    MoveProgress progress;
    String abortReason;
    /** The record is durable, so the source may be asked to begin. */
    boolean isStored;
    /** The source has reported the move. */
    boolean hasBegun;

    long sentAtMillis = CoordinatorContext.NEVER;
    long targetHealthyAtMillis;
    private final CoordinatorContext context;
    private final long startedAtWallClockMillis;
    private final long startedAtMillis;
    private long durationMillis;

    public Move(CoordinatorContext context, MoveRecord stored) {
        this.context = context;
        this.requestId = stored.requestId();
        this.initiator = stored.initiator();
        this.progress = stored.summary().toProgress();
        this.abortReason = stored.abortReason();
        this.durationMillis = stored.durationMillis();
        this.startedAtWallClockMillis = stored.startedAtMillis();
        this.startedAtMillis =
                context.getMillis() - Math.max(0, context.getWallClockMillis() - startedAtWallClockMillis);
        this.targetHealthyAtMillis = context.getMillis();
    }

    public MoveProgress getProgress() {
        return progress;
    }

    public void setProgress(MoveProgress progress) {
        this.progress = progress;
    }

    public String getAbortReason() {
        return abortReason;
    }

    public void setAbortReason(String abortReason) {
        this.abortReason = abortReason;
    }

    public boolean isStored() {
        return isStored;
    }

    public void setStored(boolean isStored) {
        this.isStored = isStored;
    }

    public boolean hasBegun() {
        return hasBegun;
    }

    public void setBegun(boolean hasBegun) {
        this.hasBegun = hasBegun;
    }

    public long getSentAtMillis() {
        return sentAtMillis;
    }

    public void setSentAtMillis(long sentAtMillis) {
        this.sentAtMillis = sentAtMillis;
    }

    public long getTargetHealthyAtMillis() {
        return targetHealthyAtMillis;
    }

    public void setTargetHealthyAtMillis(long targetHealthyAtMillis) {
        this.targetHealthyAtMillis = targetHealthyAtMillis;
    }

    public MovePlan getPlan() {
        return progress.plan();
    }

    public boolean hasEnded() {
        return isFinal(progress.phase());
    }

    public static boolean isFinal(Phase phase) {
        return phase == Phase.COMPLETED || phase == Phase.ABORTED;
    }

    public long getDurationMillis() {
        return hasEnded() ? durationMillis : context.getMillis() - startedAtMillis;
    }

    /** Keeps the last measurements that {@code last} lacks: a new source primary reports none. */
    public void endMove(MoveProgress last, Phase phase, String reason) {
        durationMillis = getDurationMillis();
        long totalBytes = Math.max(last.totalBytes(), progress.totalBytes());
        progress = new MoveProgress(
                last.plan(),
                phase,
                phase == Phase.COMPLETED ? totalBytes : Math.max(last.copiedBytes(), progress.copiedBytes()),
                totalBytes,
                0,
                last.writeBytesPerSecond(),
                last.drainBytesPerSecond(),
                last.throttleBytesPerSecond(),
                last.freezeNanos().isEmpty() ? progress.freezeNanos() : last.freezeNanos(),
                reason);
    }

    public MoveRecord toRecord() {
        return new MoveRecord(
                MoveRecord.Summary.fromProgress(progress),
                requestId,
                initiator,
                startedAtWallClockMillis,
                durationMillis,
                abortReason);
    }

    /** The status shows {@code coordinatorReason} if the source gives no reason of its own */
    public MoveStatus toStatus(String coordinatorReason) {
        MovePlan plan = getPlan();
        return new MoveStatus(
                plan.moveId(),
                plan.shardId(),
                plan.source().groupId(),
                plan.target().groupId(),
                initiator,
                progress.phase(),
                startedAtWallClockMillis,
                getDurationMillis(),
                estimateRemainingMillis(),
                plan.maxFreezeNanos(),
                progress.copiedBytes(),
                progress.totalBytes(),
                progress.backlogBytes(),
                progress.writeBytesPerSecond(),
                progress.drainBytesPerSecond(),
                progress.throttleBytesPerSecond(),
                progress.freezeNanos(),
                progress.reason().isEmpty() ? coordinatorReason : progress.reason());
    }

    /** During the copy, the estimate covers only the copy: the drain rate is not known yet. */
    private long estimateRemainingMillis() {
        return switch (progress.phase()) {
            case COPYING -> {
                double remainingBytes = Math.max(0, progress.totalBytes() - progress.copiedBytes());
                yield progress.copiedBytes() == 0
                        ? -1
                        : (long) (getDurationMillis() * remainingBytes / progress.copiedBytes());
            }
            case CATCHING_UP -> {
                long netBytesPerSecond = progress.drainBytesPerSecond() - progress.writeBytesPerSecond();
                yield netBytesPerSecond <= 0 ? -1 : progress.backlogBytes() * 1000 / netBytesPerSecond;
            }
            case SWITCHING, SWITCHED, COMPLETED, ABORTED -> 0;
        };
    }
}
