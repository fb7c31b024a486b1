package io.shardgate.storage.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.MoveMessage.SequenceRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LostRangesTest {
    private static final SequenceRange FIRST_RESTART = SequenceRange.createRestartRange(2, 5);
    private static final SequenceRange RECOVERY = new SequenceRange(6, 8, 11);
    private static final SequenceRange SECOND_RESTART = SequenceRange.createRestartRange(13, 16);

    @Test
    void restartLosesOnlyItsRangeAndARecoveryAlsoEndsEveryEarlierSequence() {
        LostRanges history = new LostRanges(List.of(FIRST_RESTART, RECOVERY, SECOND_RESTART));

        assertThat(LongStream.range(1, 20).filter(history::isWriteLost))
                .containsExactly(3L, 4L, 6L, 7L, 8L, 9L, 10L, 11L, 14L, 15L);
        assertThat(LongStream.range(1, 20).filter(sequence -> !history.hasLossAfter(sequence)))
                .containsExactly(12L, 13L, 16L, 17L, 18L, 19L);
    }

    @Test
    void translatesOnlyTheVersionsOfKeptWritesThatARecoveryRefuses() {
        LostRanges history = new LostRanges(List.of(FIRST_RESTART, RECOVERY, SECOND_RESTART));

        assertThat(LongStream.of(2, 5, 6, 7, 12, 16).map(history::translateVersion))
                .containsExactly(2L, 5L, 10L, 11L, 12L, 16L);
    }

    /** A deletion grant appends the coordinator's list to the member's, and may end earlier. */
    @Test
    void findsALossInAListThatIsOutOfOrder() {
        LostRanges history = new LostRanges(List.of(FIRST_RESTART, RECOVERY, FIRST_RESTART));

        assertThat(history.isWriteLost(9)).isTrue();
        assertThat(history.hasLossAfter(5)).isTrue();
    }
}
