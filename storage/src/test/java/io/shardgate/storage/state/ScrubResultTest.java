package io.shardgate.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.RepairMessage.ShardDispute;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrubResultTest {
    private static final List<Long> DISK_IDS = List.of(1L, 2L, 3L);
    private static final List<Long> EQUAL_DIGESTS = List.of(7L, 7L, 7L);
    private static final List<Long> DIFFERENT_DIGESTS = List.of(7L, 7L, 8L);

    @Test
    void scrubWithAMemberOfAnEarlierReleaseDoesNotEndADispute() {
        // Such a follower reports neither its copy nor its disk, and such a primary logs no member's.
        for (List<Long> diskIds : List.of(List.of(1L, 3L), List.<Long>of())) {
            assertThat(beginDispute(DISK_IDS)
                            .applyEntry(new ScrubEnd(0, 3, 2, DIFFERENT_DIGESTS, false, diskIds, List.of()), 4))
                    .isEqualTo(new ScrubResult(0, true, DISK_IDS, 4, 4));
        }
    }

    @Test
    void unreportedDiskDoesNotCountAsRebuilt() {
        assertThat(applyScrub(beginDispute(DISK_IDS), EQUAL_DIGESTS, 1L, 4L).isMismatched())
                .isTrue();
    }

    @Test
    void copyThatAnEarlierReleaseHasNotRecordedOutvotesNobody() {
        assertThat(applyScrub(beginDispute(DISK_IDS), DIFFERENT_DIGESTS, 4L, 5L, 3L)
                        .isMismatched())
                .isTrue();
    }

    @Test
    void disputeThatBeginsDuringAnUpgradeNeedsTwoRebuilds() {
        ScrubResult result = applyScrub(beginDispute(List.of(1L, 3L)), EQUAL_DIGESTS, 1L, 2L, 4L);
        assertThat(result.isMismatched()).isTrue();

        result = applyScrub(result, EQUAL_DIGESTS, 5L, 2L, 4L);
        assertThat(result.isMismatched()).isTrue();

        assertThat(applyScrub(result, EQUAL_DIGESTS, 5L, 6L, 4L).isMismatched()).isFalse();
    }

    @Test
    void reportOfALaggingPeerDoesNotReopenADispute() {
        ScrubResult disputed = beginDispute(DISK_IDS);
        ScrubResult ended = applyScrub(disputed, EQUAL_DIGESTS, 4L, 5L, 3L);

        assertThat(ended.mergeDispute(new ShardDispute(0, 0, disputed.verdictIndex(), DISK_IDS))
                        .isMismatched())
                .isFalse();
    }

    @Test
    void replayEndsAMismatchThatAnEarlierReleaseHasResolved() {
        ScrubResult result = applyScrub(ScrubResult.NONE, List.of(7L, 8L, 9L));
        result = applyScrub(result, DIFFERENT_DIGESTS);
        assertThat(result.isMismatched()).isTrue();

        assertThat(applyScrub(result, EQUAL_DIGESTS).isMismatched()).isFalse();
    }

    @Test
    void reportOfAReplayedMismatchOpensNoDispute() {
        assertThat(ScrubResult.NONE.mergeDispute(new ShardDispute(0, 0, 2, List.of())))
                .isEqualTo(ScrubResult.NONE);
    }

    @Test
    void earlierReleaseEndsNoDisputeThatAnUpgradedMemberHasObserved() {
        ScrubResult mismatched = applyScrub(ScrubResult.NONE, List.of(7L, 8L, 9L));
        ShardDispute dispute = new ShardDispute(0, 0, mismatched.verdictIndex(), List.of(1L));

        assertThat(applyScrub(mismatched.mergeDispute(dispute), EQUAL_DIGESTS).isMismatched())
                .isTrue();
        assertThat(applyScrub(mismatched, EQUAL_DIGESTS).mergeDispute(dispute).isMismatched())
                .isTrue();
        assertThat(applyScrub(mismatched, EQUAL_DIGESTS, 1L).isMismatched()).isTrue();
    }

    @Test
    @ExpectedFailure("the dispute after the upgrade")
    void rebuildsUnderAnEarlierReleaseCountAfterTheUpgrade() {
        ScrubResult mismatched = applyScrub(ScrubResult.NONE, List.of(7L, 8L, 9L));

        assertThat(applyScrub(mismatched, EQUAL_DIGESTS, 1L, 4L, 5L).isMismatched())
                .as("the dispute after the upgrade")
                .isFalse();
    }

    private static ScrubResult beginDispute(List<Long> diskIds) {
        return ScrubResult.NONE.applyEntry(new ScrubEnd(0, 1, 1, DIFFERENT_DIGESTS, true, diskIds, List.of()), 2);
    }

    private static ScrubResult applyScrub(ScrubResult previous, List<Long> digests, Long... diskIds) {
        long beginIndex = previous.verdictIndex() + 1;
        List<Long> disputedDiskIds = previous.selectDisputedDiskIds(List.of(diskIds));
        return previous.applyEntry(
                new ScrubEnd(0, beginIndex, 2, digests, false, List.of(diskIds), disputedDiskIds), beginIndex + 1);
    }
}
