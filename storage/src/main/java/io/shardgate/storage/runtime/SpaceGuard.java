package io.shardgate.storage.runtime;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.DescriptorUsage;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.NodeCapacity;
import io.shardgate.core.topology.SpaceLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what a member and its group may still write. See journal/disk-space.md. */
public final class SpaceGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceGuard.class);

    /** Longer than the interval at which a refused copy is repeated. */
    private static final long BLOCKED_COPY_REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A copy counts until the measurements show all of it, which may be after its end. */
    private static final class RunningCopy {
        final CheckpointCopy copy;
        final long byteCount;
        long measuredBytes;
        long bytesAtLastMeasurement;

        RunningCopy(CheckpointCopy copy, long byteCount) {
            this.copy = copy;
            this.byteCount = byteCount;
        }

        /** Returns whether the copy needs no further accounting. */
        boolean recordMeasurement() {
            measuredBytes = Math.min(bytesAtLastMeasurement, copy.getCopiedBytes());
            bytesAtLastMeasurement = copy.getCopiedBytes();
            return measuredBytes == bytesAtLastMeasurement && copy.getState() != CheckpointCopy.State.RUNNING;
        }
    }

    private record RefusedCopy(Disk disk) implements CheckpointCopy {
        @Override
        public State getState() {
            return State.FAILED;
        }

        @Override
        public long getCopiedBytes() {
            return 0;
        }

        @Override
        public long getSenderWaitNanos() {
            return 0;
        }

        @Override
        public CheckpointCopy resumeCopy(CheckpointLocation checkpoint, long bytesPerSecond) {
            return disk.startCopy(checkpoint, bytesPerSecond);
        }

        @Override
        public void cancelCopy() {}

        @Override
        public void setBytesPerSecond(long bytesPerSecond) {}
    }

    private final Environment environment;
    private final Disk disk;
    private final ProcessShare share;
    private final List<RunningCopy> runningCopies = new ArrayList<>();
    private List<SpaceLevel> peerLevels = List.of();
    private SpaceLevel level = SpaceLevel.NORMAL;
    private SpaceLevel groupLevel = SpaceLevel.NORMAL;
    private boolean canAppendWrites = true;
    private long levelChangeNanos;
    private @Nullable VolumeSpace lastMeasurement;

    /** The log entries since the last measurement, and in the interval before it, which it may not show yet. */
    private long appendedBytes;

    private long previousAppendedBytes;

    private long appendBudgetBytes = Long.MAX_VALUE;
    private long bytesAppendedWhileFull;

    /** The value of {@link #appendBudgetBytes} when the level of the group or of this member last changed. */
    private long initialBudgetBytes = Long.MAX_VALUE;

    private long blockedCopyBytes;
    private long blockedCopyNanos;

    public SpaceGuard(Environment environment, Disk disk, ProcessShare share) {
        this.share = share;
        this.environment = environment;
        this.disk = disk;
        this.levelChangeNanos = environment.getNanoTime();
    }

    public SpaceLevel getLevel() {
        return level;
    }

    /** Returns the level of the two reachable members with the most space, since a commit needs two. */
    public SpaceLevel getGroupLevel() {
        return groupLevel;
    }

    /** A follower appends somewhat beyond {@link SpaceLevel#FULL}, so that what its primary has admitted still commits. */
    public boolean canAppendWrites() {
        return canAppendWrites;
    }

    /**
     * Returns whether {@code changes}, which delete expired keys, may be logged. In a full group they get a quarter of what a follower still
     * appends, because transactions need the rest to release their locks. A sweep leaves half of that to the reads that meet such a key.
     */
    public boolean hasSpaceForExpiry(List<RowChange> changes, boolean isSweep) {
        if (groupLevel != SpaceLevel.FULL) {
            return true;
        }
        long byteCount = bytesAppendedWhileFull;
        for (RowChange change : changes) {
            byteCount += change.key().length + change.value().length;
        }
        return canAppendWrites && byteCount <= disk.getVolumeSpace().getMinAvailableBytes() / (isSweep ? 32 : 16);
    }

    /** Returns whether the group is full, and this member is not, or has regained nearly all space that it has lost since both were. */
    public boolean hasRegainedSpace() {
        return groupLevel == SpaceLevel.FULL
                && canAppendWrites
                && (level != SpaceLevel.FULL
                        || initialBudgetBytes - appendBudgetBytes
                                <= disk.getVolumeSpace().getMinAvailableBytes() / 32);
    }

    /** Requires a peer that has committed the whole log, and for which {@link #hasRegainedSpace} holds. */
    public void renewExpiryAllowance() {
        if (hasRegainedSpace()) {
            bytesAppendedWhileFull = 0;
        }
    }

    /** Counts a log entry, which takes its size once in the log and once in a store. A catch-up outruns the measurements. */
    public void recordAppend(int byteCount) {
        appendedBytes += byteCount;
        bytesAppendedWhileFull += groupLevel == SpaceLevel.FULL ? byteCount : 0;
        appendBudgetBytes -= 2L * byteCount;
        canAppendWrites &= appendBudgetBytes >= 0;
    }

    /** Returns what was appended to the log since the adopted measurement. */
    public long getUnmeasuredBytes() {
        return appendedBytes;
    }

    /**
     * Adopts the disk's last measurement, less the {@code unappliedBytes} that the stores have yet to get, and those of the
     * process's other members. Each limit is higher for leaving a level than for entering it.
     */
    @SuppressWarnings("ReferenceEquality") // A new measurement may have the same values.
    public void updateLevel(long unappliedBytes) {
        VolumeSpace space = disk.getVolumeSpace();
        if (space != lastMeasurement) {
            lastMeasurement = space;
            previousAppendedBytes = appendedBytes;
            appendedBytes = 0;
            runningCopies.removeIf(RunningCopy::recordMeasurement);
            updateCopyBytes(0);
        }
        long availableBytes = space.getAvailableBytes()
                - share.updateWriteBytes(unappliedBytes + 2 * (previousAppendedBytes + appendedBytes));
        long minAvailableBytes = space.getMinAvailableBytes();
        appendBudgetBytes = availableBytes - minAvailableBytes / 2;
        canAppendWrites = availableBytes >= minAvailableBytes / (canAppendWrites ? 2 : 1);
        // Following the growth of two members with space would leave none for the compactions that are already behind.
        canAppendWrites &= space.backlog() == 0 || level == SpaceLevel.NORMAL || groupLevel != SpaceLevel.NORMAL;
        SpaceLevel newLevel = SpaceLevel.NORMAL;
        if (availableBytes < addHysteresis(minAvailableBytes, SpaceLevel.FULL)) {
            newLevel = SpaceLevel.FULL;
        } else if (space.freeBytes() < addHysteresis(space.getMinFreeBytes(), SpaceLevel.LOW)) {
            newLevel = SpaceLevel.LOW;
        }
        if (newLevel != level) {
            LOGGER.warn("Disk space is now {}: {}, minFreeBytes={}", newLevel, space, space.getMinFreeBytes());
            level = newLevel;
            initialBudgetBytes = appendBudgetBytes;
            updateGroupLevel();
            levelChangeNanos = environment.getNanoTime();
        }
    }

    /** {@code levels} are those of the other members that can commit. */
    public void setPeerLevels(List<SpaceLevel> levels) {
        if (!levels.equals(peerLevels)) {
            peerLevels = levels;
            updateGroupLevel();
        }
    }

    /**
     * Like {@link Disk#startCopy}, but returns a failed copy if it does not fit beside those of the process. A copy may take the
     * member to {@link SpaceLevel#LOW}, or else a nearly full group could not rebuild one.
     *
     * @param previous the copy that the new one resumes; the caller must not use it afterwards
     */
    public CheckpointCopy startCopy(
            CheckpointLocation checkpoint, long bytesPerSecond, @Nullable CheckpointCopy previous) {
        runningCopies.removeIf(
                running -> running.copy.equals(previous) || running.copy.getState() == CheckpointCopy.State.FAILED);
        VolumeSpace space = disk.getVolumeSpace();
        long requiredBytes =
                updateCopyBytes(checkpoint.byteCount() - (previous == null ? 0 : previous.getCopiedBytes()))
                        + getCopyHeadroomBytes();
        if (requiredBytes > space.freeBytes()) {
            updateCopyBytes(0);
            if (getBlockedCopyBytes() == 0) {
                LOGGER.warn(
                        "A copy from {} waits for disk space: requiredBytes={}, freeBytes={}",
                        checkpoint.nodeId(),
                        requiredBytes,
                        space.freeBytes());
            }
            blockedCopyBytes = requiredBytes;
            blockedCopyNanos = environment.getNanoTime();
            if (previous != null) {
                previous.cancelCopy();
            }
            return new RefusedCopy(disk);
        }
        CheckpointCopy copy = previous == null
                ? disk.startCopy(checkpoint, bytesPerSecond)
                : previous.resumeCopy(checkpoint, bytesPerSecond);
        runningCopies.add(new RunningCopy(copy, checkpoint.byteCount()));
        blockedCopyBytes = 0;
        return copy;
    }

    /** Claims {@code addedBytes} and what the running copies have yet to write. Returns the claims of the whole process. */
    private long updateCopyBytes(long addedBytes) {
        long byteCount = addedBytes;
        for (RunningCopy running : runningCopies) {
            byteCount += Math.max(0, running.byteCount - running.measuredBytes);
        }
        return share.updateCopyBytes(byteCount);
    }

    /** Returns whether {@link #startCopy} admits copies that add {@code byteCount}, which may be negative, to the used space. */
    public boolean hasSpaceForCopies(long byteCount) {
        return byteCount + getCopyHeadroomBytes() <= disk.getVolumeSpace().freeBytes();
    }

    /** Returns whether {@code byteCount} further bytes leave the free space that growing writes need. */
    public boolean hasSpaceAboveMargin(long byteCount) {
        VolumeSpace space = disk.getVolumeSpace();
        return byteCount + space.getMinFreeBytes() <= space.freeBytes();
    }

    /** While the group is short of space its data does not grow, so a member may become as full as its peers. */
    private long getCopyHeadroomBytes() {
        boolean isGrowing = groupLevel == SpaceLevel.NORMAL;
        return isGrowing ? disk.getVolumeSpace().getMinFreeBytes() / 4 : 0;
    }

    public NodeCapacity describeCapacity() {
        VolumeSpace space = disk.getVolumeSpace();
        DescriptorUsage descriptors = disk.getDescriptorUsage();
        return new NodeCapacity(
                space.freeBytes(),
                space.totalBytes(),
                addHysteresis(space.getMinFreeBytes(), SpaceLevel.LOW),
                level,
                getBlockedCopyBytes(),
                descriptors.openCount(),
                descriptors.limit(),
                TimeUnit.NANOSECONDS.toMillis(environment.getNanoTime() - levelChangeNanos),
                descriptors.pendingCount());
    }

    private long getBlockedCopyBytes() {
        return environment.getNanoTime() - blockedCopyNanos < BLOCKED_COPY_REPORT_NANOS ? blockedCopyBytes : 0;
    }

    private long addHysteresis(long limitBytes, SpaceLevel limitedLevel) {
        return limitedLevel.isWorseThan(level) ? limitBytes : limitBytes + limitBytes / 8;
    }

    private void updateGroupLevel() {
        SpaceLevel newLevel = Stream.concat(Stream.of(level), peerLevels.stream())
                .sorted()
                .skip(1)
                .findFirst()
                .orElse(level);
        if (newLevel != groupLevel) {
            LOGGER.warn(
                    "The group's disk space is now {}: this member's is {}, and its reachable peers' {}",
                    newLevel,
                    level,
                    peerLevels);
            groupLevel = newLevel;
            bytesAppendedWhileFull = 0;
            initialBudgetBytes = appendBudgetBytes;
        }
    }
}
