package io.shardgate.simulator.disk;

/** The disk calls that write. */
public enum DiskOperation {
    WRITE_STATE_FILE,
    WRITE_CONTINUITY_RECORD,
    APPEND_LOG,
    TRUNCATE_LOG,
    DISCARD_LOG,
    RESET_LOG,
    CREATE_STORE,
    DELETE_STORE,
    APPLY_BATCH,
    FLUSH_STORE,
    CREATE_CHECKPOINT,
    INSTALL_COPY;

    final String coverageName = "disk." + name();

    boolean needsSpace() {
        return this != DISCARD_LOG && this != DELETE_STORE && this != APPLY_BATCH && this != WRITE_CONTINUITY_RECORD;
    }
}
