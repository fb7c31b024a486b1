package io.shardgate.simulator.disk;

/** How long a host keeps its continuity records. */
public enum RecordLifetime {
    /** Every start is like one on a rebooted or new host. */
    PROCESS,
    /** As on tmpfs: until the power is cut. */
    BOOT,
    /** As on a second volume. */
    PERMANENT
}
