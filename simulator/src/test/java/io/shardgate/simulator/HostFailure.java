package io.shardgate.simulator;

import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.Set;

/** The ways in which a fault matrix stops a host. */
enum HostFailure {
    KILL,
    PAUSE,
    PARTITION;

    Fault injectFailure(Scenario scenario, Host host) {
        return switch (this) {
            case KILL -> {
                host.killProcess();
                yield host::startProcess;
            }
            case PAUSE -> {
                host.setPaused(true);
                yield () -> host.setPaused(false);
            }
            case PARTITION -> {
                if (scenario.cluster.getMetadata().isLeader(host.getProcess())) {
                    scenario.cluster.getMetadata().deposeLeader(60 * Durations.SECOND);
                }
                yield scenario.network.isolateHosts(Set.of(host));
            }
        };
    }
}
