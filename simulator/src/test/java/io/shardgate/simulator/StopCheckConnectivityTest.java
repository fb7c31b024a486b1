package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.MapMessage.CertificateReport;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code node check-stop} must not approve a stop after which the other two members cannot connect to each other. */
class StopCheckConnectivityTest {
    private static final String CHECK_DESCRIPTION = "the result of check-stop for the primary";

    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);

    @Test
    @ExpectedFailure(CHECK_DESCRIPTION)
    void stopIsRefusedWhileTheFollowersCannotReachEachOther() {
        List<Host> followers = List.of(follower, scenario.getAsyncFollower(0));
        scenario.network.cutLinks((sender, receiver) -> followers.contains(sender) && followers.contains(receiver));

        assertStopIsRefused();
    }

    @Test
    @ExpectedFailure(CHECK_DESCRIPTION)
    void stopIsRefusedWhileTheCertificateOfAFollowerHasExpired() {
        sendCertificateReports(
                new CertificateReport(follower.getNodeId(), "CN=storage", Host.START_WALL_CLOCK_MILLIS - 1));
        new DamageScenario(scenario).waitForProblem("expired at");

        assertStopIsRefused();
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
        AdminResult result = scenario.awaitResult(callback -> scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.CheckStop(primary.getNodeId()), 10 * Durations.SECOND, callback));
        assertThat(result).as(CHECK_DESCRIPTION).isNotInstanceOf(AdminResult.Done.class);
    }
}
