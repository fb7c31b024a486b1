package io.shardgate.client;

import static io.shardgate.client.SessionEntries.MAX_IDLE_ENTRY_COUNT;
import static io.shardgate.protocol.FoldedSequences.foldExactly;
import static io.shardgate.protocol.FoldedSequences.foldSequence;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionEntriesTest {
    private final SessionEntries entries = new SessionEntries();

    @Test
    void evictsOnlyWhenNoCallIsInFlight() {
        int slowCall = entries.beginCall();
        for (int shardId = 0; shardId < 2 * MAX_IDLE_ENTRY_COUNT; shardId++) {
            completeCall(shardId, 10);
        }
        entries.raiseEntry(0, 5, -1, slowCall);
        assertThat(entries.getSequence(1)).isEqualTo(10);
        entries.endCall();
        assertThat(entries.getSequence(0)).isEqualTo(10);
        assertThat(entries.getSequence(1)).isEqualTo(-1);
    }

    @Test
    void exactFoldCoversOtherEntriesAndLateReplies() {
        completeCall(1, 10);
        completeCall(2, 10);
        int earlierCall = entries.beginCall();

        entries.invalidateOtherEntries(1, true);
        entries.raiseEntry(3, 10, -1, earlierCall);

        assertThat(IntStream.of(1, 2, 3).mapToLong(entries::getSequence))
                .containsExactly(10L, foldExactly(10), foldExactly(10));
        completeCall(3, 11);
        assertThat(entries.getSequence(3)).isEqualTo(11);
    }

    @Test
    void foldsAnInvalidatedEntryUntilALaterCallCompletes() {
        completeCall(3, 4);
        int earlierCall = entries.beginCall();
        entries.invalidateEntry(3);
        int laterCall = entries.beginCall();
        entries.raiseEntry(3, 20, -1, earlierCall);
        assertThat(entries.getSequence(3)).isEqualTo(foldExactly(20));
        assertThat(entries.exportToken(1).getSequence(3)).isEqualTo(foldExactly(20));
        entries.raiseEntry(3, 15, -1, laterCall);
        assertThat(entries.exportToken(1).getSequence(3)).isEqualTo(20);
    }

    @Test
    void participantGetsAFoldedEntryThatSurvivesAnExportAndNeverRises() {
        entries.addParticipant(1, 10, -1);
        entries.addParticipant(1, 20, -1);

        SessionEntries imported = new SessionEntries();
        imported.importToken(entries.exportToken(1));
        assertThat(imported.getSequence(1)).isEqualTo(foldSequence(10));
        imported.raiseEntry(1, 21, foldSequence(10), imported.beginCall());
        assertThat(imported.getSequence(1)).isEqualTo(21);
    }

    private void completeCall(int shardId, long sequence) {
        entries.raiseEntry(shardId, sequence, entries.getSequence(shardId), entries.beginCall());
        entries.endCall();
    }
}
