package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queue and the limit of bulk reads, in simulated time, before a server that completes one login each millisecond. */
class BulkReadTest {
    private static final int LOGIN_BYTES = 300_000;
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

    private record Reply(Call<?> call, long arrivalNanos) {}

    private final BulkReadQueue queue = new BulkReadQueue(TIMEOUT_NANOS, TIMEOUT_NANOS * 15 / 16, 20_000);
    private final BulkReadLimit limit = new BulkReadLimit(0);
    private final ArrayDeque<Call<?>> serverQueue = new ArrayDeque<>();
    private final ArrayDeque<Reply> replies = new ArrayDeque<>();

    /** The latencies of the logins that began and completed in the last run. */
    private final List<Long> latenciesMillis = new ArrayList<>();

    private int roundTripMillis = 3;
    private boolean isClosedLoop;
    private int failureCount;
    private long nowNanos;

    @Test
    void keepsGoodputInABurstAndHasNormalLatencyRightAfterIt() {
        runLoad(600, 2_000);
        assertThat(runLoad(3_500, 10_000)).isGreaterThan(9_500);
        runLoad(600, 500);
        runLoad(600, 2_000);
        assertThat(latenciesMillis).hasSizeGreaterThan(1_190).allMatch(latencyMillis -> latencyMillis <= 5);
    }

    @Test
    void failsNoReadOfAClosedLoopThatFitsItsTimeout() {
        isClosedLoop = true;
        for (int index = 0; index < 8_192; index++) {
            submitLogin();
        }
        assertThat(runLoad(0, 30_000)).isGreaterThan(29_000);
        assertThat(failureCount).isZero();
    }

    @Test
    void completesOneBatchThatFitsItsTimeout() {
        for (int index = 0; index < 9_000; index++) {
            submitLogin();
        }
        assertThat(runLoad(0, 10_000)).isEqualTo(9_000);
    }

    @Test
    void dropsTheOldestReadsOfAFullQueueAndRecovers() {
        runLoad(50_000, 500);
        assertThat(queue.getSize()).isLessThanOrEqualTo(20_000);
        runLoad(600, 500);
        runLoad(600, 1_000);
        assertThat(latenciesMillis).hasSizeGreaterThan(590).allMatch(latencyMillis -> latencyMillis <= 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 80, 150})
    void fillsAPathThatHasBecomeLonger(int newRoundTripMillis) {
        runLoad(600, 1_000);
        roundTripMillis = newRoundTripMillis;
        runLoad(1_200, 10_000);
        assertThat(runLoad(1_200, 2_000)).isGreaterThan(1_900);
    }

    @Test
    void backlogUsesTheSpareCapacityAfterABurst() {
        runLoad(600, 2_000);
        runLoad(3_500, 3_000);

        assertThat(runLoad(600, 2_000)).isGreaterThan(1_900);
    }

    /** Returns the number of completed logins. */
    private int runLoad(int loginsPerSecond, int durationMillis) {
        latenciesMillis.clear();
        long runStartNanos = nowNanos;
        int submittedCount = 0;
        int completedCount = 0;
        for (int elapsedMillis = 1; elapsedMillis <= durationMillis; elapsedMillis++) {
            nowNanos += MILLISECONDS.toNanos(1);
            for (; submittedCount < loginsPerSecond * elapsedMillis / 1_000; submittedCount++) {
                submitLogin();
            }
            for (; !replies.isEmpty() && replies.element().arrivalNanos() <= nowNanos; completedCount++) {
                completeLogin(replies.remove().call(), runStartNanos);
            }
            queue.removeExpired(nowNanos, call -> failureCount++);
            while (queue.hasDueRead(limit.hasSpareCapacity(nowNanos), nowNanos) && limit.checkCapacity(nowNanos)) {
                serverQueue.add(queue.removeNext(nowNanos));
                serverQueue.getLast().bulkSendNanos = nowNanos;
                limit.recordSend(LOGIN_BYTES, nowNanos);
            }
            if (!serverQueue.isEmpty()) {
                replies.add(new Reply(serverQueue.remove(), nowNanos + MILLISECONDS.toNanos(roundTripMillis)));
            }
        }
        return completedCount;
    }

    private void completeLogin(Call<?> call, long runStartNanos) {
        limit.recordCompletion(LOGIN_BYTES, call.bulkSendNanos, true, nowNanos);
        long submitNanos = call.deadlineNanos - TIMEOUT_NANOS;
        if (submitNanos > runStartNanos) {
            latenciesMillis.add(NANOSECONDS.toMillis(nowNanos - submitNanos));
        }
        if (isClosedLoop) {
            submitLogin();
        }
    }

    private void submitLogin() {
        queue.addRead(
                new Call<>(
                        new SessionEntries(),
                        Commands.getAllFields("inventory"),
                        null,
                        new ClusterIdentity(),
                        nowNanos + TIMEOUT_NANOS,
                        new AtomicInteger()),
                nowNanos);
    }
}
