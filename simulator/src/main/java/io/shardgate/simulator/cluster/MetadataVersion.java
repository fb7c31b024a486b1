package io.shardgate.simulator.cluster;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the store holds beside its entries, and the history that has led to it. */
final class MetadataVersion {
    static final MetadataVersion NONE = new MetadataVersion(0, MetadataEpoch.NONE, null);

    /** Increases with each write of the run, whatever its history. */
    final long writeNumber;

    final MetadataEpoch epoch;
    final List<Long> recordedWitnessIds = new ArrayList<>();
    private final @Nullable MetadataVersion predecessor;

    MetadataVersion(long writeNumber, MetadataEpoch epoch, @Nullable MetadataVersion predecessor) {
        this.writeNumber = writeNumber;
        this.epoch = epoch;
        this.predecessor = predecessor;
    }

    boolean includesWrite(MetadataVersion other) {
        MetadataVersion version = this;
        while (version.writeNumber > other.writeNumber && version.predecessor != null) {
            version = version.predecessor;
        }
        return version.writeNumber == other.writeNumber;
    }
}
