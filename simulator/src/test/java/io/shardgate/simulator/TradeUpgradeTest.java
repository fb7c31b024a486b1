package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.runtime.Host;
import org.junit.jupiter.api.Test;

class TradeUpgradeTest extends TradeFixture {
    TradeUpgradeTest() {
        super(new Scenario(
                1,
                ClusterSettings.createDefault(2, 2, 2),
                cluster -> cluster.getHosts().forEach(host -> host.setMaxFormatLevel(FormatLevels.TRANSACTIONS - 1))));
    }

    @Test
    void tradeIsRefusedUntilTheClusterIsUpgraded() {
        assertThat(runLine(formatTrade()).getText()).isEqualTo(CommitCommands.UPGRADE_ERROR);
        assertTraded(false);

        for (Host host : scenario.cluster.getHosts()) {
            host.killProcess();
            host.setMaxFormatLevel(FormatLevels.TRANSACTIONS);
            host.startProcess();
            scenario.runForMillis(3_000);
            scenario.cluster.waitUntilHealthy();
            assertThat(runLine(formatTrade()).getText()).isEqualTo(CommitCommands.UPGRADE_ERROR);
        }
        scenario.cluster.runCommand(new AdminCommand.UpgradeCluster(), AdminResult.Done.class);

        assertThat(runLine(formatTrade())).hasToString(COMMITTED);
        assertTraded(true);
    }
}
