package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.metadata.StopReservationRecord;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.Group;
import io.shardgate.core.codec.FormatLevels;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reservations of {@code node check-stop --reserve}. A null group stands for the coordinators. Below format level 6, a
 * reservation ends with its elected coordinator.
 */
public final class StopReservations {
    private final CoordinatorContext context;
    private final Map<Integer, StopReservationRecord> reservationsByGroupId = new HashMap<>();

    public StopReservations(CoordinatorContext context, List<StopReservationRecord> storedReservations) {
        this.context = context;
        storedReservations.forEach(reservation -> reservationsByGroupId.put(reservation.groupId(), reservation));
    }

    /** Throws while the stop of another member of {@code group} than {@code nodeId} is reserved. */
    void requireUnreserved(@Nullable Group group, String nodeId) throws AdminCommandException {
        StopReservationRecord reservation = reservationsByGroupId.get(getGroupId(group));
        if (reservation == null
                || reservation.nodeId().equals(nodeId)
                || (group != null
                        && !group.getMembership().hasIncarnation(reservation.nodeId(), reservation.incarnation()))) {
            return;
        }
        long remainingMillis = reservation.endMillis() - context.getWallClockMillis();
        if (remainingMillis > reservation.durationMillis()) {
            reserveStop(group, reservation.nodeId(), reservation.durationMillis());
            remainingMillis = reservation.durationMillis();
        }
        if (remainingMillis > 0) {
            throw new AdminCommandException("the stop of " + reservation.nodeId() + " is reserved for another "
                    + Math.ceilDiv(remainingMillis, 1_000) + " s, and " + nodeId + " is "
                    + (group == null ? "a coordinator too" : "in the same groupId=" + group.id));
        }
    }

    /** Does nothing if {@code durationMillis} is 0. */
    void reserveStop(@Nullable Group group, String nodeId, long durationMillis) {
        if (durationMillis <= 0) {
            return;
        }
        long nowMillis = context.getWallClockMillis();
        StopReservationRecord reservation = new StopReservationRecord(
                getGroupId(group),
                nodeId,
                group == null ? 0 : group.getMembership().getMember(nodeId).incarnation(),
                nowMillis + Math.min(durationMillis, Long.MAX_VALUE - nowMillis),
                durationMillis);
        reservationsByGroupId.put(reservation.groupId(), reservation);
        if (context.writer.getFormatLevel() >= FormatLevels.SHARED_PROCESSES) {
            context.writer.putEntry(reservation);
        }
    }

    private static int getGroupId(@Nullable Group group) {
        return group == null ? StopReservationRecord.COORDINATORS : group.id;
    }
}
