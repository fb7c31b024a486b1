package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.storage.move.CatchUpRateController.Latencies;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpRateControllerTest {
    private static final Latencies USUAL = createLatencies(1, 10);

    private final CatchUpRateController controller = new CatchUpRateController(USUAL, true);

    @Test
    void rateRisesFromItsMinimumWhileCommitsStayNearTheirBaseline() {
        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MIN_BYTES_PER_SECOND);

        runTicks(30, createLatencies(2, 20));

        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MAX_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"3, 10", "1, 21"})
    void slowCommitsOfEitherGroupLowerTheRateToTwiceTheWriteRate(long sourceMillis, long targetMillis) {
        runTicks(30, USUAL);

        runTicks(12, createLatencies(sourceMillis, targetMillis));

        assertThat(controller.getBytesPerSecond()).isEqualTo(10_000_000);
    }

    @ParameterizedTest
    @CsvSource({"10, true", "41, false"})
    void overloadOfEitherGroupLowersTheRateToItsMinimum(long targetMillis, boolean isSourceOverloaded) {
        runTicks(30, USUAL);
        for (int tick = 0; tick < 12; tick++) {
            controller.updateRate(createLatencies(1, targetMillis), 5_000_000, isSourceOverloaded);
        }
        assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.MIN_BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @CsvSource({"10, true", "41, false"})
    void overloadPausesTheCatchUpOfLargeWrites(long targetMillis, boolean isSourceOverloaded) {
        for (int tick = 0; tick < 80; tick++) {
            controller.updateRate(createLatencies(1, targetMillis), 35_000_000, isSourceOverloaded);
            assertThat(controller.getBytesPerSecond()).isEqualTo(CatchUpRateController.PAUSED_BYTES_PER_SECOND);
        }

        controller.updateRate(USUAL, 35_000_000, false);
        assertThat(controller.getBytesPerSecond()).isEqualTo(70_000_000);
    }

    @Test
    void mandatoryCatchUpDoesNotPause() {
        CatchUpRateController mandatoryController = new CatchUpRateController(USUAL, false);
        for (int tick = 0; tick < 200; tick++) {
            mandatoryController.updateRate(createLatencies(50, 1), 35_000_000, true);
        }

        assertThat(mandatoryController.getBytesPerSecond()).isEqualTo(CatchUpRateController.MIN_BYTES_PER_SECOND);
    }

    private void runTicks(int tickCount, Latencies latencies) {
        for (int tick = 0; tick < tickCount; tick++) {
            controller.updateRate(latencies, 5_000_000, false);
        }
    }

    private static Latencies createLatencies(long sourceMillis, long targetMillis) {
        return new Latencies(sourceMillis * MILLISECOND, targetMillis * MILLISECOND);
    }
}
