package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedMetrics;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restarted member has a long log after its saved group state, and must commit it within its memory limits. */
class RestartMemoryTest {
    private static final int TAIL_BYTES = 16 << 10;
    private static final int LOG_CACHE_BYTES = 8 << 10;
    private static final int DEPOSIT_COUNT = 400;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(1, 2, 1)
                    .withBehavior(
                            TimingSettings.DEFAULT,
                            DiskSettings.DEFAULT,
                            new StorageLimits(3_600_000, TAIL_BYTES, 1 << 20, LOG_CACHE_BYTES, 1 << 28, 1 << 30)));

    @Test
    void followerStreamsItsLog() {
        restartAfterLoad(List.of(scenario.getAsyncFollower(0)));
    }

    @Test
    void newPrimaryStreamsItsLog() {
        restartAfterLoad(scenario.cluster.getGroupHosts(0));
    }

    private void restartAfterLoad(List<StorageHost> hosts) {
        for (int index = 0; index < DEPOSIT_COUNT; index++) {
            scenario.submitDeposit();
        }
        long commitIndex = scenario.getPrimary(0).getStatus().commitIndex();
        hosts.forEach(Host::killProcess);
        hosts.forEach(Host::startProcess);

        scenario.runUntil(() -> {
            hosts.forEach(RestartMemoryTest::checkMemoryLimits);
            return hosts.stream().allMatch(host -> host.getStatus().commitIndex() >= commitIndex);
        });

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100 * DEPOSIT_COUNT);
        scenario.checkRecovery();
    }

    /** Each limit may be exceeded by the entry that reaches it. */
    private static void checkMemoryLimits(StorageHost host) {
        SimulatedMetrics metrics = (SimulatedMetrics) host.getProcess().getMetrics();
        assertThat(metrics.readGauge("shardgate_tail_bytes"))
                .as("tail of %s", host)
                .isLessThan(2 * TAIL_BYTES);
        assertThat(metrics.readGauge("shardgate_log_cache_bytes"))
                .as("log cache of %s", host)
                .isLessThan(2 * LOG_CACHE_BYTES);
    }
}
