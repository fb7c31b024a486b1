package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
