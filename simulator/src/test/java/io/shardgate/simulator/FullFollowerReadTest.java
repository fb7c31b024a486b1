package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FullFollowerReadTest {
    private static final int VOLUME_BYTES = 2_000_000;

    private final Scenario scenario = new Scenario(1, 1);

    /** The new primary has the last write, cannot commit, and does not know that the write was acknowledged. */
    @BeforeEach
    void failOverBesideFullFollower() {
        StorageHost primary = scenario.getPrimary(0);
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
        long commitIndex = primary.getStatus().commitIndex();
        scenario.network.dropMessages(Scenario.hasSender(primary)
                .and(envelope -> envelope.message() instanceof Append append && append.commitIndex() > commitIndex));
        assertThat(scenario.runCommand("SET", "busy", "1")).hasToString("OK");

        primary.killProcess();
        scenario.runForMillis(20_000);
    }

    @Test
    void newSessionThatReadsAnIdleKeyDoesNotMissTheLastWrite() {
        Reply firstReply = scenario.runCommand("SESSION", "NEW", "GET", "idle");
        String token = firstReply.isError() ? "NEW" : firstReply.getElement(0).getText();

        Reply reply = scenario.runCommand("SESSION", token, "GET", "busy");

        assertThat((reply.isError() ? reply : reply.getElement(1)).toString()).matches("1|.*CLUSTERDOWN.*");
    }

    @Test
    @ExpectedFailure("a fresh read of a key that both running members have")
    void idleKeyIsReadAfterThePrimaryExitsDuringAWriteOfAnotherKey() {
        assertThat(scenario.runCommand("GET", "idle"))
                .as("a fresh read of a key that both running members have")
                .hasToString("sword");
    }
}
