package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.MapMessage.CertificateReport;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code node check-stop} must not approve a stop after which the remaining processes lack a connection that they need. */
class StopCheckConnectivityTest {
    private static final String CHECK_DESCRIPTION = "the result of check-stop for the primary";

    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);

    @Test
    void stopIsRefusedWhileTheFollowersCannotReachEachOther() {
        cutLink(follower, scenario.getAsyncFollower(0));

        assertStopIsRefused();
    }

    @Test
    void stopIsRefusedWhileTheCertificateOfAFollowerHasExpired() {
        sendCertificateReports(
                new CertificateReport(follower.getNodeId(), "CN=storage", Host.START_WALL_CLOCK_MILLIS - 1));
        new DamageScenario(scenario).waitForProblem("expired at");

        assertStopIsRefused();
    }

    @Test
    void stopIsRefusedWhileTheRoutersReachNoFollower() {
        List<Host> followers = List.of(follower, scenario.getAsyncFollower(0));
        scenario.network.blockPorts(
                (client, server) -> scenario.cluster.getRouters().contains(client) && followers.contains(server));

        assertStopIsRefused();
    }

    @Test
    void stopIsRefusedRightAfterTheLinkHasFailed() {
        cutLink(follower, scenario.getAsyncFollower(0));

        assertThat(checkStop(primary)).asString().contains("cannot connect to");
        assertThat(scenario.cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.contains("cannot connect to"));
        assertThat(checkStop(follower)).isInstanceOf(AdminResult.Done.class);
    }

    @Test
    void onlyTheCoordinatorWithAnExpiredCertificateMayStop() {
        List<? extends Host> coordinators = scenario.cluster.getCoordinators();
        sendCertificateReports(new CertificateReport(
                coordinators.getLast().getNodeId(), "CN=coordinator", Host.START_WALL_CLOCK_MILLIS - 1));
        scenario.runForMillis(2_000);

        assertThat(checkStop(coordinators.getFirst())).asString().contains("valid TLS certificate");
        assertThat(checkStop(coordinators.getLast())).isInstanceOf(AdminResult.Done.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void stopOfTheCoordinatorThatConnectsTheOtherTwoIsRefused(int stoppedIndex) {
        List<Host> others = new ArrayList<>(scenario.cluster.getCoordinators());
        Host stopped = others.remove(stoppedIndex);
        cutLink(others.getFirst(), others.getLast());
        scenario.runForMillis(6_000);

        assertThat(checkStop(stopped)).asString().contains("can connect to each other");
        assertThat(checkStop(others.getFirst())).isInstanceOf(AdminResult.Done.class);
    }

    private void cutLink(Host first, Host second) {
        List<Host> hosts = List.of(first, second);
        scenario.network.cutLinks((sender, receiver) -> hosts.contains(sender) && hosts.contains(receiver));
    }

    /** Replaces the server's CertificateReporter, which the simulator does not run. */
    private void sendCertificateReports(CertificateReport report) {
        SimulatedProcess process = follower.getProcess();
        scenario.cluster
                .getCoordinators()
                .forEach(host -> process.getCoordinatorPeer(host.getAddress()).sendMessage(report));
        process.scheduleTask(Durations.SECOND, () -> sendCertificateReports(report));
    }

    private void assertStopIsRefused() {
        scenario.runForMillis(15_000);
        assertThat(checkStop(primary)).as(CHECK_DESCRIPTION).isInstanceOf(AdminResult.Failed.class);
    }

    private AdminResult checkStop(Host host) {
        return scenario.awaitResult(callback -> scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.CheckStop(host.getNodeId()), 10 * Durations.SECOND, callback));
    }
}
