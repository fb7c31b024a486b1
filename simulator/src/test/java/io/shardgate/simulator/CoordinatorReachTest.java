package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.RelayContacts;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.message.RelayMessage;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions between single coordinators and one of three groups. Without relays, as with release 0.3.0, only elections help. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CoordinatorReachTest {
    private final Scenario scenario = new Scenario(3, 3);
    private final Host elected = scenario.getElectedCoordinator();
    private final StorageHost primary = scenario.getPrimary(0);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);

    @Parameter
    private boolean hasRelays;

    @BeforeEach
    void startKeepAlives() {
        if (!hasRelays) {
            scenario.network.dropMessages(Scenario.hasType(RelayMessage.class));
        }
        scenario.cluster.listStorageHosts().forEach(host -> sendKeepAlives(host.getProcess()));
        scenario.submitDeposit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupThatIsCutOffFromTheElectedCoordinatorFailsOver(boolean isWholeGroupCutOff) {
        cutLinks(elected, isWholeGroupCutOff ? members : List.of(scenario.getAsyncFollower(0)));
        primary.killProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        assertNoResignation();
    }

    @Test
    void restartedGroupThatIsCutOffFromTheElectedCoordinatorJoins() {
        cutLinks(elected, members);
        members.forEach(Host::killProcess);
        members.forEach(Host::startProcess);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void groupFailsOverAlthoughEachCoordinatorMissesAnotherGroup() {
        cutEachCoordinatorFromOneGroup();
        StorageHost cutOffPrimary =
                scenario.getPrimary(scenario.cluster.getCoordinators().indexOf(elected));
        cutOffPrimary.killProcess();

        scenario.awaitFailover(cutOffPrimary);
    }

    @Test
    void resignationsEndOnceEveryCutOffGroupHasFailedOver() {
        cutEachCoordinatorFromOneGroup();
        List<StorageHost> primaries = List.of(primary, scenario.getPrimary(1), scenario.getPrimary(2));
        primaries.forEach(Host::cutPower);

        primaries.forEach(scenario::awaitFailover);

        assertNoResignation();
    }

    @Test
    void coordinatorStaysElectedIfEachOtherOneMissesAGroupToo() {
        cutEachCoordinatorFromOneGroup();

        assertNoResignation();
    }

    @Test
    void repeatedPausesOfOneGroupCauseNoResignation() {
        for (int round = 0; round < 20; round++) {
            long startNanos = round * 1_200L * MILLISECOND;
            scenario.context
                    .scheduler()
                    .scheduleAction(startNanos, () -> members.forEach(host -> host.setPaused(true)));
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            startNanos + 1_050 * MILLISECOND, () -> members.forEach(host -> host.setPaused(false)));
        }

        assertNoResignation();
    }

    @Test
    void relayThatIsNoCandidateCausesNoResignation() {
        cutLinks(elected, members);
        scenario.network.dropMessages(envelope -> envelope.hasContent(StallReport.class)
                && scenario.cluster.getCoordinators().contains(envelope.sender()));
        ProbeHost relay = new ProbeHost(scenario.network, "relay");
        List<String> nodeIds = scenario.cluster.listStorageHosts().stream()
                .map(Host::getNodeId)
                .toList();
        StallReport report = new StallReport("relay", false, false, new RelayContacts(nodeIds, nodeIds));
        for (int round = 0; round < 20; round++) {
            scenario.context.scheduler().scheduleAction(round * SECOND, () -> relay.sendMessage(elected, report));
        }

        assertNoResignation();
    }

    @Test
    void stoppedGroupAndRefusedDuplicatesCauseNoResignation() {
        scenario.cluster
                .getGroupHosts(1)
                .forEach(host -> scenario.startDuplicate(host, host.getImage().createCopy(), false));
        cutLinks(elected, List.of(scenario.getAsyncFollower(2)));
        assertNoResignation();

        members.forEach(Host::killProcess);
        assertNoResignation();
    }

    /** Replaces the transport's StallReporter, which the simulator does not run. */
    private void sendKeepAlives(SimulatedProcess process) {
        for (Host coordinator : scenario.cluster.getCoordinators()) {
            process.getCoordinatorPeer(coordinator.getAddress())
                    .sendMessage(new StallReport(process.getNodeId(), false, false));
        }
        process.scheduleTask(5 * SECOND, () -> sendKeepAlives(process));
    }

    private void cutEachCoordinatorFromOneGroup() {
        for (int index = 0; index < 3; index++) {
            cutLinks(scenario.cluster.getCoordinators().get(index), scenario.cluster.getGroupHosts(index));
        }
    }

    private void cutLinks(Host coordinator, List<? extends Host> hosts) {
        scenario.network.cutLinks((sender, receiver) -> (sender.equals(coordinator) && hosts.contains(receiver))
                || (receiver.equals(coordinator) && hosts.contains(sender)));
    }

    private void assertNoResignation() {
        SimulatedProcess leader = scenario.getElectedCoordinator().getProcess();
        assertThat(scenario.context
                        .scheduler()
                        .runUntil(() -> !scenario.cluster.getMetadata().isLeader(leader), 20 * SECOND))
                .as("a resignation")
                .isFalse();
    }
}
