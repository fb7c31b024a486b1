package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.simulator.runtime.Host;
import org.junit.jupiter.api.Test;

/** The range of a forced recovery below format level 4 has no {@code recoveryTimeMillis}. */
class EvictedEntryBeforeUpgradeTest extends RecoveryFixture {
    EvictedEntryBeforeUpgradeTest() {
        super(2, 2, FormatLevels.RESTART_SKIPS);
    }

    @Test
    void tokenThatHasEvictedTheShardOfALostWriteIsRefused() {
        String token = loseWrite(this::incrementCounter);
        assertWriteIsLostAndRefused(token);

        assertThat(readCounter(evictEntries(token)))
                .as("the read after the eviction")
                .matches(reply -> reply.hasErrorPrefix("BADTOKEN"));
    }

    @Test
    void tokenThatBeganBetweenTwoRecoveriesIsRefusedAfterTheUpgrade() {
        loseWrite(this::incrementCounter);
        scenario.cluster.waitUntilHealthy();
        String token = evictEntries(loseWrite(this::incrementCounter));

        upgradeCluster();

        assertWriteIsLostAndRefused(token);
    }

    @Test
    void tokenThatBeganAfterTheUpgradeIsAccepted() {
        loseWrite(this::incrementCounter);
        upgradeCluster();
        assertThat(readValue(evictEntries(incrementCounter()))).isEqualTo("1");

        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.runForMillis(10_000);

        assertThat(readValue(evictEntries(incrementCounter()))).isEqualTo("2");
    }

    private void upgradeCluster() {
        scenario.cluster.getHosts().forEach(host -> {
            host.killProcess();
            host.setMaxFormatLevel(FormatLevels.MAX_SUPPORTED);
            host.startProcess();
            scenario.runForMillis(5_000);
        });
        scenario.cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);
        scenario.runForMillis(2_000);
    }
}
