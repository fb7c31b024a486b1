package io.shardgate.simulator.disk;

import java.util.HashMap;
import java.util.Map;

/** The continuity records of a host, as a snapshot of their volume holds them. */
public final class ContinuitySnapshot {
    private final DiskHost host;
    private final Map<Long, byte[]> recordsByDiskId = new HashMap<>();

    public ContinuitySnapshot(DiskHost host) {
        this.host = host;
        host.continuityRecordsByDiskId.forEach((diskId, content) -> recordsByDiskId.put(diskId, content.clone()));
    }

    /** Stops the process, and replaces the host's records. */
    public void restoreRecords() {
        host.eraseContinuityRecords();
        host.continuityRecordsByDiskId.putAll(recordsByDiskId);
    }
}
