package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;

/**
 * Only {@code nodeId} may stop in its group, until the wall clock reaches {@code endMillis} or a later incarnation has joined.
 *
 * @param groupId {@link #COORDINATORS} for the coordinators, whose {@code incarnation} is 0
 * @param durationMillis bounds the remaining time if the clock has stepped back
 */
@Tag(value = 1000, level = FormatLevels.SHARED_PROCESSES)
public record StopReservationRecord(
        @Tag(1) int groupId,
        @Tag(2) String nodeId,
        @Tag(3) long incarnation,
        @Tag(4) long endMillis,
        @Tag(5) long durationMillis)
        implements StoredMetadata.Entry {
    public static final int COORDINATORS = -1;

    @Override
    public String getKey() {
        return "stop-reservation-" + groupId;
    }
}
