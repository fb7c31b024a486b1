package io.shardgate.coordinator;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The primaries that an operator has chosen, which {@link PrimarySpreader} does not change. A pin ends when another member
 * serves as primary, or when the former primary has restarted, which completes the maintenance that it was vacated for.
 */
final class PrimaryPins {
    /** {@code nodeId} was chosen as the successor of the primary of {@code term}. */
    @Tag(60)
    record PinRecord(
            @Tag(1) int groupId,
            @Tag(2) long term,
            @Tag(3) String nodeId,
            @Tag(4) Member formerPrimary) implements StoredMetadata.Entry {
        @Override
        public String getKey() {
            return "primary-pin-" + groupId;
        }
    }

    private final MetadataWriter writer;
    private final Map<Integer, PinRecord> pinsByGroupId = new HashMap<>();

    PrimaryPins(MetadataWriter writer, List<PinRecord> storedPins) {
        this.writer = writer;
        storedPins.forEach(pin -> pinsByGroupId.put(pin.groupId(), pin));
    }

    /** Call it before the term of the switchover is allocated. Consecutive switchovers keep the first former primary. */
    void pinPrimary(Group group, String nodeId) {
        PinRecord previous = findPin(group);
        Member formerPrimary =
                previous != null && !previous.formerPrimary().nodeId().equals(nodeId)
                        ? previous.formerPrimary()
                        : group.getMembership().getMember(group.getPrimaryId());
        PinRecord pin = new PinRecord(group.id, group.getAllocatedTerm(), nodeId, formerPrimary);
        pinsByGroupId.put(group.id, pin);
        writer.putEntry(pin);
    }

    @Nullable
    PinRecord findPin(Group group) {
        return pinsByGroupId.get(group.id);
    }

    void removeEndedPin(Group group) {
        PinRecord pin = findPin(group);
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
