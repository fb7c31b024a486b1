package io.shardgate.storage.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.topology.LogPosition;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class AppointmentChainTest {
    /** The member's log has indexes 1 to 10 in term 1, and 11 to 20 in term 3. */
    private static final List<TermStart> TERM_STARTS = List.of(new TermStart(1, 1), new TermStart(3, 11));

    private static final Appointment OWN_TERM = createAppointment(3, 1, 10);

    @Test
    void logOfTheLastTermIsKeptWhole() {
        assertThat(findKeptIndex(OWN_TERM)).hasValue(20);
    }

    @Test
    void laterTermsReplaceWhatTheLastAppointeeLacked() {
        assertThat(findKeptIndex(OWN_TERM, createAppointment(4, 3, 15), createAppointment(6, 4, 90)))
                .hasValue(15);
        assertThat(findKeptIndex(OWN_TERM, createAppointment(4, 3, 25))).hasValue(20);
    }

    @Test
    void termThatTheLastAppointeeNeverSawReplacesNothing() {
        assertThat(findKeptIndex(OWN_TERM, createAppointment(4, 3, 15), createAppointment(5, 3, 18)))
                .hasValue(18);
    }

    @Test
    void wholeLastTermCanBeReplaced() {
        assertThat(findKeptIndex(createAppointment(2, 1, 8), OWN_TERM, createAppointment(4, 2, 12)))
                .hasValue(8);
    }

    @Test
    void forcedRecoveryReplacesNothing() {
        assertThat(findKeptIndex(
                        OWN_TERM, new Appointment(4, new LogPosition(3, 12), true), createAppointment(5, 4, 30)))
                .hasValue(20);
    }

    @Test
    void missingAppointmentGivesNoAnswer() {
        assertThat(findKeptIndex()).isEmpty();
        assertThat(findKeptIndex(createAppointment(1, 0, 0))).isEmpty();
        assertThat(findKeptIndex(createAppointment(6, 4, 90))).isEmpty();
    }

    private static Appointment createAppointment(long term, long lastTerm, long lastIndex) {
        return new Appointment(term, new LogPosition(lastTerm, lastIndex), false);
    }

    private static OptionalLong findKeptIndex(Appointment... appointments) {
        return AppointmentChain.findKeptIndex(List.of(appointments), TERM_STARTS, 20);
    }
}
