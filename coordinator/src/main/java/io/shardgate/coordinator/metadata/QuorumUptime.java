package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * An interval of one metadata epoch in which a majority of the coordinators' processes has always kept running. Between two intervals, the
 * coordinators may have run on other hosts, and begun an epoch that their former records do not show.
 *
 * @param id 0 for the first interval of an epoch, and otherwise random
 * @param processIds the {@link WriteWitness#processId}s of which a majority must record each write, with 0 for a vacancy
 * @param formerProcessIds the preceding list while the list changes, of which a majority must record it too; otherwise empty
 */
public record QuorumUptime(
        @Tag(1) long id,
        @Tag(2) List<Long> processIds,
        @Tag(3) List<Long> formerProcessIds) {
    public static final QuorumUptime INITIAL = new QuorumUptime(0, List.of(), List.of());

    QuorumUptime beginListChange(List<Long> newProcessIds) {
        return newProcessIds.equals(processIds) ? this : new QuorumUptime(id, newProcessIds, processIds);
    }

    QuorumUptime endListChange() {
        return new QuorumUptime(id, processIds, List.of());
    }
}
