package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.storage.runtime.CopyRateController;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The detector and the rate controller in a closed loop, on a group whose commits have random stalls. */
class SlowCommitDetectorTest {
    private final SlowCommitDetector detector = new SlowCommitDetector();
    private final Random random = new Random(1);
    private long nowNanos;

    @BeforeEach
    void recordBaseline() {
        while (nowNanos < 30 * SECOND) {
            recordCommit(MILLISECOND);
        }
    }

    @Test
    void stallsThatAlsoOccurWithoutACopyDoNotLimitIt() {
        assertThat(measureMeanRate(_ -> MILLISECOND)).isGreaterThan(800_000_000);
    }

    @Test
    void rateSettlesBelowThePointAtWhichCommitsBecomeSlow() {
        assertThat(measureMeanRate(rate -> rate > 100_000_000 ? 10 * MILLISECOND : MILLISECOND))
                .isBetween(70_000_000L, 100_000_000L);
    }

    @Test
    void rateRecoversIfItsMinimumDoesNotHelp() {
        assertThat(measureMeanRate(_ -> 10 * MILLISECOND)).isGreaterThan(500_000_000);
    }

    @Test
    void earlierBulkLoadDoesNotRaiseTheBaseline() {
        while (nowNanos < 45 * SECOND) {
            recordCommit(nowNanos < 40 * SECOND ? 50 * MILLISECOND : MILLISECOND);
        }

        assertThat(measureMeanRate(rate -> rate > 100_000_000 ? 10 * MILLISECOND : MILLISECOND))
                .isLessThan(100_000_000L);
    }

    @Test
    void rateStaysAtItsMinimumWhileTheStoresAreBehind() {
        detector.setStoresBehind(true);

        assertThat(measureMeanRate(_ -> MILLISECOND)).isLessThan(CopyRateController.MIN_BYTES_PER_SECOND * 11 / 10);
    }

    @Test
    void countsASlowIntervalOnlySoonAfterAnother() {
        detector.pollSlowIntervalCount(nowNanos);

        assertThat(recordSlowInterval()).isZero();
        assertThat(recordSlowInterval()).isOne();
    }

    /** Returns the count of slow intervals afterwards. */
    private long recordSlowInterval() {
        recordCommit(CopyRateController.INTERVAL_NANOS);
        return detector.pollSlowIntervalCount(nowNanos);
    }

    private long measureMeanRate(LongUnaryOperator latencyNanosByRate) {
        CopyRateController controller = new CopyRateController(nowNanos);
        long copiedBytes = 0;
        long endNanos = nowNanos + 60 * SECOND;
        while (nowNanos < endNanos) {
            controller.updateRate(nowNanos, copiedBytes, detector.pollSlowIntervalCount(nowNanos));
            long rate = controller.getBytesPerSecond();
            copiedBytes += rate * recordCommit(latencyNanosByRate.applyAsLong(rate)) / SECOND;
        }
        return copiedBytes / 60;
    }

    private long recordCommit(long typicalLatencyNanos) {
        long latencyNanos = typicalLatencyNanos + (random.nextInt(200) == 0 ? random.nextLong(20 * MILLISECOND) : 0);
        nowNanos += latencyNanos;
        detector.recordCommit(nowNanos, latencyNanos);
        return latencyNanos;
    }
}
