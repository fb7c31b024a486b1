package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradeRestoreTest extends TradeFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredClusterResolvesTheOpenTradeOfItsRestorePoint(boolean isCommitted) throws IOException {
        ArchiveFixture backup = new ArchiveFixture(scenario);
        scenario.network.dropMessages(isCommand(CommandType.TXNQUERY).or(isCommand(CommandType.TXNRESOLVE)));
        startTradeUntil(isCommitted ? CommandType.TXNRESOLVE : CommandType.TXNDECIDE);
        backup.waitForRestorePoint();
        RestoreSource source = new RestoreSource(
                SimulatedArchive.URL,
                backup.archive.clusterId(),
                backup.archive.listPoints().getLast().formatName());

        Scenario target = new Scenario(2, ClusterSettings.createDefault(2, 2, 2));
        target.cluster
                .getArchive()
                .getObjects()
                .putAll(scenario.cluster.getArchive().getObjects());
        target.cluster.runCommand(
                new AdminCommand.RestoreArchive(source, List.of(), List.of()), AdminResult.Done.class);
        target.cluster.getHosts().forEach(Host::startProcess);

        List<String> view = List.of("TXN", "3", "HGET", sellerKey, "sword", "2", "GET", buyerKey);
        assertThat(target.retryUntilSuccess(
                                callback -> RouterConnection.sendSingleCommand(target.router, view, callback))
                        .getElement(1))
                .hasToString(isCommitted ? "[null, sword]" : "[1, null]");
        assertThat(target.context.coverage().getCount("shardgate_router_transaction_queries_total"))
                .isPositive();
    }
}
