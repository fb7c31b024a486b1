package io.shardgate.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.codec.FormatLevels;
import java.util.List;
import org.junit.jupiter.api.Test;

class EmbeddedWriteWitnessTest extends EnsembleTestBase {
    /** The empty member probes the other two before they have a quorum. */
    @Test
    void epochContinuesThroughARestartOfAllMembersOfWhichOneIsEmpty() throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        long formerEpoch =
                runWrites(3, elected -> elected.writeFormatLevel(FormatLevels.WRITE_WITNESSES)).metadataEpoch;
        awaitWriteWitnesses(members.getFirst().settings, List.of());
        members.forEach(this::stopCandidate);

        TestCandidate empty = startMember(2, 3, null, null);
        startCandidate(members.get(0).settings);
        createAwait().until(() -> empty.store.getSupervisor().listReports().size() > 1);
        startCandidate(members.get(1).settings);

        assertThat(createAwait()
                        .until(
                                () -> running.stream()
                                        .mapToLong(member -> member.metadataEpoch)
                                        .max()
                                        .orElse(0),
                                id -> id != 0))
                .isEqualTo(formerEpoch);
    }

    @Test
    void epochContinuesOnTheWitnessesOfTwoReplacedMembers() throws Exception {
        List<TestCandidate> members = startEnsemble(null, null);
        long formerEpoch =
                runWrites(3, elected -> elected.writeFormatLevel(FormatLevels.WRITE_WITNESSES)).metadataEpoch;
        List<Long> witnessIds = awaitWriteWitnesses(members.getFirst().settings, List.of());

        for (int index = 0; index < 2; index++) {
            stopCandidate(members.get(index));
            startMember(index, 3, null, null);
            awaitElected(3);
            witnessIds = awaitWriteWitnesses(members.getLast().settings, witnessIds);
        }
        stopCandidate(members.getLast());

        assertThat(awaitElected(2).metadataEpoch).isEqualTo(formerEpoch);
    }
}
