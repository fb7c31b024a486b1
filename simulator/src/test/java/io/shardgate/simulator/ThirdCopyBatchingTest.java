package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThirdCopyBatchingTest {
    private static final long INTERVAL_MILLIS = 30;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(1, 2, 1),
            cluster -> cluster.listStorageHosts()
                    .forEach(host -> host.setThirdCopyIntervalNanos(INTERVAL_MILLIS * MILLISECOND)));
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @Test
    void asyncFollowerGetsEveryEntryInFewAppends() {
        List<Envelope> appends = scenario.recordMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        for (int index = 0; index < 100; index++) {
            measureWriteNanos();
        }
        scenario.runForMillis(INTERVAL_MILLIS + 3);

        assertThat(appends).hasSizeLessThan(50);
        assertThat(appends)
                .flatMap(envelope -> ((Append) envelope.message()).entries())
                .hasSizeGreaterThanOrEqualTo(100);
        assertThat(scenario.getAsyncFollower(0)).isEqualTo(asyncFollower);
    }

    /** A single write's latency would include the simulated worker tasks, of which one in fifty takes up to 6 ms in any case. */
    @Test
    void stalledSyncFollowerDelaysAWriteByAtMostFiveMilliseconds() {
        long usualNanos = startBatching();
        scenario.network.holdMessages(hasReceiver(syncFollower));
        long startNanos = scenario.context.scheduler().getNowNanos();

        for (int index = 0; index < 100; index++) {
            long lastIndex = primary.getStatus().lastIndex();
            List<Envelope> appends =
                    scenario.recordMessages(Scenario.hasEntryAfter(lastIndex).and(hasReceiver(asyncFollower)));
            List<Message> answers =
                    scenario.probeWrite(primary, 1, primary.getStatus().term());
            scenario.runUntil(() -> primary.getStatus().lastIndex() > lastIndex);
            long appendNanos = scenario.context.scheduler().getNowNanos();
            scenario.awaitFirst(appends);
            assertThat(scenario.context.scheduler().getNowNanos() - appendNanos).isLessThanOrEqualTo(5 * MILLISECOND);
            measureReplyNanos(answers);
        }
        long meanNanos = (scenario.context.scheduler().getNowNanos() - startNanos) / 100;
        assertThat(meanNanos).isLessThan(usualNanos + MILLISECOND);
    }

    @Test
    void stalledSyncFollowerDelaysAFreshReadByAtMostFiveMilliseconds() {
        long usualNanos = startBatching();
        scenario.network.holdMessages(hasReceiver(syncFollower));

        assertThat(measureReplyNanos(scenario.probeFreshRead(primary))).isLessThan(usualNanos + 5 * MILLISECOND);
    }

    @Test
    void freshReadOnTheAsyncFollowerDoesNotWaitForTheInterval() {
        long usualNanos = startBatching();

        assertThat(measureReplyNanos(scenario.probeFreshRead(asyncFollower))).isLessThan(usualNanos);
    }

    /** Returns the slowest of several writes. Afterwards, the asynchronous follower lacks a committed entry. */
    private long startBatching() {
        List<Envelope> appends = scenario.recordMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        long maxNanos = 0;
        for (int index = 0; index < 10; index++) {
            maxNanos = Math.max(maxNanos, measureWriteNanos());
        }
        for (int index = 0; index < 20 && !appends.isEmpty(); index++) {
            appends.clear();
            measureWriteNanos();
        }
        assertThat(appends).isEmpty();
        return maxNanos;
    }

    private long measureWriteNanos() {
        return measureReplyNanos(
                scenario.probeWrite(primary, 1, primary.getStatus().term()));
    }

    private long measureReplyNanos(List<Message> answers) {
        long startNanos = scenario.context.scheduler().getNowNanos();
        assertThat(scenario.awaitFirst(answers)).isInstanceOf(DataReply.class);
        return scenario.context.scheduler().getNowNanos() - startNanos;
    }
}
