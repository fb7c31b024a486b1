package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.MICROSECOND;
import static io.shardgate.simulator.runtime.Durations.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.ReadIndexRequest;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.TimingSettings;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ThirdCopyBatchingTest {
    private static final long INTERVAL_MILLIS = 30;

    /** With the default duration, one worker task in fifty takes up to 6 ms, which is more than the delay under test. */
    private static final TimingSettings SHORT_TASKS =
            new TimingSettings(100 * MICROSECOND, 10 * MICROSECOND, 0.1, 1, 1000);

    private Scenario scenario;
    private StorageHost primary;
    private StorageHost syncFollower;
    private StorageHost asyncFollower;
    private long lastSequence;

    ThirdCopyBatchingTest() {
        createCluster(TimingSettings.DEFAULT);
    }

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

    @Test
    void stalledSyncFollowerDelaysAWriteByAtMostFiveMilliseconds() {
        createCluster(SHORT_TASKS);
        long usualNanos = startBatching();
        scenario.network.holdMessages(hasReceiver(syncFollower));
        long startNanos = scenario.context.scheduler().getNowNanos();

        for (int index = 0; index < 100; index++) {
            assertThat(measureWriteNanos()).isLessThan(usualNanos + 5 * MILLISECOND);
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

    @Test
    void batchingContinuesOnANetworkWithALongRoundTrip() {
        createCluster(SHORT_TASKS);
        scenario.network.delayLinks(
                (sender, _) -> sender.equals(syncFollower) || sender.equals(asyncFollower), 3 * MILLISECOND);
        countMessagesOfWrites(hasType(Append.class), () -> {});

        assertThat(countMessagesOfWrites(hasType(Append.class).and(hasReceiver(asyncFollower)), () -> {}))
                .isLessThan(30);
    }

    @Test
    void commitIndexHasItsOwnAppendOnlyForClientsThatReadTheirWritesAtOnce() {
        createCluster(SHORT_TASKS);
        assertThat(countMessagesOfWrites(hasType(Append.class).and(hasReceiver(syncFollower)), () -> {}))
                .isLessThan(115);

        int requestCount = countMessagesOfWrites(
                hasType(ReadIndexRequest.class),
                () -> measureReplyNanos(scenario.probeRead(syncFollower, lastSequence)));
        assertThat(requestCount).isLessThan(45);
    }

    /** Returns how many messages match during 100 writes, each of which {@code followUp} follows. */
    private int countMessagesOfWrites(Predicate<Envelope> filter, Runnable followUp) {
        List<Envelope> messages = scenario.recordMessages(filter);
        for (int index = 0; index < 100; index++) {
            measureWriteNanos();
            followUp.run();
        }
        return messages.size();
    }

    private void createCluster(TimingSettings timing) {
        scenario = new Scenario(
                1,
                ClusterSettings.createDefault(1, 2, 1)
                        .withBehavior(timing, DiskSettings.DEFAULT, StorageLimits.DEFAULT),
                cluster -> cluster.listStorageHosts()
                        .forEach(host -> host.setThirdCopyIntervalNanos(INTERVAL_MILLIS * MILLISECOND)));
        primary = scenario.getPrimary(0);
        syncFollower = scenario.getSyncFollower(0);
        asyncFollower = scenario.getAsyncFollower(0);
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
        lastSequence = ((DataReply) answers.getFirst()).sequence();
        return scenario.context.scheduler().getNowNanos() - startNanos;
    }
}
