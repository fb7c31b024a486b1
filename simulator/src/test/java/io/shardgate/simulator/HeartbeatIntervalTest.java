package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.TimingMessage.TimingReport;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy group in a fleet that exceeds the coordinator's heartbeat rate. */
class HeartbeatIntervalTest {
    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(1, 1, 1),
            cluster -> cluster.getCoordinators().forEach(host -> host.setMaxHeartbeatsPerSecond(1)));

    @Test
    void busyGroupReportsAsOftenAsAnIdleOneAndKeepsItsTerm() {
        startWrites(3_000);
        long term = scenario.getRoute(0).term();
        List<Envelope> heartbeats = scenario.recordMessages(hasType(Heartbeat.class));
        List<Envelope> timingReports = scenario.recordMessages(hasType(TimingReport.class));

        scenario.runForMillis(15_000);

        assertThat(heartbeats).hasSizeBetween(145, 155);
        assertThat(timingReports).hasSizeBetween(145, 155);
        assertThat(scenario.fetchShard(0).writesPerSecond()).isBetween(45.0, 55.0);
        assertThat(scenario.fetchGroup(0).isHealthy()).isTrue();
        assertThat(scenario.getRoute(0).term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200})
    void pausedPrimaryIsReplacedWithoutFurtherDelay(int offsetMillis) {
        startWrites(3_000 + offsetMillis);
        StorageHost primary = scenario.getPrimary(0);
        List<StorageHost> followers = List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0));

        primary.setPaused(true);
        scenario.runForMillis(1_250);

        assertThat(followers).anyMatch(host -> host.getStatus().isServing());
    }

    /** Sends 50 writes/s for 20 s, and returns after {@code warmUpMillis}. */
    private void startWrites(long warmUpMillis) {
        RouterConnection connection = new RouterConnection(scenario.router);
        for (int index = 0; index < 1_000; index++) {
            scenario.context
                    .scheduler()
                    .scheduleAction(
                            20 * MILLISECOND * index,
                            () -> connection.sendCommand(List.of("SET", "key", "value"), _ -> {}));
        }
        scenario.runForMillis(warmUpMillis);
    }
}
