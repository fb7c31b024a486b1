package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import java.util.List;

/**
 * The latest appointments of a group, oldest first. They tell which entries of an old log a later term replaced.
 *
 * @param appointments never empty in the store
 * @param skippedTerms the terms that this history of the group has not used; only release 0.2.0 added any
 * @param isArchivePage the record holds earlier appointments, and never changes
 */
@Tag(10)
public record AppointmentsRecord(
        @Tag(1) int groupId,
        @Tag(2) long groupIdentity,
        @Tag(3) List<Appointment> appointments,
        @Tag(4) List<TermRange> skippedTerms,
        @Tag(5) boolean isArchivePage)
        implements StoredMetadata.Entry {
    /**
     * The terms from {@code first} to {@code last}, both included.
     *
     * @param listVersion that of a declared restore, or 0. For a directory with an older member list, the range has no end
     */
    public record TermRange(
            @Tag(1) long first, @Tag(2) long last, @Tag(3) long listVersion) {}

    /** The key of an archive page sorts first, because a release without pages keeps the last record of each group. */
    @Override
    public String getKey() {
        return isArchivePage
                ? "appointment-archive-" + groupId + "-"
                        + appointments.getFirst().term()
                : "appointments-" + groupId;
    }

    public AppointmentsRecord withAppointments(List<Appointment> newAppointments) {
        return new AppointmentsRecord(groupId, groupIdentity, newAppointments, skippedTerms, isArchivePage);
    }

    public AppointmentsRecord withSkippedTerms(List<TermRange> newSkippedTerms) {
        return new AppointmentsRecord(groupId, groupIdentity, appointments, newSkippedTerms, isArchivePage);
    }

    public AppointmentsRecord createArchivePage(List<Appointment> archivedAppointments) {
        return new AppointmentsRecord(groupId, groupIdentity, archivedAppointments, List.of(), true);
    }
}
