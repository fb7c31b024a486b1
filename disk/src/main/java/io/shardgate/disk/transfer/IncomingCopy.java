package io.shardgate.disk.transfer;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointCopy.State;
import io.shardgate.core.topology.CheckpointLocation;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a copy that the node's threads share with the transfer service. */
public final class IncomingCopy implements CheckpointCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(IncomingCopy.class);

    private enum Phase {
        RUNNING,
        COMPLETED,
        FAILED,
        /** Cancelled or resumed. */
        RELEASED,
        INSTALLED;

        boolean ownsFiles() {
            return this != RELEASED && this != INSTALLED;
        }
    }

    private final TransferService service;
    private final long copyId;
    private final CheckpointLocation location;
    private final CopyWriter writer;
    private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.RUNNING);
    private final AtomicLong senderWaitNanos = new AtomicLong();
    private volatile long copiedBytes;
    private volatile long bytesPerSecond;

    IncomingCopy(TransferService service, long copyId, CheckpointLocation location, CopyWriter writer) {
        this.service = service;
        this.copyId = copyId;
        this.location = location;
        this.writer = writer;
    }

    @Override
    public State getState() {
        return switch (requireNonNull(phase.get())) {
            case RUNNING -> State.RUNNING;
            case COMPLETED, INSTALLED -> State.COMPLETED;
            case FAILED, RELEASED -> State.FAILED;
        };
    }

    @Override
    public long getCopiedBytes() {
        return copiedBytes;
    }

    @Override
    public void setBytesPerSecond(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    @Override
    public long getSenderWaitNanos() {
        return senderWaitNanos.get();
    }

    @Override
    public CheckpointCopy resumeCopy(CheckpointLocation checkpoint, long newBytesPerSecond) {
        if (!releaseFiles()) {
            throw new IllegalStateException("a copy in phase=" + phase.get() + " cannot be resumed");
        }
        return service.startCopy(checkpoint, newBytesPerSecond, this);
    }

    @Override
    public void cancelCopy() {
        if (releaseFiles()) {
            service.deleteFiles(writer);
        }
    }

    /** Gives the directory of a completed copy to the caller. {@link #cancelCopy} has no effect afterwards. */
    public Path takeDirectory() {
        if (!phase.compareAndSet(Phase.COMPLETED, Phase.INSTALLED)) {
            throw new IllegalStateException("a copy in phase=" + phase.get() + " cannot be installed");
        }
        return writer.getDirectory();
    }

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    long getCopyId() {
        return copyId;
    }

    CheckpointLocation getLocation() {
        return location;
    }

    CopyWriter getWriter() {
        return writer;
    }

    boolean isRunning() {
        return phase.get() == Phase.RUNNING;
    }

    boolean ownsFiles() {
        return requireNonNull(phase.get()).ownsFiles();
    }

    void setCopiedBytes(long byteCount) {
        copiedBytes = byteCount;
    }

    void addSenderWaitNanos(long durationNanos) {
        senderWaitNanos.addAndGet(durationNanos);
    }

    void markCompleted() {
        phase.compareAndSet(Phase.RUNNING, Phase.COMPLETED);
    }

    void markFailed(String reason) {
        if (phase.compareAndSet(Phase.RUNNING, Phase.FAILED)) {
            LOGGER.warn(
                    "copy of checkpoint={} from {} failed: {}", location.checkpointId(), location.address(), reason);
        }
    }

    /** Returns whether this copy owned its files until now. */
    private boolean releaseFiles() {
        return phase.getAndUpdate(current -> current.ownsFiles() ? Phase.RELEASED : current)
                .ownsFiles();
    }
}
