package io.shardgate.disk.transfer;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.CheckpointCopy.State;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** The part of a copy that the node's threads share with the transfer service. */
public final class IncomingCopy implements CheckpointCopy {
    private enum Phase {
        RUNNING,
        COMPLETED,
        FAILED,
        INSTALLED
    }

    private final Path directory;
    private final Runnable cancelListener;
    private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.RUNNING);
    private final AtomicLong copiedBytes = new AtomicLong();
    private volatile long bytesPerSecond;

    IncomingCopy(Path directory, Runnable cancelListener) {
        this.directory = directory;
        this.cancelListener = cancelListener;
    }

    @Override
    public State getState() {
        return switch (requireNonNull(phase.get())) {
            case RUNNING -> State.RUNNING;
            case COMPLETED, INSTALLED -> State.COMPLETED;
            case FAILED -> State.FAILED;
        };
    }

    @Override
    public long getCopiedBytes() {
        return copiedBytes.get();
    }

    @Override
    public void setBytesPerSecond(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    @Override
    public void cancelCopy() {
        Phase previous = phase.getAndUpdate(current -> current == Phase.INSTALLED ? current : Phase.FAILED);
        if (previous == Phase.RUNNING || previous == Phase.COMPLETED) {
            cancelListener.run();
        }
    }

    /** Gives the directory of a completed copy to the caller. {@link #cancelCopy} has no effect afterwards. */
    public Path takeDirectory() {
        if (!phase.compareAndSet(Phase.COMPLETED, Phase.INSTALLED)) {
            throw new IllegalStateException("a copy in phase=" + phase.get() + " cannot be installed");
        }
        return directory;
    }

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    Path getDirectory() {
        return directory;
    }

    void addCopiedBytes(long byteCount) {
        copiedBytes.addAndGet(byteCount);
    }

    void markCompleted() {
        phase.compareAndSet(Phase.RUNNING, Phase.COMPLETED);
    }
}
