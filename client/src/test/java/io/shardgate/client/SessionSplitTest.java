package io.shardgate.client;

import static io.shardgate.protocol.FoldedSequences.foldExactly;
import static io.shardgate.protocol.SessionToken.NO_SEQUENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.protocol.ShardIds;
import org.junit.jupiter.api.Test;

/** The entries of a session whose calls run in parallel across a split. */
class SessionSplitTest {
    private static final int LOWER_ID = ShardIds.getChildId(0, 0);
    private static final int UPPER_ID = ShardIds.getChildId(0, 1);

    private final SessionEntries entries = new SessionEntries();

    @Test
    void childContinuesItsParentAndIgnoresItsSibling() {
        entries.raiseEntry(0, 7, NO_SEQUENCE, entries.beginCall());
        entries.raiseEntry(LOWER_ID, 50, NO_SEQUENCE, entries.beginCall());
        assertThat(entries.isInherited(UPPER_ID)).isTrue();

        // A late reply of the parent.
        entries.raiseEntry(UPPER_ID, 3, NO_SEQUENCE, entries.beginCall());

        assertThat(entries.getSequence(UPPER_ID)).isEqualTo(7);
    }

    @Test
    void callFromBeforeTheParentsInvalidationDoesNotValidateAChild() {
        int invalidationCount = entries.beginCall();
        entries.invalidateEntry(0);

        entries.raiseEntry(LOWER_ID, 3, NO_SEQUENCE, invalidationCount);

        assertThat(entries.getSequence(LOWER_ID)).isEqualTo(foldExactly(3));
    }

    @Test
    void tokenOmitsTheParentOfAnInvalidChild() {
        entries.raiseEntry(0, 7, NO_SEQUENCE, entries.beginCall());
        entries.invalidateEntry(LOWER_ID);

        assertThat(entries.exportToken(1).getInheritedSequence(LOWER_ID)).isEqualTo(NO_SEQUENCE);
    }
}
