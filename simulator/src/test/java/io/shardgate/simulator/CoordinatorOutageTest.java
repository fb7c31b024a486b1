package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.topology.MoveProgress.Phase;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ControlEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads, writes, freezes and stale routers need no coordinator. */
class CoordinatorOutageTest {
    private final Scenario scenario = new Scenario(3, 3);

    @Test
    void freezeEndsWithinItsBudgetAfterAllCoordinatorsStop() {
        scenario.submitDeposit();
        long moveId = scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(ControlEntry.Handoff.class));
        scenario.cluster.getCoordinators().forEach(Host::killProcess);

        List<Reply> replies = scenario.startWrite(scenario.createDeposit(scenario.player));

        assertThat(scenario.context.scheduler().runUntil(() -> !replies.isEmpty(), 50 * MILLISECOND))
                .isTrue();
        assertThat(replies).noneMatch(Reply::isError);
        scenario.runForMillis(30_000);
        assertThat(scenario.awaitFirst(scenario.startWrite(scenario.createDeposit(scenario.player)))
                        .isError())
                .isFalse();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(300);
        assertThat(scenario.cluster.getGroupHosts(0))
                .allMatch(host -> host.getImage().listStores().size() == 1);
        scenario.checkRecovery();
        assertThat(scenario.cluster.getGroupHosts(0))
                .allMatch(host -> host.getImage().listStores().isEmpty());
        assertThat(scenario.awaitMove(moveId).phase()).isEqualTo(Phase.COMPLETED);
    }

    /** Each event is a move to the group of that number, a switchover (S), or a kill of the owner's primary (K). */
    @ParameterizedTest
    @ValueSource(strings = {"1", "12", "10", "1201", "S", "SS", "K", "1S", "S1", "1K", "K1", "1S0", "S1S2K"})
    void staleRouterNeedsAtMostOneExtraHopForEachMissedEvent(String events) {
        scenario.submitDeposit();
        Fault partition = scenario.network.cutLinks(
                (sender, receiver) -> sender instanceof CoordinatorHost && receiver.equals(scenario.router));
        int ownerId = 0;
        for (int index = 0; index < events.length(); index++) {
            char event = events.charAt(index);
            if (event == 'S') {
                scenario.cluster.runCommand(new AdminCommand.SwitchPrimary(ownerId, ""), AdminResult.Done.class);
            } else if (event == 'K') {
                StorageHost primary = scenario.getPrimary(ownerId);
                primary.killProcess();
                scenario.awaitFailover(primary);
            } else {
                ownerId = event - '0';
                scenario.completeMove(0, ownerId);
            }
            scenario.runForMillis(100);
        }
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        List<Envelope> sends = scenario.recordMessages(
                envelope -> envelope.message() instanceof DataRequest request && request.requestId() != null);

        Reply reply = scenario.awaitFirst(scenario.startWrite(scenario.createDeposit(scenario.player)));

        assertThat(reply.isError()).as("reply=%s", reply).isFalse();
        assertThat(sends).hasSizeBetween(events.contains("K") ? 1 : 2, 1 + events.length());
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        partition.endFault();
        scenario.checkRecovery();
    }
}
