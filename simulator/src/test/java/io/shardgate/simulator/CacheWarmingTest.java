package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import org.junit.jupiter.api.Test;

/** The shard is larger than the row cache, and the stores answer nothing from their own caches. */
class CacheWarmingTest {
    private static final int ROW_CACHE_BYTES = 64 << 10;
    private static final String VALUE = "x".repeat(1_000);

    private final Scenario scenario = new Scenario(1, createSettings());

    @Test
    void targetCachesKeysThatChangedRepeatedlyDuringTheMove() {
        for (int index = 0; index < 100; index++) {
            scenario.runCommand("HSET", "key" + index, "gold", "1", "data", VALUE);
        }
        Fault delay = scenario.network.holdMessages(
                envelope -> envelope.message() instanceof ImportStatus status && status.committedSequence() >= 0);
        long moveId = scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(ControlEntry.MoveInBegin.class));
        for (int index = 0; index < 3; index++) {
            scenario.runCommand("HINCRBY", "key7", "gold", "1");
        }
        // The third use is the first that may load a key.
        scenario.runCommand("HINCRBY", "key9", "gold", "1");
        scenario.runCommand("HINCRBY", "key9", "gold", "1");
        delay.endFault();
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
        scenario.runForMillis(500);

        assertThat(countWorkerReads("key7", "4")).isZero();
        assertThat(countWorkerReads("key8", "1")).isOne();
        assertThat(countWorkerReads("key9", "3")).isOne();
    }

    private long countWorkerReads(String key, String expectedGold) {
        String counterName = "shardgate_worker_reads_total";
        long initialCount = scenario.context.coverage().getCount(counterName);
        assertThat(scenario.runCommand("HGETALL", key).getFields()).containsEntry("gold", expectedGold);
        return scenario.context.coverage().getCount(counterName) - initialCount;
    }

    private static ClusterSettings createSettings() {
        ClusterSettings settings = ClusterSettings.createDefault(2, 2, 1);
        StorageLimits limits = settings.limits();
        return settings.withBehavior(
                settings.timing(),
                new DiskSettings(1, 10 * MILLISECOND),
                new StorageLimits(
                        limits.requestIdRetentionMillis(),
                        limits.tailBytes(),
                        ROW_CACHE_BYTES,
                        limits.logCacheBytes(),
                        limits.retainedLogBytes(),
                        limits.pinnedLogBytes()));
    }
}
