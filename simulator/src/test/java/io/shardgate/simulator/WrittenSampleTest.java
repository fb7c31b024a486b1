package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The request ID of a write does not determine the sample of its {@code HRANDFIELD}. */
class WrittenSampleTest {
    private static final String DRAW = "SESSION NEW REQID daily-reward TXN 3 HRANDFIELD {t}deck -30 2 INCR {t}draws";

    /** The simulator's checks need unique request IDs, so each player has a cluster of its own. */
    @Test
    void playersWithOneRequestIdGetDifferentSamplesThatTheirRetriesRepeat() {
        assertThat(IntStream.range(0, 4).mapToObj(WrittenSampleTest::drawAndRetry))
                .doesNotHaveDuplicates();
    }

    private static String drawAndRetry(int delayMillis) {
        Scenario scenario = new Scenario(1, 1);
        scenario.runCommand("HSET {t}deck a 1 b 1 c 1 d 1 e 1 f 1".split(" ", -1));
        scenario.runForMillis(delayMillis);
        String sample = drawSample(scenario);
        assertThat(drawSample(scenario)).isEqualTo(sample);
        return sample;
    }

    private static String drawSample(Scenario scenario) {
        return scenario.runCommand(DRAW.split(" ", -1))
                .getElement(1)
                .getElement(1)
                .getElement(0)
                .toString();
    }
}
