package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.StorageHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members of a group without shards skip most of their periodic work. */
class EmptyGroupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsItsPrimaryFailsOverAndTakesAShard(boolean areTicksSliced) {
        Scenario scenario = new Scenario(2, 2);
        if (areTicksSliced) {
            scenario.cluster.listStorageHosts().forEach(StorageHost::enableYielding);
        }
        scenario.completeMove(1, 0);
        scenario.runUntil(() -> scenario.cluster.getGroupHosts(1).stream()
                .allMatch(host -> host.getImage().listStores().isEmpty()));
        scenario.runForMillis(60_000);
        assertThat(scenario.cluster.fetchStatus().termChanges()).isEmpty();

        StorageHost primary = scenario.getPrimary(1);
        primary.killProcess();
        scenario.runForMillis(2_000);
        assertThat(scenario.getPrimary(1)).isNotEqualTo(primary);
        primary.startProcess();
        scenario.runForMillis(20_000);

        scenario.completeMove(0, 1);
        scenario.checkRecovery();
    }
}
