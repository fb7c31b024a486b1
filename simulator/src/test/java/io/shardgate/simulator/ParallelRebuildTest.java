package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rebuild of a member with eight stores of 500 MB. */
class ParallelRebuildTest {
    private static final int SHARD_COUNT = 8;
    private static final long STORE_BYTES = 500_000_000;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(1, 2, SHARD_COUNT)
                    .withBehavior(
                            TimingSettings.DEFAULT,
                            DiskSettings.DEFAULT,
                            new StorageLimits(3_600_000, 1 << 24, 1 << 20, 4_000, 20_000, 40_000)));
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);
    private final StorageHost member = scenario.getAsyncFollower(0);

    @BeforeEach
    void startRebuild() {
        scenario.cluster.listStorageHosts().forEach(host -> host.setStorePaddingBytes(STORE_BYTES));
        for (int index = 0; index < 300; index++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(index % SHARD_COUNT).getFirst()));
            scenario.runForMillis(5);
        }
        scenario.runForMillis(3_000);
        member.killProcess();
        member.replaceImage(new DiskImage());
        member.startProcess();
    }

    @Test
    void bothPeersSendStoresAndNoStoreIsSentTwice() {
        scenario.runUntil(() -> member.getImage().listStores().size() == SHARD_COUNT);
        scenario.checkRecovery();

        long primaryStoreCount = primary.getSentCheckpointBytes() / STORE_BYTES;
        assertThat(primaryStoreCount).isBetween(2L, 5L);
        assertThat(follower.getSentCheckpointBytes() / STORE_BYTES).isEqualTo(SHARD_COUNT - primaryStoreCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void rebuildCompletesAfterAMemberRestartsDuringTheCopies(int roleIndex) {
        scenario.runUntil(() -> primary.getSentCheckpointBytes() > 0);
        scenario.submitDeposit();
        StorageHost host = List.of(primary, follower, member).get(roleIndex);
        host.killProcess();
        scenario.runForMillis(3_000);
        host.startProcess();

        scenario.runUntil(() -> member.getImage().listStores().size() == SHARD_COUNT);
        scenario.checkRecovery();
    }
}
