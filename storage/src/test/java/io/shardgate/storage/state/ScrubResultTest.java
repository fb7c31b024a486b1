package io.shardgate.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrubResultTest {
    @Test
    void scrubWithAMemberOfAnEarlierReleaseDoesNotEndADispute() {
        List<Long> digests = List.of(7L, 7L, 8L);
        ScrubResult disputed =
                ScrubResult.NONE.applyEntry(new ScrubEnd(0, 1, 1, digests, true, List.of(1L, 2L, 3L)), 2);

        // Such a follower reports neither its copy nor its disk, and such a primary logs no member's.
        for (List<Long> diskIds : List.of(List.of(1L, 3L), List.<Long>of())) {
            assertThat(disputed.applyEntry(new ScrubEnd(0, 3, 2, digests, false, diskIds), 4))
                    .isEqualTo(new ScrubResult(0, true, List.of(1L, 2L, 3L), 4));
        }
    }
}
