package io.shardgate.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.topology.ShardDispute.Decision;
import io.shardgate.core.topology.ShardDispute.StoreContent;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrubResultTest {
    private static final List<Long> DISK_IDS = List.of(1L, 2L, 3L);
    private static final long SEQUENCE = 50;
    private static final Decision DECISION = new Decision("storage-0-0", new StoreContent(SEQUENCE, 7, 10));

    private final ScrubResult disputed = applyScrub(ScrubResult.NONE, 7L, 8L, 9L);
    private final ScrubResult decided = disputed.applyDecision(DECISION, 10);

    @Test
    void equalDigestsWithoutADecisionEndNoDispute() {
        assertThat(applyScrub(disputed, 7L, 7L, 7L).isDisputed()).isTrue();
    }

    @Test
    void disputeEndsOnlyWhenAllMembersHaveTheChosenContent() {
        ScrubResult result = applyScrub(decided, 7L, 7L, 8L);

        assertThat(result.isDisputed()).isTrue();
        assertThat(applyScrub(result, 7L, 7L, 7L).isDisputed()).isFalse();
    }

    @Test
    void decisionIsVoidOnceNoMemberHasItsContent() {
        ScrubResult result = applyScrub(decided, 8L, 8L, 8L);

        assertThat(result.isDisputed()).isTrue();
        assertThat(result.decision()).isNull();
    }

    @Test
    void decisionIsVoidAfterAForcedRecoveryHasChangedTheSequence() {
        ScrubEnd entry = new ScrubEnd(0, 11, 1, List.of(7L, 8L, 8L), false, DISK_IDS, DISK_IDS);

        assertThat(decided.applyScrubEnd(entry, 12, SEQUENCE + 1).decision()).isNull();
    }

    @Test
    void decisionDoesNotApplyToALaterDispute() {
        ScrubResult disputedAgain = applyScrub(applyScrub(decided, 7L, 7L, 7L), 7L, 8L, 9L);

        assertThat(applyScrub(disputedAgain, 7L, 7L, 7L).isDisputed()).isTrue();
    }

    @Test
    void endedDisputeRejectsOnlyOtherContentFromBeforeItsEnd() {
        ScrubResult ended = applyScrub(decided, 7L, 7L, 7L);
        StoreContent otherContent = new StoreContent(SEQUENCE, 8, 10);

        assertThat(ended.hasRejected(otherContent, 2)).isTrue();
        assertThat(ended.hasRejected(DECISION.content(), 2)).isFalse();
        assertThat(ended.hasRejected(new StoreContent(SEQUENCE - 1, 8, 10), 2)).isFalse();
        assertThat(ended.hasRejected(otherContent, ended.changeIndex() + 1)).isFalse();
        assertThat(decided.hasRejected(otherContent, 2)).isFalse();
    }

    @Test
    void replayReopensNoDisputeThatAnEarlierReleaseHasEnded() {
        List<Long> digests = List.of(7L, 7L, 7L);
        ScrubEnd withoutDisks = new ScrubEnd(0, 3, 1, digests, false, List.of(), List.of());
        ScrubEnd afterTwoRebuilds = new ScrubEnd(0, 3, 1, digests, false, List.of(1L, 4L, 5L), DISK_IDS);

        assertThat(List.of(withoutDisks, afterTwoRebuilds))
                .noneMatch(entry -> disputed.applyScrubEnd(entry, 4, SEQUENCE).isDisputed());
    }

    private static ScrubResult applyScrub(ScrubResult previous, Long... digests) {
        long beginIndex = previous.changeIndex() + 1;
        ScrubEnd entry = new ScrubEnd(
                0, beginIndex, 1, List.of(digests), false, DISK_IDS, previous.isDisputed() ? DISK_IDS : List.of());
        return previous.applyScrubEnd(entry, beginIndex + 1, SEQUENCE);
    }
}
