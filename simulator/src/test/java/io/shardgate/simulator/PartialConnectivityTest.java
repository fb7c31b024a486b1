package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.AdminMessage;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links to the elected coordinator fail, while every process still reaches a majority of the coordinators. */
class PartialConnectivityTest {
    private static final String WRITE_DESCRIPTION = "a write 30 s after the fault";

    private final Scenario scenario = new Scenario(1, 1);
    private final Host elected = scenario.getElectedCoordinator();
    private final StorageHost primary = scenario.getPrimary(0);

    @BeforeEach
    void startKeepAlives() {
        scenario.cluster.listStorageHosts().forEach(host -> sendKeepAlives(host.getProcess()));
        scenario.submitDeposit();
    }

    @Test
    void routersThatReachNeitherThePrimaryNorTheElectedCoordinatorGetAnotherPrimary() {
        cutLinks(scenario.cluster.getRouters(), List.of(primary, elected));

        assertWriteSucceeds();
    }

    @Test
    void routerThatRestartsWithoutALinkToTheElectedCoordinatorServes() {
        cutLinks(List.of(scenario.router), List.of(elected));
        scenario.router.killProcess();
        scenario.router.startProcess();

        assertWriteSucceeds();
    }

    /** The coordinator keeps its session, as with an external ZooKeeper. */
    @Test
    void groupFailsOverAlthoughNoProcessReachesTheElectedCoordinator() {
        scenario.network.isolateHosts(List.of(elected));
        scenario.runForMillis(10_000);
        primary.killProcess();

        assertWriteSucceeds();
    }

    @Test
    void groupsFailOverWithoutAnElectionIfEachMemberReachesAnotherCoordinator() {
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        List<Host> coordinators = List.copyOf(scenario.cluster.getCoordinators());
        scenario.network.blockPorts((client, server) -> members.contains(client)
                && coordinators.contains(server)
                && members.indexOf(client) != coordinators.indexOf(server));
        long electionCount = scenario.cluster.getMetadata().getElectionCount();
        primary.killProcess();

        assertWriteSucceeds();
        assertThat(scenario.cluster.getMetadata().getElectionCount()).isEqualTo(electionCount);
        assertThat(scenario.cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.endsWith("only through another coordinator"));
    }

    @Test
    void routerUsesTheOtherRelayOnceItsFirstOneIsCutOffFromTheElectedCoordinator() {
        cutLinks(scenario.cluster.getRouters(), List.of(elected));
        Host relay = scenario.runUntilSent(Scenario.hasType(MapUpdate.class)
                        .and(Scenario.hasReceiver(scenario.router))
                        .and(Scenario.hasSender(elected).negate()))
                .sender();
        cutLinks(List.of(relay), List.of(elected));
        cutLinks(scenario.cluster.getRouters(), List.of(primary));

        assertWriteSucceeds();
    }

    @Test
    void coordinatorsThatCannotConnectToEachOtherHoldNoElection() {
        long electionCount = scenario.cluster.getMetadata().getElectionCount();
        cutLinks(scenario.cluster.getCoordinators(), scenario.cluster.getCoordinators());
        primary.killProcess();

        assertWriteSucceeds();
        assertThat(scenario.cluster.getMetadata().getElectionCount()).isEqualTo(electionCount);
    }

    /** Coordinators of release 0.3.0 send no pings. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void coordinatorsOfTheEarlierReleaseCauseNoElection(int earlierCount) {
        List<Host> earlier = scenario.cluster.getCoordinators().stream()
                .<Host>map(host -> host)
                .filter(host -> !host.equals(elected))
                .limit(earlierCount)
                .toList();
        long electionCount = scenario.cluster.getMetadata().getElectionCount();
        scenario.network.dropMessages(Scenario.hasType(RelayMessage.class)
                .and(envelope -> earlier.contains(envelope.sender()) || earlier.contains(envelope.receiver())));

        assertWriteSucceeds();
        assertThat(scenario.cluster.getMetadata().getElectionCount()).isEqualTo(electionCount);
    }

    /** A relay has only the cluster secret. */
    @Test
    void relayedAdministrativeRequestAndMalformedPayloadAreIgnored() {
        ProbeHost relay = new ProbeHost(scenario.network, "relay");
        Message request = new AdminMessage.AdminRequest(1, new AdminCommand.GetStatus());
        relay.sendMessage(elected, new RelayMessage.RelayRequest(1, RelayMessage.encodePayload(request)));
        relay.sendMessage(elected, new RelayMessage.RelayRequest(1, new byte[] {-1, -1, 3}));
        scenario.runForMillis(2_000);

        assertThat(relay.answers).isEmpty();
        assertThat(elected.isRunning()).isTrue();
    }

    /** Replaces the transport's StallReporter, which the simulator does not run. */
    private void sendKeepAlives(SimulatedProcess process) {
        for (Host coordinator : scenario.cluster.getCoordinators()) {
            process.getCoordinatorPeer(coordinator.getAddress())
                    .sendMessage(new StallReport(process.getNodeId(), false, false));
        }
        process.scheduleTask(5 * Durations.SECOND, () -> sendKeepAlives(process));
    }

    private void cutLinks(List<? extends Host> firstSide, List<? extends Host> secondSide) {
        scenario.network.cutLinks((sender, receiver) -> (firstSide.contains(sender) && secondSide.contains(receiver))
                || (firstSide.contains(receiver) && secondSide.contains(sender)));
    }

    /** Every router keeps sending writes, because it reports only a primary that leaves requests unanswered. */
    private void assertWriteSucceeds() {
        for (int second = 0; second < 30; second++) {
            scenario.cluster
                    .getRouters()
                    .forEach(
                            router -> RouterConnection.sendSingleCommand(router, List.of("SET", "load", "1"), _ -> {}));
            scenario.runForMillis(1_000);
        }
        assertThat(scenario.runCommand("SET", "sword", "bought"))
                .as(WRITE_DESCRIPTION)
                .hasToString("OK");
    }
}
