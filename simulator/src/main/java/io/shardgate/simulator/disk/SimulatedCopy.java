package io.shardgate.simulator.disk;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointCopy.State;
import io.shardgate.core.topology.CheckpointLocation;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A checkpoint copy that advances in steps, each of which needs the source to be reachable and to hold the files. */
final class SimulatedCopy implements CheckpointCopy {
    private static final int STEP_COUNT = 3;
    private static final long STALL_TIMEOUT_NANOS = 2 * SECOND;
    private static final long STALL_POLL_NANOS = 100 * MILLISECOND;
    private static final long MIN_RELAY_POLL_NANOS = MILLISECOND;

    private final SimulatedDisk disk;
    private final CheckpointLocation checkpoint;
    private final @Nullable DiskHost source;
    private final boolean isLink;
    private boolean hasLinkedDamage;
    private long rateLimitNanos;
    private State state = State.RUNNING;
    private @Nullable Rows copiedRows;
    private int completedStepCount;
    private long stalledNanos;
    private long delayedNanos;
    private long senderWaitNanos;

    SimulatedCopy(SimulatedDisk disk, CheckpointLocation checkpoint, long bytesPerSecond) {
        this(disk, checkpoint, bytesPerSecond, false);
    }

    private SimulatedCopy(SimulatedDisk disk, CheckpointLocation checkpoint, long bytesPerSecond, boolean isLink) {
        this.isLink = isLink;
        this.disk = disk;
        this.checkpoint = checkpoint;
        this.source = disk.host.network.resolveAddress(disk.host, checkpoint.address()) instanceof DiskHost host
                        && host.getNodeId().equals(checkpoint.nodeId())
                ? host
                : null;
        setBytesPerSecond(bytesPerSecond);
        scheduleStep(chooseStepNanos());
    }

    static SimulatedCopy createLink(SimulatedDisk disk, CheckpointLocation checkpoint) {
        return new SimulatedCopy(disk, checkpoint, 0, true);
    }

    /** A link reads no file, so it keeps the damage of its source. */
    boolean hasLinkedDamage() {
        return hasLinkedDamage;
    }

    private void linkFiles() {
        SimulatedDisk sourceDisk = disk.host.listProcessMembers().stream()
                .filter(member -> member.getNodeId().equals(checkpoint.nodeId()))
                .flatMap(member -> Stream.ofNullable(((DiskHost) member).getDisk()))
                .findFirst()
                .orElse(null);
        copiedRows = sourceDisk == null ? null : sourceDisk.checkpoints.get(checkpoint.checkpointId());
        if (sourceDisk == null
                || copiedRows == null
                || disk.context.random().nextBoolean(disk.host.copyFailureProbability)) {
            state = State.FAILED;
            disk.context.recordEvent("disk.linkFailed", disk.host);
            return;
        }
        hasLinkedDamage = sourceDisk.damagedStoresByCheckpointId.containsKey(checkpoint.checkpointId());
        completedStepCount = STEP_COUNT;
        state = State.COMPLETED;
        disk.context.recordEvent("disk.linkCompleted", disk.host);
    }

    @Override
    public State getState() {
        return state;
    }

    @Override
    public long getCopiedBytes() {
        return checkpoint.byteCount() * completedStepCount / STEP_COUNT;
    }

    @Override
    public void setBytesPerSecond(long bytesPerSecond) {
        rateLimitNanos = bytesPerSecond == 0 ? 0 : checkpoint.byteCount() * SECOND / bytesPerSecond;
    }

    @Override
    public long getSenderWaitNanos() {
        return senderWaitNanos;
    }

    @Override
    public CheckpointCopy resumeCopy(CheckpointLocation newCheckpoint, long bytesPerSecond) {
        disk.checkUsage(disk.copies.contains(this), "resumeCopy got a copy that is cancelled or installed");
        disk.checkUsage(!isLink, "resumeCopy got a link");
        cancelCopy();
        SimulatedCopy copy = (SimulatedCopy) disk.startCopy(newCheckpoint, bytesPerSecond);
        if (newCheckpoint.checkpointId().equals(checkpoint.checkpointId())) {
            copy.completedStepCount = Math.min(completedStepCount, STEP_COUNT - 1);
            copy.copiedRows = copiedRows;
        } else if (newCheckpoint.nodeId().equals(checkpoint.nodeId()) && completedStepCount == STEP_COUNT) {
            // The two checkpoints share most of their table files.
            copy.completedStepCount = STEP_COUNT - 1;
        }
        return copy;
    }

    @Override
    public void cancelCopy() {
        disk.copies.remove(this);
        state = State.FAILED;
    }

    String getCheckpointId() {
        return checkpoint.checkpointId();
    }

    Rows getCopiedRows() {
        disk.checkUsage(state == State.COMPLETED, "installCopy got a copy in state=" + state);
        return new Rows(requireNonNull(copiedRows));
    }

    private long chooseStepNanos() {
        return (rateLimitNanos + disk.context.random().nextLong(2 * disk.host.diskSettings.copyNanos())) / STEP_COUNT;
    }

    private void scheduleStep(long delayNanos) {
        disk.context.scheduler().scheduleAction(delayNanos, () -> disk.process.runEvent(this::runStep));
    }

    /** Returns the checkpoint's rows if {@code sourceDisk} has created it, or has received the next step of it. */
    private @Nullable Rows findServedRows(SimulatedDisk sourceDisk) {
        for (SimulatedCopy relay : sourceDisk.copies) {
            if (!relay.isLink
                    && relay.checkpoint.checkpointId().equals(checkpoint.checkpointId())
                    && relay.completedStepCount > completedStepCount) {
                return relay.copiedRows;
            }
        }
        return sourceDisk.checkpoints.get(checkpoint.checkpointId());
    }

    private void runStep() {
        if (state != State.RUNNING) {
            return;
        } else if (disk.host.areCopiesStalled) {
            scheduleStep(STALL_POLL_NANOS);
            return;
        }
        if (isLink) {
            linkFiles();
            return;
        } else if (source == null) {
            state = State.FAILED;
            return;
        }
        SimulatedDisk sourceDisk = source.getDisk();
        boolean isStalled = !disk.host.network.isConnected(disk.host, source)
                || (sourceDisk != null && sourceDisk.process.isPaused());
        if (isStalled && stalledNanos < STALL_TIMEOUT_NANOS) {
            stalledNanos += STALL_POLL_NANOS;
            scheduleStep(STALL_POLL_NANOS);
            return;
        }
        if (delayedNanos < source.sendDelayNanos) {
            delayedNanos += STALL_POLL_NANOS;
            senderWaitNanos += STALL_POLL_NANOS;
            scheduleStep(STALL_POLL_NANOS);
            return;
        }
        Rows rows = isStalled || sourceDisk == null ? null : findServedRows(sourceDisk);
        if (rows == null && !isStalled && sourceDisk != null && stalledNanos < STALL_TIMEOUT_NANOS) {
            // A relay may have yet to receive this step.
            long pollNanos = Math.clamp(stalledNanos / 4, MIN_RELAY_POLL_NANOS, STALL_POLL_NANOS);
            stalledNanos += pollNanos;
            scheduleStep(pollNanos);
            return;
        }
        SimulatedShardStore damagedStore =
                sourceDisk == null ? null : sourceDisk.damagedStoresByCheckpointId.get(checkpoint.checkpointId());
        if (rows != null && damagedStore != null) {
            damagedStore.revealDamage();
            rows = null;
        }
        if (rows == null
                || disk.host.writeFailureProbability == 1
                || disk.context.random().nextBoolean(disk.host.copyFailureProbability)) {
            state = State.FAILED;
            disk.context.recordEvent("disk.copyFailed", disk.host);
            return;
        }
        long previousBytes = getCopiedBytes();
        copiedRows = rows;
        completedStepCount++;
        source.sentCheckpointBytes += getCopiedBytes() - previousBytes;
        stalledNanos = 0;
        delayedNanos = 0;
        if (completedStepCount == STEP_COUNT) {
            state = State.COMPLETED;
            disk.context.recordEvent("disk.copyCompleted", disk.host);
        } else {
            scheduleStep(chooseStepNanos());
        }
    }
}
