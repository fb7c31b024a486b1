package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.runtime.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group whose disks are slow takes 24 MB/s of writes. */
class SlowDiskLoadTest {
    private final Scenario scenario = new Scenario(1, createSettings());

    @Test
    void batchesGrowWithTheDurationOfASync() {
        delayTasks(40);
        HotShardLoad load = new HotShardLoad(scenario, 0, 100);

        sendLargeWrites();

        assertThat(load.stopLoad()).as("the slowest write in nanoseconds").isLessThan(200 * MILLISECOND);
    }

    @Test
    void refusalsForLoadHaveNoRoutes() {
        List<Envelope> refusals = scenario.recordMessages(envelope ->
                envelope.message() instanceof DataRefusal refusal && refusal.reason() == RefusalReason.OVERLOADED);
        scenario.cluster.getGroupHosts(0).forEach(host -> host.injectLag(0, 0, 1_000 * MILLISECOND));

        sendLargeWrites();

        assertThat(refusals)
                .isNotEmpty()
                .map(envelope -> (DataRefusal) envelope.message())
                .allMatch(refusal -> refusal.shardRoute() == null && refusal.groupRoute() == null);
    }

    private void delayTasks(long delayMillis) {
        scenario.cluster.getGroupHosts(0).forEach(host -> host.setTaskDelayNanos(delayMillis * MILLISECOND));
    }

    private void sendLargeWrites() {
        for (int index = 0; index < 800; index++) {
            String value = Character.toString('a' + index % 26).repeat(24_000);
            RouterConnection.sendSingleCommand(scenario.router, List.of("SET", "save", value), _ -> {});
            scenario.runForMillis(1);
        }
    }

    private static ClusterSettings createSettings() {
        ClusterSettings settings = ClusterSettings.createDefault(1, 1, 1);
        long retentionMillis = settings.limits().requestIdRetentionMillis();
        return settings.withBehavior(
                settings.timing(),
                settings.disk(),
                new StorageLimits(retentionMillis, 32 << 20, 16 << 20, 8 << 20, 64 << 20, 64 << 20));
    }
}
