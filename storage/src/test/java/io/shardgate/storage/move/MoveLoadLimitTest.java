package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MoveLoadLimitTest {
    private MoveLoadLimit limit = new MoveLoadLimit(3 * MILLISECOND, 0, 0);
    private long writeBytesPerSecond = 40_000_000;
    private long writtenBytes;
    private long nowNanos;
    private boolean isCatchingUp;

    @Test
    void startsTheCopyAndTheCatchUpSlowlyAndThenRaisesTheirRates() {
        runTicks(500, 3);
        long initialSlowCount = limit.getSlowIntervalCount();
        assertThat(initialSlowCount).isPositive();
        runTicks(10_000, 3);
        assertThat(limit.getSlowIntervalCount()).isEqualTo(initialSlowCount);
        assertThat(limit.getCatchUpBytesPerSecond()).isEqualTo(60_000_000);

        isCatchingUp = true;
        runTicks(20_000, 3);
        assertThat(limit.getCatchUpBytesPerSecond()).isEqualTo(160_000_000);
    }

    @Test
    void yieldsAtTheFirstTickWithSlowWritesAndDoesNotAbort() {
        runTicks(1_000, 3);
        long slowCount = limit.getSlowIntervalCount();
        runTicks(25, 11);
        assertThat(limit.getCatchUpBytesPerSecond()).isEqualTo(CatchUpRateController.PAUSED_BYTES_PER_SECOND);
        assertThat(limit.getSlowIntervalCount()).isGreaterThan(slowCount);
        runTicks(5_000, 11);
        assertThat(limit.shouldAbort()).isFalse();
    }

    @Test
    void returnsToALowerRateAfterAnOverloadAndAbortsAfterTheNext() {
        isCatchingUp = true;
        runTicks(25, 25);
        runTicks(200, 3);
        assertThat(limit.getCatchUpBytesPerSecond()).isBetween(41_000_000L, 45_000_000L);
        assertThat(limit.shouldAbort()).isFalse();
        runTicks(25, 25);
        assertThat(limit.shouldAbort()).isTrue();
    }

    @Test
    void abortsAYoungMoveWithinHalfASecondOfAnOverload() {
        runTicks(4_000, 3);
        runTicks(500, 25);
        assertThat(limit.shouldAbort()).isTrue();
    }

    @Test
    void keepsAnHourOfCopyingThroughAStall() {
        runTicks(3_600_000, 3);
        runTicks(5_000, 500);
        assertThat(limit.shouldAbort()).isFalse();
    }

    @Test
    void comparesWritesWithTheirLatencyBeforeTheMove() {
        limit = new MoveLoadLimit(80 * MILLISECOND, 0, 0);
        runTicks(5_000, 100);
        assertThat(limit.getCatchUpBytesPerSecond()).isEqualTo(60_000_000);
    }

    @Test
    void leavesAShardWithSmallWritesAlone() {
        writeBytesPerSecond = 3_000_000;
        runTicks(5_000, 100);
        assertThat(limit.getCatchUpBytesPerSecond()).isEqualTo(Long.MAX_VALUE);
        assertThat(limit.getSlowIntervalCount()).isZero();
        assertThat(limit.shouldAbort()).isFalse();
    }

    private void runTicks(long durationMillis, long writeMillis) {
        for (long endNanos = nowNanos + durationMillis * MILLISECOND; nowNanos < endNanos; ) {
            nowNanos += MoveContext.TICK_INTERVAL_NANOS;
            writtenBytes += writeBytesPerSecond * MoveContext.TICK_INTERVAL_NANOS / SECOND;
            limit.updateLimit(nowNanos, writtenBytes, writeMillis * MILLISECOND, isCatchingUp);
        }
    }
}
