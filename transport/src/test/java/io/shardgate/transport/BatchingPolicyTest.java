package io.shardgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchingPolicyTest {
    private final BatchingPolicy policy = new BatchingPolicy();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private double writeShare = 0.15;

    @BeforeEach
    void setInterval() {
        policy.setMaxIntervalNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 6_400, 40_000})
    void batchesRequestsThatArriveIndependentlyOfTheirReplies(int rate) {
        assertThat(measureBatchingShare(60, rate, rate)).isGreaterThan(0.9);
    }

    @Test
    void shortensTheIntervalAtAHighRate() {
        measureBatchingShare(1, 150_000, 150_000);
        assertThat(policy.getIntervalNanos()).isEqualTo(250_000);
    }

    @Test
    void startsAndStopsTogetherWithAPolicyThatWasCreatedLater() {
        BatchingPolicy laterPolicy = new BatchingPolicy();
        laterPolicy.setMaxIntervalNanos(TimeUnit.MILLISECONDS.toNanos(1));
        for (long millis = 0; millis < 20_000; millis++) {
            policy.recordRequests(3, 0, millis);
            if (millis > 1_234) {
                laterPolicy.recordRequests(7, 0, millis);
            }
            assertThat(laterPolicy.isBatching()).isEqualTo(millis >= 4_000 && policy.isBatching());
        }
    }

    @Test
    void holdsNothingUntilTwoSecondsAfterTheLastResponseOfAMovingShard() {
        for (long millis = 0; millis < 4_000; millis++) {
            policy.recordRequests(3, 0, millis);
            if (millis == 500 || millis == 1_000) {
                policy.recordMovingShard();
            }
            assertThat(policy.isBatching()).isEqualTo((millis >= 200 && millis < 500) || millis >= 3_000);
        }
    }

    @Test
    void holdsNothingWhileRequestsAlreadyArriveInBatches() {
        for (long millis = 0; millis < 8_000; millis++) {
            policy.recordRequests(20, 3, millis);
            assertThat(policy.isBatching()).isFalse();
        }
    }

    @Test
    void holdsNothingAtALowRate() {
        assertThat(measureBatchingShare(20, 300, 300)).isZero();
    }

    @Test
    void holdsNothingWhileHalfOfTheRequestsAreWrites() {
        writeShare = 0.5;
        assertThat(measureBatchingShare(20, 6_400, 6_400)).isZero();
    }

    @Test
    void holdsNothingWithAnIntervalOfZero() {
        policy.setMaxIntervalNanos(0);
        assertThat(measureBatchingShare(20, 6_400, 6_400)).isZero();
    }

    @Test
    void stopsForClientsThatWaitForEachReplyAndResumesAfterThem() {
        assertThat(measureBatchingShare(60, 8_000, 2_000)).isLessThan(0.03);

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

            policy.recordRequests(1, random.nextDouble() < writeShare ? 1 : 0, TimeUnit.NANOSECONDS.toMillis(nowNanos));
        }
        return (double) batchingNanos / durationNanos;
    }
}
