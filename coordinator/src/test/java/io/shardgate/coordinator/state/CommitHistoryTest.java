package io.shardgate.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitHistoryTest {
    private final CommitHistory history = new CommitHistory();

    @Test
    void lagIsAccurateToAnEighthAfterADayOfCommits() {
        long lastIndex = 864_000;
        for (long index = 1; index <= lastIndex; index++) {
            history.recordCommit(index, 100 * index);
        }
        for (long missingCount = 1; missingCount <= lastIndex; missingCount *= 3) {
            long expectedMillis = 100 * (missingCount - 1);
            assertThat(history.getLagMillis(lastIndex - missingCount, 100 * lastIndex))
                    .isBetween(expectedMillis, expectedMillis * 9 / 8);
        }
    }

    @Test
    void shortenedLogForgetsTheLostCommits() {
        history.recordCommit(10, 1_000);
        history.recordCommit(20, 2_000);
        history.recordCommit(5, 3_000);
        assertThat(history.getLagMillis(5, 4_000)).isZero();
        history.recordCommit(30, 5_000);
        assertThat(history.getLagMillis(15, 5_500)).isEqualTo(500);
    }
}
