package io.shardgate.simulator.disk;

import io.shardgate.core.disk.StoreId;
import io.shardgate.simulator.runtime.Host;

/** Sees the effects of disk calls, for checks and for faults that follow a given call. */
public interface DiskObserver {
    /** Called before a call that writes takes effect, and again after. The observer may stop the host's process. */
    default void handleWrite(Host host, DiskOperation operation) {}

    /** A node quarantines a store; {@code isDamaged} tells whether one of its files really is damaged. */
    default void handleQuarantine(Host host, StoreId storeId, String reason, boolean isDamaged) {}

    /** A fault changes the rows of a store without damaging its checksums. */
    default void handleAlteration(StoreId storeId) {}

    /** A node installs a copy of {@code checkpointId} as {@code storeId}. */
    default void handleInstallation(DiskHost host, StoreId storeId, String checkpointId) {}

    /** A store has reached {@code sequence}; {@code digest} is a hash of its rows. */
    default void handleStoreState(Host host, int shardId, long sequence, long digest) {}

    default void handleClone(DiskHost host, StoreId storeId, StoreId sourceId) {}
}
