package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.storage.move.ConvergenceController.Sample;
import org.junit.jupiter.api.Test;

class ConvergenceControllerTest {
    private static final int WRITES_PER_SECOND = 8_000;
    private static final int WRITE_BYTES = 200;
    private static final int WINDOWS_PER_SECOND = 10;
    private static final int LONG_BACKLOG_WRITES = 300 * WRITES_PER_SECOND;

    private double admittedPerSecond;
    private final ConvergenceController controller =
            new ConvergenceController(limit -> admittedPerSecond = limit, true);
    private long nowNanos;
    private long appendedSequence;
    private long importedSequence;
    private boolean areWritesRetried;
    private int retriedWriteCount;

    @Test
    void shortSlowdownDoesNotThrottleLongCatchUp() {
        appendedSequence = LONG_BACKLOG_WRITES;
        runCatchUp(10, 20_000);
        runCatchUp(3, 4_000);
        assertThat(admittedPerSecond).isZero();
    }

    @Test
    void slowDrainThrottlesShortCatchUpWithinOneSecond() {
        runCatchUp(1, 4_000);
        assertThat(admittedPerSecond).isPositive();
    }

    @Test
    void throttleLastsOnlyWhileDrainIsSlow() {
        appendedSequence = LONG_BACKLOG_WRITES;
        runCatchUp(12, 4_000);
        for (int second = 0; second < 30; second++) {
            assertThat(admittedPerSecond).isBetween(1.0, 3_999.0);
            runCatchUp(1, 4_000);
        }
        runCatchUp(2, 12_000);
        assertThat(admittedPerSecond).isZero();
        assertThat(importedSequence).isLessThan(appendedSequence);
    }

    @Test
    void verySlowDrainGetsNoThrottle() {
        runCatchUp(5, 1_000);
        assertThat(admittedPerSecond).isZero();
    }

    @Test
    void unevenDrainThatEndsSoonGetsNoThrottle() {
        appendedSequence = 2 * WRITES_PER_SECOND;
        runCatchUp(4, 10_000);
        runCatchUp(1, 7_500);
        assertThat(admittedPerSecond).isZero();
    }

    @Test
    void accumulatingRetriesEndTheThrottlePermanently() {
        runCatchUp(1, 4_000);
        assertThat(admittedPerSecond).isPositive();
        areWritesRetried = true;
        for (int second = 0; second < 10; second++) {
            runCatchUp(1, 4_000);
            assertThat(admittedPerSecond).isZero();
        }
        assertThat(controller.isThrottleAbandoned()).isTrue();
        assertThat(controller.isBacklogShrinking()).isFalse();
    }

    private void runCatchUp(int seconds, int drainedPerSecond) {
        for (int window = 0; window < seconds * WINDOWS_PER_SECOND; window++) {
            double limit = admittedPerSecond == 0 ? WRITES_PER_SECOND : admittedPerSecond;
            appendedSequence += (long) Math.min(WRITES_PER_SECOND, limit) / WINDOWS_PER_SECOND;
            importedSequence = Math.min(appendedSequence, importedSequence + drainedPerSecond / WINDOWS_PER_SECOND);
            retriedWriteCount += areWritesRetried ? (int) (WRITES_PER_SECOND - limit) / WINDOWS_PER_SECOND : 0;
            nowNanos += 1000 / WINDOWS_PER_SECOND * MILLISECOND;
            long backlogBytes = (appendedSequence - importedSequence) * WRITE_BYTES;
            controller.updateRates(
                    nowNanos,
                    new Sample(
                            appendedSequence,
                            appendedSequence * WRITE_BYTES,
                            importedSequence * WRITE_BYTES,
                            backlogBytes,
                            retriedWriteCount),
                    backlogBytes > 0);
        }
    }
}
