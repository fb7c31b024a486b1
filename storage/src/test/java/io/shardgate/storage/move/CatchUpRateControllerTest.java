package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpRateControllerTest {
    private final CatchUpRateController controller = new CatchUpRateController(MILLISECOND, 10 * MILLISECOND);

    @Test
    void rateRisesFromItsMinimumWhileCommitsStayNearTheirBaseline() {
        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MIN_BYTES_PER_SECOND);

        runTicks(2, 20);

        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MAX_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"3, 10", "1, 21"})
    void slowCommitsOfEitherGroupLowerTheRateToThreeTimesTheWriteRate(long sourceMillis, long targetMillis) {
        runTicks(1, 10);

        runTicks(sourceMillis, targetMillis);

        assertThat(controller.getBytesPerSecond()).isEqualTo(15_000_000);
    }

    @ParameterizedTest
    @CsvSource({"11, 10", "1, 42"})
    void overloadOfEitherGroupLowersTheRateToItsMinimum(long sourceMillis, long targetMillis) {
        runTicks(1, 10);
        runTicks(sourceMillis, targetMillis);
        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MIN_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"11, 10, false", "1, 42, false", "1, 10, true"})
    void overloadPausesTheCatchUpOfLargeWrites(long sourceMillis, long targetMillis, boolean isStoreBehind) {
        controller.allowPauses();
        for (int tick = 0; tick < 80; tick++) {
            controller.updateRate(sourceMillis * MILLISECOND, targetMillis * MILLISECOND, 35_000_000, isStoreBehind);
            assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.PAUSED_BYTES_PER_SECOND);
        }

        controller.updateRate(MILLISECOND, MILLISECOND, 35_000_000, false);
        assertThat(controller.getBytesPerSecond()).isEqualTo(105_000_000);
    }

    @Test
    void mandatoryCatchUpDoesNotPause() {
        for (int tick = 0; tick < 200; tick++) {
            controller.updateRate(50 * MILLISECOND, MILLISECOND, 35_000_000, false);
        }

        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MIN_BYTES_PER_SECOND);
    }

    private void runTicks(long sourceMillis, long targetMillis) {
        for (int i = 0; i < 12; i++) {
            controller.updateRate(sourceMillis * MILLISECOND, targetMillis * MILLISECOND, 5_000_000, false);
        }
    }
}
