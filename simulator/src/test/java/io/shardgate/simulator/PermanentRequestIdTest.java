package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new permanent request ID needs no worker thread, and a stored one never runs again. */
class PermanentRequestIdTest {
    private static final int STORED_COUNT = 300;

    enum Event {
        NONE,
        FAILOVER,
        RESTART,
        MOVE,
        SPLIT
    }

    private final Scenario scenario = new Scenario(2, 2);
    private final String key = scenario.player.getProfileKey() + ":bank";

    @BeforeEach
    void storeRequestIds() {
        for (int index = 1; index <= STORED_COUNT; index++) {
            assertThat(sendPayment(index)).hasToString(Integer.toString(index));
        }
        scenario.runForMillis(1_000);
    }

    @ParameterizedTest
    @EnumSource
    void newIdsRunOnTheEventLoop(Event event) {
        runEvent(event);
        sendPayment(STORED_COUNT + 1);
        scenario.runForMillis(1_000);
        long missCount = getMissCount();

        for (int index = STORED_COUNT + 2; index <= 2 * STORED_COUNT; index++) {
            assertThat(sendPayment(index)).hasToString(Integer.toString(index));
        }

        assertThat(getMissCount() - missCount).isLessThan(STORED_COUNT / 20);
        assertStoredReplies();
    }

    @Test
    void storedIdsDoNotRunBeforeTheScanHasReachedThem() {
        scenario.completeMove(0, 1);
        scenario.getPrimary(1).getProcess().stallLane(WorkerLane.BACKGROUND);

        assertStoredReplies();
    }

    @Test
    void resendOfASlowWriteNeedsNoWorkerThread() {
        // The first resend starts the scan of the erased hash tags.
        sendPayment(1);
        sendSlowPayment();
        scenario.getPrimary(0).getProcess().stallLane(WorkerLane.READ);

        assertThat(sendPayment(STORED_COUNT + 1)).hasToString(Integer.toString(STORED_COUNT + 1));
    }

    @Test
    void erasureHidesTheCachedReplyOfASlowWrite() {
        sendSlowPayment();

        scenario.runCommand("ERASETAG", key.substring(key.indexOf('{') + 1, key.indexOf('}')));

        assertThat(sendPayment(STORED_COUNT + 1).getText()).startsWith("REQIDEXPIRED");
    }

    private void sendSlowPayment() {
        Fault delay = scenario.network.delayLinks(
                (sender, receiver) -> sender instanceof StorageHost && receiver instanceof StorageHost,
                20 * Durations.MILLISECOND);
        sendPayment(STORED_COUNT + 1);
        delay.endFault();
        scenario.runForMillis(1_000);
    }

    private void runEvent(Event event) {
        StorageHost primary = scenario.getPrimary(0);
        switch (event) {
            case NONE -> {}
            case FAILOVER -> {
                primary.killProcess();
                scenario.awaitFailover(primary);
            }
            case RESTART -> {
                List<StorageHost> members = scenario.cluster.getGroupHosts(0);
                members.forEach(StorageHost::killProcess);
                members.forEach(StorageHost::startProcess);
                scenario.submitDeposit();
            }
            case MOVE -> scenario.completeMove(0, 1);
            case SPLIT -> scenario.completeSplit(0);
        }
    }

    private void assertStoredReplies() {
        for (int index = 1; index <= STORED_COUNT; index++) {
            assertThat(sendPayment(index)).hasToString(Integer.toString(index));
        }
    }

    private Reply sendPayment(int index) {
        return scenario.runCall("receipt:" + index, "INCR", key);
    }

    private long getMissCount() {
        return scenario.context.coverage().getCount("shardgate_write_prefetches_total");
    }
}
