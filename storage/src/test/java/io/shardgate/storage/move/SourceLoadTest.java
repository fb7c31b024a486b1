package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SourceLoadTest {
    private static final long HIGH_RATE = 36_000_000;

    private final SourceLoad load = new SourceLoad(2 * MILLISECOND, 0, 0);
    private long nowNanos;
    private long writtenBytes;

    @Test
    void copyOutrunsTheWritesExceptInATickWithSlowOnes() {
        runTicks(25, HIGH_RATE, 19);
        assertThat(load.getMinCopyBytesPerSecond()).isEqualTo(5 * HIGH_RATE);
        runTicks(25, HIGH_RATE, 21);
        assertThat(load.getMinCopyBytesPerSecond()).isZero();
        runTicks(25, HIGH_RATE, 2);
        assertThat(load.getMinCopyBytesPerSecond()).isEqualTo(5 * HIGH_RATE);
    }

    @Test
    void storesThatAreBehindSlowTheMoveButDoNotEndIt() {
        load.updateLoad(5_000 * MILLISECOND, 5 * HIGH_RATE, 2 * MILLISECOND, true);

        assertThat(load.isOverloaded()).isTrue();
        assertThat(load.isOverloadPersistent()).isFalse();
    }

    @Test
    void separateSlowPeriodsDoNotAddUp() {
        for (int period = 0; period < 10; period++) {
            runTicks(900, HIGH_RATE, 100);
            assertThat(load.isOverloadPersistent()).isFalse();
            runTicks(900, HIGH_RATE, 2);
        }
    }

    @Test
    void overloadPersistsAlthoughItStopsTheWrites() {
        runTicks(100, HIGH_RATE, 100);
        load.updateLoad(nowNanos + 10_000 * MILLISECOND, writtenBytes, 100 * MILLISECOND, true);
        assertThat(load.isOverloadPersistent()).isTrue();
    }

    @Test
    void idleShardIsNotOverloadedAfterSlowWrites() {
        runTicks(100, HIGH_RATE, 100);
        runTicks(2_000, 0, 100);
        assertThat(load.isOverloaded()).isFalse();
        assertThat(load.isOverloadPersistent()).isFalse();
    }

    @Test
    void recentlyStartedMoveToleratesAnOverloadOfOnlyOneSecond() {
        runTicks(4_000, HIGH_RATE, 2);
        runTicks(1_100, HIGH_RATE, 25);
        assertThat(load.isOverloadPersistent()).isTrue();
    }

    @Test
    void longMoveToleratesALongerOverload() {
        runTicks(600_000, HIGH_RATE, 2);
        runTicks(25_000, HIGH_RATE, 100);
        assertThat(load.isOverloadPersistent()).isFalse();
        runTicks(10_000, HIGH_RATE, 100);
        assertThat(load.isOverloadPersistent()).isTrue();
    }

    @Test
    void slowSmallWritesDoNotEndTheMove() {
        runTicks(10_000, 4_000_000, 100);
        assertThat(load.isOverloadPersistent()).isFalse();
    }

    private void runTicks(long durationMillis, long writeBytesPerSecond, long writeMillis) {
        for (long tick = 0; tick < durationMillis / 25; tick++) {
            nowNanos += 25 * MILLISECOND;
            writtenBytes += writeBytesPerSecond / 40;
            load.updateLoad(nowNanos, writtenBytes, writeMillis * MILLISECOND, false);
        }
    }
}
