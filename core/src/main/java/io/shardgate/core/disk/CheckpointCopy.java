package io.shardgate.core.disk;

import io.shardgate.core.topology.CheckpointLocation;

/**
 * A running copy of a checkpoint. No method blocks. Until it is installed or cancelled, the node relays what it has received to
 * any other that asks for the same checkpoint ID.
 */
public interface CheckpointCopy {
    /**
     * {@code COMPLETED}: every file was read back from the device, and matched the checksums of its original writer.
     * {@code FAILED}: the sender is unreachable, stalled for seconds, lacks the checkpoint or sent damaged data.
     */
    enum State {
        RUNNING,
        COMPLETED,
        FAILED
    }

    State getState();

    /** Includes what was kept of an earlier copy. */
    long getCopiedBytes();

    /** Returns the total time in which the sender or the link limited this copy, and not its rate limit or this node's disk. */
    long getSenderWaitNanos();

    /** Changes the rate limit; 0 removes it. */
    void setBytesPerSecond(long bytesPerSecond);

    /**
     * Replaces this copy, which is neither installed nor cancelled, by one of {@code checkpoint}. That copy keeps the received
     * parts of the table files that both checkpoints have.
     */
    CheckpointCopy resumeCopy(CheckpointLocation checkpoint, long bytesPerSecond);

    /** Stops a copy that will not be installed, in any state, and deletes its files. */
    void cancelCopy();
}
