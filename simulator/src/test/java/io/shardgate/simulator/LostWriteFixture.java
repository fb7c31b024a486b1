package io.shardgate.simulator;

import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import org.junit.jupiter.api.BeforeEach;

/** One group with the key {@code sword}, whose reads show whether its last write is lost. */
abstract class LostWriteFixture {
    final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(1, 2, 1));
    final StorageHost primary = scenario.getPrimary(0);
    final StorageHost follower = scenario.getSyncFollower(0);
    final StorageHost otherFollower = scenario.getAsyncFollower(0);

    @BeforeEach
    final void writeFirstValue() {
        // These checkers would report a loss before the read does.
        scenario.network.removeObserver(scenario.checkers.replication());
        scenario.network.removeObserver(scenario.checkers.shards());
        writeValue("first");
        scenario.runForMillis(1_000);
    }

    final void writeValue(String value) {
        scenario.retryUntilSuccess(callback -> callback.accept(scenario.runCommand("SET", "sword", value)));
    }

    final Fault isolateHost(Host host) {
        return scenario.network.dropMessages(Scenario.hasSender(host).or(Scenario.hasReceiver(host)));
    }
}
