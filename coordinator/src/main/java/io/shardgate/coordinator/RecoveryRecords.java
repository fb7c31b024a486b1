package io.shardgate.coordinator;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.topology.GroupRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The metadata that a forced recovery needs because the disks that knew it are lost. Without it, more tokens are refused. */
final class RecoveryRecords {
    private static final int MAX_APPOINTMENT_COUNT = 256;

    /** The latest appointments of a group, oldest first. They tell which entries of an old log a later term replaced. */
    @Tag(10)
    record AppointmentsRecord(
            @Tag(1) int groupId,
            @Tag(2) long groupIdentity,
            @Tag(3) List<Appointment> appointments) implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "appointments-" + groupId;
        }
    }

    /** The sequences that forced recoveries have skipped in a shard, oldest first. */
    @Tag(11)
    record LostRangesRecord(@Tag(1) int shardId, @Tag(2) List<SequenceRange> lostRanges)
            implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "lost-ranges-" + shardId;
        }
    }

    private final MetadataWriter writer;
    private final Map<Integer, AppointmentsRecord> appointmentsByGroupId = new HashMap<>();
    private final Map<Integer, List<SequenceRange>> lostRangesByShardId = new HashMap<>();

    RecoveryRecords(MetadataWriter writer, StoredMetadata stored) {
        this.writer = writer;
        stored.appointments().forEach(entry -> appointmentsByGroupId.put(entry.groupId(), entry));
        stored.lostRanges().forEach(entry -> lostRangesByShardId.put(entry.shardId(), entry.lostRanges()));
    }

    /** The appointment must not be sent before this write is durable. */
    void recordAppointment(Group group, Appointment appointment) {
        List<Appointment> appointments = new ArrayList<>(listAppointments(group));
        appointments.add(appointment);
        if (appointments.size() > MAX_APPOINTMENT_COUNT) {
            appointments.removeFirst();
        }
        var entry = new AppointmentsRecord(group.id, group.getMembership().groupIdentity(), appointments);
        appointmentsByGroupId.put(group.id, entry);
        writer.putEntry(entry);
    }

    /** Returns an empty list if a primary of a later term is known, which shows that metadata was lost. */
    List<Appointment> listAppointments(Group group) {
        AppointmentsRecord entry = appointmentsByGroupId.get(group.id);
        GroupRoute route = group.getRoute();
        return entry == null
                        || entry.groupIdentity() != group.getMembership().groupIdentity()
                        || (route != null
                                && route.term() > entry.appointments().getLast().term())
                ? List.of()
                : entry.appointments();
    }

    void recordLostRanges(int shardId, List<SequenceRange> lostRanges) {
        lostRangesByShardId.put(shardId, lostRanges);
        writer.putEntry(new LostRangesRecord(shardId, lostRanges));
    }

    List<SequenceRange> listLostRanges(int shardId) {
        return lostRangesByShardId.getOrDefault(shardId, List.of());
    }
}
