package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.AppointmentsRecord;
import io.shardgate.coordinator.metadata.LostRangesRecord;
import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.topology.GroupRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The metadata that a forced recovery needs because the disks that knew it are lost. Without it, more tokens are refused. */
public final class RecoveryRecords {
    private static final int MAX_APPOINTMENT_COUNT = 256;

    private final MetadataWriter writer;
    private final Map<Integer, AppointmentsRecord> appointmentsByGroupId = new HashMap<>();
    private final Map<Integer, List<SequenceRange>> lostRangesByShardId = new HashMap<>();

    RecoveryRecords(MetadataWriter writer, StoredMetadata stored) {
        this.writer = writer;
        stored.appointments().forEach(entry -> appointmentsByGroupId.put(entry.groupId(), entry));
        stored.lostRanges().forEach(entry -> lostRangesByShardId.put(entry.shardId(), entry.lostRanges()));
    }

    /** The appointment must not be sent before this write is durable. */
    public void recordAppointment(Group group, Appointment appointment) {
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
    public List<Appointment> listAppointments(Group group) {
        AppointmentsRecord entry = appointmentsByGroupId.get(group.id);
        GroupRoute route = group.getRoute();
        return entry == null
                        || entry.groupIdentity() != group.getMembership().groupIdentity()
                        || (route != null
                                && route.term() > entry.appointments().getLast().term())
                ? List.of()
                : entry.appointments();
    }

    public void recordLostRanges(int shardId, List<SequenceRange> lostRanges) {
        lostRangesByShardId.put(shardId, lostRanges);
        writer.putEntry(new LostRangesRecord(shardId, lostRanges));
    }

    /** Restores the ranges of lost or outdated metadata from the shard's owner. A later recovery ends at a higher sequence. */
    public void learnLostRanges(int shardId, List<SequenceRange> reportedRanges) {
        List<SequenceRange> knownRanges = listLostRanges(shardId);
        if (!reportedRanges.isEmpty()
                && (knownRanges.isEmpty()
                        || knownRanges.getLast().last()
                                < reportedRanges.getLast().last())) {
            recordLostRanges(shardId, reportedRanges);
        }
    }

    public List<SequenceRange> listLostRanges(int shardId) {
        return lostRangesByShardId.getOrDefault(shardId, List.of());
    }
}
