package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.SetBalancer;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.protocol.Slots;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import java.nio.charset.StandardCharsets;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The balancer alone divides the load of one hot shard. Each group starts with a shard, and all are small, so nothing is split for its size. */
@Tag("slow")
class LoadSplitTest {
    private static final int OPERATIONS_PER_SECOND = 400;

    private Scenario scenario;
    private List<String> hotKeys;
    private int operationCount;
    private boolean isLoadStopped;

    /** The balancer was tuned with seed 1. For any seed, it promises only the ratio at which it starts. */
    @ParameterizedTest
    @CsvSource({"1, 2, 2, 1.15", "1, 3, 6, 1.15", "1, 5, 5, 1.15", "101, 3, 3, 1.2", "102, 4, 4, 1.2"})
    void hotShardIsSplitAndSpreadOverAllGroups(long seed, int groupCount, int shardCount, double maxMeanImbalance) {
        startLoad(seed, groupCount, shardCount, 1_000);

        scenario.runForMillis(150_000);
        ClusterStatus balanced = scenario.cluster.fetchStatus();
        // One sample of this random load deviates by up to 0.1, in either direction.
        DoubleSummaryStatistics imbalances = new DoubleSummaryStatistics();
        for (int second = 0; second < 60; second++) {
            scenario.runForMillis(1_000);
            imbalances.accept(scenario.cluster.fetchStatus().balancer().imbalance());
        }
        ClusterStatus later = scenario.cluster.fetchStatus();

        assertThat(imbalances.getAverage()).isLessThan(maxMeanImbalance);
        assertThat(imbalances.getMax()).isLessThan(1.25);
        assertThat(later.shards()).hasSameSizeAs(balanced.shards()).hasSizeBetween(shardCount + 1, 5 * groupCount);
        assertThat(later.moves()).hasSameSizeAs(balanced.moves());
        isLoadStopped = true;
        scenario.checkRecovery();
    }

    @Test
    void shardWithOneHotKeyIsSplitOnlyThreeTimes() {
        startLoad(1, 2, 2, 1);

        scenario.runForMillis(200_000);

        assertThat(scenario.cluster.fetchStatus().shards()).hasSize(2 + 3);
    }

    private void startLoad(long seed, int groupCount, int shardCount, int hotKeyCount) {
        scenario = new Scenario(seed, ClusterSettings.createDefault(groupCount, 2, shardCount));
        hotKeys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "key:" + index)
                .filter(key ->
                        Slots.getShardId(Slots.computeSlot(key.getBytes(StandardCharsets.UTF_8)), shardCount) == 0)
                .limit(hotKeyCount)
                .toList();
        scenario.cluster.runCommand(new SetBalancer(true), AdminResult.Balancer.class);
        sendOperations(new RouterConnection(scenario.router));
    }

    /** Every tenth operation is a write. */
    private void sendOperations(RouterConnection connection) {
        if (isLoadStopped) {
            return;
        }
        String key = hotKeys.get(scenario.context.random().nextInt(hotKeys.size()));
        connection.sendCommand(
                operationCount++ % 10 == 0 ? List.of("SET", key, "value") : List.of("GET", key),
                reply -> assertThat(reply.isError()).isFalse());
        scenario.context.scheduler().scheduleAction(SECOND / OPERATIONS_PER_SECOND, () -> sendOperations(connection));
    }
}
