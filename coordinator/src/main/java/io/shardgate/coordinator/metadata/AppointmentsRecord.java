package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import java.util.List;

/** The latest appointments of a group, oldest first. They tell which entries of an old log a later term replaced. */
@Tag(10)
public record AppointmentsRecord(
        @Tag(1) int groupId,
        @Tag(2) long groupIdentity,
        @Tag(3) List<Appointment> appointments) implements StoredMetadata.Entry {
    @Override
    public String getKey() {
        return "appointments-" + groupId;
    }
}
