package io.shardgate.storage.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.storage.move.BacklogEstimator.Sample;
import org.junit.jupiter.api.Test;

class BacklogEstimatorTest {
    private final BacklogEstimator estimator = new BacklogEstimator(new Sample(1_000, 0, 1_000, 50));

    @Test
    void backlogHasTheSizesOfItsOwnWrites() {
        estimator.recordSample(new Sample(1_100, 10_000_000, 1_100, 200));
        estimator.recordSample(new Sample(11_100, 11_000_000, 11_100, 20_000));
        assertThat(estimator.estimateBytes(1_050, 7)).isEqualTo(6_000_000);
        assertThat(estimator.estimateBytes(6_100, 7)).isEqualTo(500_000);
        assertThat(estimator.estimateBytes(11_200, 7)).isZero();
    }

    @Test
    void logIndexPrecedesEveryLaterWrite() {
        estimator.recordSample(new Sample(1_100, 10_000_000, 1_100, 200));
        estimator.recordSample(new Sample(11_100, 11_000_000, 11_100, 20_000));
        assertThat(estimator.findLogIndex(999)).isZero();
        assertThat(estimator.findLogIndex(1_099)).isEqualTo(50);
        assertThat(estimator.findLogIndex(1_100)).isEqualTo(200);
    }

    @Test
    void writesOfAnEarlierPrimaryHaveTheMeanSize() {
        estimator.recordSample(new Sample(1_010, 500, 1_010, 60));
        assertThat(estimator.estimateBytes(900, 200)).isEqualTo(20_500);
    }
}
