package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchingPolicyTest {
    private final BatchingPolicy policy = new BatchingPolicy(0);
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private double writeShare = 0.15;

    @BeforeEach
    void setInterval() {
        policy.setIntervalNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 6_400, 40_000})
    void batchesRequestsThatArriveIndependentlyOfTheirReplies(int rate) {
        assertThat(measureBatchingShare(60, rate, rate)).isGreaterThan(0.9);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 100_000})
    void holdsNothingAtALowOrAHighRate(int rate) {
        assertThat(measureBatchingShare(20, rate, rate)).isZero();
    }

    @Test
    void holdsNothingWhileHalfOfTheRequestsAreWrites() {
        writeShare = 0.5;
        assertThat(measureBatchingShare(20, 6_400, 6_400)).isZero();
    }

    @Test
    void holdsNothingWithAnIntervalOfZero() {
        policy.setIntervalNanos(0);
        assertThat(measureBatchingShare(20, 6_400, 6_400)).isZero();
    }

    @Test
    void stopsForClientsThatWaitForEachReplyAndResumesAfterThem() {
        assertThat(measureBatchingShare(60, 8_000, 2_000)).isLessThan(0.03);
        measureBatchingShare(15, 8_000, 8_000);
        assertThat(measureBatchingShare(20, 8_000, 8_000)).isGreaterThan(0.9);
    }

    /** Sends Poisson arrivals for {@code seconds}, and returns the share of that time in which the policy was batching. */
    private double measureBatchingShare(int seconds, int unbatchedRate, int batchedRate) {
        long durationNanos = TimeUnit.SECONDS.toNanos(seconds);
        long batchingNanos = 0;
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
            long gapNanos =
                    (long) (random.nextExponential() * 1e9 / (policy.isBatching() ? batchedRate : unbatchedRate));
            batchingNanos += policy.isBatching() ? gapNanos : 0;
            nowNanos += gapNanos;
            if (random.nextDouble() < writeShare) {
                policy.countWrite();
            }
            policy.recordRequests(1, nowNanos);
        }
        return (double) batchingNanos / durationNanos;
    }
}
