package io.shardgate.storage.request.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DominantFlowTest {
    @ParameterizedTest
    @CsvSource({"2, false", "4, false", "10, true", "5000, true", "100000, false"})
    void findsAJobOnlyBesideAFewOtherRequests(int otherFlowInterval, boolean isExpectedDominant) {
        DominantFlow flows = new DominantFlow();
        for (int number = 1; number <= DominantFlow.PERIOD_REQUEST_COUNT; number++) {
            flows.recordRequest(number % otherFlowInterval == 0 ? 8 : 4);
        }
        assertThat(flows.isDominant(4)).isEqualTo(isExpectedDominant);
        assertThat(flows.isDominant(8)).isFalse();
    }
}
