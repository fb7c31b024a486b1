package io.shardgate.simulator.cluster;

import io.shardgate.coordinator.Coordinator;
import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.function.Supplier;

/** A machine that runs a Coordinator. */
public final class CoordinatorHost extends Host {
    private final MetadataEnsemble ensemble;
    private final SimulatedArchive archive;
    private CoordinatorSettings settings;
    private final Supplier<RecordLifetime> recordLifetime;

    CoordinatorHost(
            Network network,
            int index,
            MetadataEnsemble ensemble,
            SimulatedArchive archive,
            long primarySilenceMillis,
            PlacementSettings placement,
            Supplier<RecordLifetime> recordLifetime) {
        super(network, "coordinator-" + index);
        this.ensemble = ensemble;
        this.recordLifetime = recordLifetime;
        this.archive = archive;
        CoordinatorSettings defaults = CoordinatorSettings.createDefault(getNodeId());
        this.settings = new CoordinatorSettings(
                getNodeId(),
                primarySilenceMillis,
                defaults.commitStallMillis() * primarySilenceMillis / defaults.primarySilenceMillis(),
                defaults.maxFreezeNanos(),
                defaults.copyBytesPerSecond(),
                defaults.maxMovesPerGroup(),
                defaults.moveHistorySize(),
                defaults.maxHeartbeatsPerSecond(),
                placement,
                false);
    }

    /** Applies to the processes that start later. */
    public void setMaxHeartbeatsPerSecond(int maxHeartbeatsPerSecond) {
        updateSettings(maxHeartbeatsPerSecond, settings.awaitsRestore());
    }

    /** Applies to the processes that start later. */
    public void setAwaitsRestore(boolean awaitsRestore) {
        updateSettings(settings.maxHeartbeatsPerSecond(), awaitsRestore);
    }

    private void updateSettings(int maxHeartbeatsPerSecond, boolean awaitsRestore) {
        settings = new CoordinatorSettings(
                settings.nodeId(),
                settings.primarySilenceMillis(),
                settings.commitStallMillis(),
                settings.maxFreezeNanos(),
                settings.copyBytesPerSecond(),
                settings.maxMovesPerGroup(),
                settings.moveHistorySize(),
                maxHeartbeatsPerSecond,
                settings.placement(),
                awaitsRestore);
    }

    @Override
    protected void handlePowerLoss() {
        if (recordLifetime.get() != RecordLifetime.PERMANENT) {
            ensemble.eraseRecord(this);
        }
    }

    @Override
    protected StateMachine createStateMachine(SimulatedProcess newProcess) {
        if (recordLifetime.get() == RecordLifetime.PROCESS) {
            ensemble.eraseRecord(this);
        }
        return new Coordinator(
                newProcess, ensemble.createStore(newProcess), settings, archive.createFactory(newProcess));
    }
}
