package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullFollowerReadTest {
    private static final int VOLUME_BYTES = 2_000_000;

    private final Scenario scenario = new Scenario(1, 1);

    @Test
    @ExpectedFailure("a fresh read of a key that both running members have")
    void idleKeyIsReadAfterThePrimaryExitsDuringAWriteOfAnotherKey() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost follower = scenario.getSyncFollower(0);
        StorageHost fullFollower = scenario.getAsyncFollower(0);
        assertThat(scenario.runCommand("SET", "idle", "sword")).hasToString("OK");
        scenario.runForMillis(1_000);
        fullFollower.setVolumeBytes(VOLUME_BYTES);
        fullFollower.setReserveBytes(VOLUME_BYTES / 16);
        fullFollower.setForeignBytes(VOLUME_BYTES - fullFollower.getImage().getUsedBytes());
        for (int index = 0; index < 200; index++) {
            assertThat(scenario.runCommand("SET", "busy-" + index, "x".repeat(4_000)))
                    .hasToString("OK");
        }
        scenario.runForMillis(1_000);
        long lastIndex = follower.getStatus().lastIndex();
        RouterConnection.sendSingleCommand(
                scenario.cluster.getRouters().getLast(), List.of("SET", "busy", "1"), _ -> {});
        scenario.runUntil(() -> follower.getStatus().lastIndex() > lastIndex);

        primary.killProcess();
        scenario.runForMillis(20_000);

        assertThat(scenario.runCommand("GET", "idle"))
                .as("a fresh read of a key that both running members have")
                .hasToString("sword");
    }
}
