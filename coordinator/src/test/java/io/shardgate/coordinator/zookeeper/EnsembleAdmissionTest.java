package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnsembleAdmissionTest {
    private static final Ensemble ENSEMBLE = Ensemble.createInitial(List.of("a", "b", "c"));
    private static final MemberReport CURRENT = createReport("b", new MemberHistory(true, 5, true), 0);

    @Test
    void emptyMemberIsRestoredOnlyOnceItHasAPosition() throws IOException {
        assertThat(findDecision(MemberHistory.EMPTY, 7)).isNull();
        assertThat(findDecision(MemberHistory.EMPTY, 0)).isEqualTo(EnsembleAdmission.Decision.AWAIT_RESTORE);
    }

    @Test
    void memberThatMissedTheFirstEntryVotesOnlyWithTheSameParentNode() throws IOException {
        assertThat(findDecision(new MemberHistory(true, 5, false), 0)).isEqualTo(EnsembleAdmission.Decision.VOTE);
        assertThat(findDecision(new MemberHistory(true, 6, false), 0)).isNull();
    }

    private static EnsembleAdmission.Decision findDecision(MemberHistory history, long joinId) throws IOException {
        return EnsembleAdmission.findDecision(Path.of("data"), createReport("a", history, joinId), List.of(CURRENT));
    }

    private static MemberReport createReport(String address, MemberHistory history, long joinId) {
        return new MemberReport(address, address, ENSEMBLE, history, joinId, 0, ENSEMBLE, List.of());
    }
}
