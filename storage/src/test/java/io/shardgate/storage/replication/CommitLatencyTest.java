package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitLatencyTest {
    private final CommitLatency latency = new CommitLatency();

    @Test
    void peakOutlastsFastCommitsAndDecaysWithoutCommits() {
        latency.recordSubmission(1, 0);
        assertThat(latency.recordCommit(1, 80 * MILLISECOND)).isEqualTo(80 * MILLISECOND);
        latency.recordSubmission(2, 278 * MILLISECOND);
        latency.recordCommit(2, 280 * MILLISECOND);

        assertThat(latency.getTypicalNanos()).isEqualTo(6 * MILLISECOND);
        assertThat(latency.getPeakNanos(280 * MILLISECOND)).isEqualTo(40 * MILLISECOND);
        assertThat(latency.getPeakNanos(680 * MILLISECOND)).isEqualTo(10 * MILLISECOND);
    }

    @Test
    void peakIncludesTheUncommittedBatch() {
        latency.recordSubmission(5, 0);
        assertThat(latency.recordCommit(4, 30 * MILLISECOND)).isEqualTo(-1);

        assertThat(latency.getPeakNanos(30 * MILLISECOND)).isEqualTo(30 * MILLISECOND);
    }
}
