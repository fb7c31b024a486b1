package io.shardgate.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ReplicationMessage.TermStart;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermHistoryTest {
    @Test
    void findsTheLastIndexBeforeTheLogsDiverge() {
        TermHistory primary = createHistory(1, 1, 2, 2, 5, 5, 5);

        assertThat(primary.findMatchIndex(createHistory(1, 1, 2, 2, 2, 3, 4), 7))
                .isEqualTo(4);
        assertThat(primary.findMatchIndex(createHistory(1, 1, 1, 1), 4)).isEqualTo(2);
        assertThat(primary.findMatchIndex(createHistory(1, 1, 2), 3)).isEqualTo(3);
        assertThat(primary.findMatchIndex(createHistory(3, 3), 2)).isZero();
    }

    @Test
    void findsNoMatchInTheDiscardedPart() {
        TermHistory primary = new TermHistory(List.of(new TermStart(5, 5)));

        assertThat(primary.getTerm(4)).isEqualTo(TermHistory.UNKNOWN);
        assertThat(primary.findMatchIndex(createHistory(1, 1, 2), 3)).isZero();
    }

    private static TermHistory createHistory(long... terms) {
        TermHistory history = new TermHistory(List.of());
        for (int i = 0; i < terms.length; i++) {
            history.recordEntry(terms[i], i + 1);
        }
        return history;
    }
}
