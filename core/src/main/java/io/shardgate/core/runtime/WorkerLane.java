package io.shardgate.core.runtime;

/** A queue of blocking tasks. A serial lane runs its tasks, and their callbacks, in submission order. */
public enum WorkerLane {
    /** Log appends, truncation and syncs, and the member state file. */
    LOG(true),
    /** Write batches of shard stores. */
    APPLY(true),
    /** Flushes, checkpoints, the group state file, and opening and deleting files. */
    MAINTENANCE(true),
    /** Reads that miss the caches. */
    READ(false),
    /** Large writes, which must not queue behind disk reads because their shards wait for them. */
    WRITE(false),
    /** Encoding, decoding and parsing of large messages. */
    CODEC(true),
    /** Calls to a backup's archive. They may hang, so neither the watchdog nor a shutdown waits for them, and they use no store. */
    ARCHIVE(false),
    /** Reads for which no request waits. */
    BACKGROUND(false),
    /** Reads with large replies, such as logins. Each takes as long as dozens of the others, which must not queue behind it. Its threads have a low priority. */
    BULK_READ(false);

    private final boolean isSerial;

    WorkerLane(boolean isSerial) {
        this.isSerial = isSerial;
    }

    public boolean isSerial() {
        return isSerial;
    }
}
