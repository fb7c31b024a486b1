package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SkippedRangeCountTest {
    private static final int FAILOVER_COUNT = 20;

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    @ExpectedFailure("the skipped ranges of the shard")
    void shardKeepsFewerRangesThanItHadFailovers() {
        List<Envelope> heartbeats = scenario.recordMessages(Scenario.hasType(Heartbeat.class));

        for (int index = 0; index < FAILOVER_COUNT; index++) {
            StorageHost primary = scenario.getPrimary(0);
            primary.killProcess();
            scenario.submitDeposit();
            primary.startProcess();
            scenario.runForMillis(5_000);
            scenario.cluster.waitUntilHealthy();
        }

        int maxRangeCount = heartbeats.stream()
                .flatMap(envelope -> Stream.ofNullable(((Heartbeat) envelope.message()).shards()))
                .flatMap(List::stream)
                .mapToInt(report -> report.lostRanges().size())
                .max()
                .orElseThrow();
        assertThat(maxRangeCount).as("the skipped ranges of the shard").isLessThan(FAILOVER_COUNT);
    }
}
