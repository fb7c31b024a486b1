package io.shardgate.core.disk;

/** A running copy of a checkpoint. No method blocks. A restart deletes the files of a copy that is not installed. */
public interface CheckpointCopy {
    /**
     * {@code COMPLETED}: every file was read back from the device, and matched the checksums of its original writer.
     * {@code FAILED}: the source is unreachable, stalled for seconds, lacks the checkpoint or sent damaged data.
     */
    enum State {
        RUNNING,
        COMPLETED,
        FAILED
    }

    State getState();

    long getCopiedBytes();

    /** Changes the rate limit; 0 removes it. */
    void setBytesPerSecond(long bytesPerSecond);

    /** Stops a copy that will not be installed, in any state, and deletes its files. */
    void cancelCopy();
}
