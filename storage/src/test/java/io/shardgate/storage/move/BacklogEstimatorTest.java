package io.shardgate.storage.move;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogEstimatorTest {
    private final BacklogEstimator estimator = new BacklogEstimator(1_000, 0);

    @Test
    void backlogHasTheSizesOfItsOwnWrites() {
        estimator.recordTotals(1_100, 10_000_000);
        estimator.recordTotals(11_100, 11_000_000);
        assertThat(estimator.estimateBytes(1_050, 7)).isEqualTo(6_000_000);
        assertThat(estimator.estimateBytes(6_100, 7)).isEqualTo(500_000);
        assertThat(estimator.estimateBytes(11_200, 7)).isZero();
    }

    @Test
    void writesOfAnEarlierPrimaryHaveTheMeanSize() {
        estimator.recordTotals(1_010, 500);
        assertThat(estimator.estimateBytes(900, 200)).isEqualTo(20_500);
    }
}
