package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.coordinator.metadata.PrimaryPinRecord;
import io.shardgate.core.topology.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The primaries that an operator has chosen, which {@code PrimarySpreader} does not change. A pin ends when another member
 * serves as primary, or when the former primary has restarted, which completes the maintenance that it was vacated for.
 */
public final class PrimaryPins {
    private final MetadataWriter writer;
    private final Map<Integer, PrimaryPinRecord> pinsByGroupId = new HashMap<>();

    PrimaryPins(MetadataWriter writer, List<PrimaryPinRecord> storedPins) {
        this.writer = writer;
        storedPins.forEach(pin -> pinsByGroupId.put(pin.groupId(), pin));
    }

    /** Call it before the term of the switchover is allocated. Consecutive switchovers keep the first former primary. */
    public void pinPrimary(Group group, String nodeId) {
        PrimaryPinRecord previous = findPin(group);
        Member formerPrimary =
                previous != null && !previous.formerPrimary().nodeId().equals(nodeId)
                        ? previous.formerPrimary()
                        : group.getMembership().getMember(group.getPrimaryId());
        PrimaryPinRecord pin = new PrimaryPinRecord(group.id, group.getAllocatedTerm(), nodeId, formerPrimary);
        pinsByGroupId.put(group.id, pin);
        writer.putEntry(pin);
    }

    public @Nullable PrimaryPinRecord findPin(Group group) {
        return pinsByGroupId.get(group.id);
    }

    public void removeEndedPin(Group group) {
        PrimaryPinRecord pin = findPin(group);
        if (pin == null || !group.isServing() || group.getAllocatedTerm() <= pin.term()) {
            return;
        }
        Member former = pin.formerPrimary();
        if (!group.getPrimaryId().equals(pin.nodeId())
                || !group.getMembership().hasIncarnation(former.nodeId(), former.incarnation())) {
            pinsByGroupId.remove(group.id);
            writer.deleteEntry(pin);
        }
    }
}
