package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowWriteTest {
    /** The first execution only finds that the write reads too much for its size class. If the write expired then, so would each of its retries. */
    @Test
    void writeWhoseFirstExecutionOutlastsItsTimeoutStillCompletes() {
        Scenario scenario = new Scenario(1, 1);
        scenario.runCommand("SET", "save", "x".repeat(6 << 20));
        scenario.runForMillis(1_000);
        Fault stall = scenario.getPrimary(0).getProcess().stallLane(WorkerLane.READ);
        assertThat(scenario.runCommand("SESSION", "NEW", "REQID", "save-1", "SET", "save", "new", "GET")
                        .getText())
                .startsWith("TIMEOUT");

        stall.endFault();
        scenario.runForMillis(3_000);

        assertThat(scenario.runCommand("GET", "save").getText().equals("new")).isTrue();
        scenario.checkRecovery();
    }

    /** Beside small writes, slow commits at first limit the chunks to 100 a second. This value has 160. */
    @Test
    void pacingOfChunksCausesNoTimeout() {
        Scenario scenario = new Scenario(1, 1);
        scenario.network.delayLinks(
                (sender, receiver) -> sender instanceof StorageHost && receiver instanceof StorageHost,
                15 * Durations.MILLISECOND);
        scenario.submitDeposit();

        assertThat(scenario.runCommand("SET", "save", "x".repeat(5 << 20)).getText())
                .isEqualTo("OK");
    }

    /** This value has 2,048 chunks, which take a millisecond each. */
    @Test
    void retryGetsTheReplyOfAWriteWhoseChunksOutlastItsTimeout() {
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 1 << 20, 32 << 10, 1 << 24, 1 << 26);
        ClusterSettings settings = ClusterSettings.createDefault(1, 2, 1);
        Scenario scenario = new Scenario(1, settings.withBehavior(settings.timing(), settings.disk(), limits));
        String value = "x".repeat(2 << 20);

        List<Reply> replies = new ArrayList<>();
        while (replies.size() < 6 && replies.stream().allMatch(Reply::isError)) {
            scenario.submitDeposit();
            replies.add(scenario.runCommand("SESSION", "NEW", "REQID", "save-1", "SET", "save", value));
        }

        assertThat(replies.getFirst().isError()).isTrue();
        assertThat(replies.getLast().isError()).as("replies=%s", replies).isFalse();
        assertThat(scenario.runCommand("GET", "save").getText()).hasSameSizeAs(value);
        scenario.checkRecovery();
    }
}
