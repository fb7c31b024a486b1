package io.shardgate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.CheckStop;
import io.shardgate.core.admin.AdminResult.Done;
import org.junit.jupiter.api.Test;

class CandidateExpiryTest {
    @Test
    void checkStopOutlastsTheSessionsOfDeadCoordinators() {
        FakeCluster cluster = FakeCluster.createRunning(1, 4);
        cluster.store.candidateExpiryMillis = 4_000;
        cluster.store.setCandidates("x", "y", "z");
        long startMillis = cluster.getMillis();

        assertThat(cluster.executeCommand(new CheckStop("x"))).isInstanceOf(Done.class);

        assertThat(cluster.getMillis() - startMillis).isGreaterThanOrEqualTo(4_000);
    }
}
