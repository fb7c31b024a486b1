package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.simulator.runtime.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartialShardReportTest {
    @Test
    void formerShardIsReportedOnlyUntilEachCoordinatorHasAcknowledgedIt() {
        Scenario scenario = new Scenario(2, 2);
        scenario.completeMove(0, 1);
        scenario.runForMillis(3_000);
        List<Envelope> reports = scenario.recordMessages(envelope -> envelope.message() instanceof Heartbeat heartbeat
                && heartbeat.groupId() == 0
                && heartbeat.shards() != null
                && !heartbeat.shards().isEmpty());
        scenario.runForMillis(5_000);
        assertThat(reports).isEmpty();

        scenario.getElectedCoordinator().killProcess();
        scenario.runForMillis(10_000);
        assertThat(reports).anyMatch(Scenario.hasReceiver(scenario.getElectedCoordinator()));

        reports.clear();
        scenario.runForMillis(5_000);
        assertThat(reports).isEmpty();
    }

    @Test
    void splitShardIsNotReportedAgainByItsOwnerOrByAFormerOne() {
        Scenario scenario = new Scenario(2, 2);
        scenario.completeMove(0, 1);
        scenario.completeSplit(0);
        scenario.getElectedCoordinator().killProcess();
        scenario.runForMillis(10_000);

        List<Envelope> reports = scenario.recordMessages(envelope -> envelope.message() instanceof Heartbeat heartbeat
                && heartbeat.shards() != null
                && heartbeat.shards().stream().anyMatch(report -> report.route().shardId() == 0));
        scenario.runForMillis(5_000);

        assertThat(reports).isEmpty();
    }
}
