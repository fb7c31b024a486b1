package io.shardgate.simulator.cluster;

import io.shardgate.coordinator.Coordinator;
import io.shardgate.coordinator.runtime.CoordinatorSettings;
import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.runtime.StateMachine;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.Network;
import io.shardgate.simulator.runtime.SimulatedProcess;

/** A machine that runs a Coordinator. */
public final class CoordinatorHost extends Host {
    private final MetadataEnsemble ensemble;
    private final SimulatedArchive archive;
    private final CoordinatorSettings settings;

    CoordinatorHost(
            Network network,
            int index,
            MetadataEnsemble ensemble,
            SimulatedArchive archive,
            long primarySilenceMillis,
            PlacementSettings placement) {
        super(network, "coordinator-" + index);
        this.ensemble = ensemble;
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
                placement);
    }

    @Override
    protected StateMachine createStateMachine(SimulatedProcess newProcess) {
        return new Coordinator(
                newProcess, ensemble.createStore(newProcess), settings, archive.createFactory(newProcess));
    }
}
