package io.shardgate.storage.recovery;

import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.message.ReplicationMessage.TermStart;
import io.shardgate.core.topology.LogPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Finds the entries of a member's log that a term which it missed has replaced. Such entries never committed, and other writes
 * were acknowledged with their sequences.
 *
 * <p>The log of the last appointee had every committed entry. Its appointment names the end of that log, the appointment of
 * that entry's term names the end of the part before, and so on back to a term that the member's log has too.
 */
final class AppointmentChain {
    private AppointmentChain() {}

    /**
     * Returns the last index that no later term has replaced, or nothing if {@code appointments} do not show it. A later forced
     * recovery does not count, because it reuses no sequence, and may have lacked entries that did commit.
     */
    static OptionalLong findKeptIndex(List<Appointment> appointments, List<TermStart> termStarts, long lastIndex) {
        if (lastIndex == 0) {
            return OptionalLong.of(0);
        }
        Map<Long, Long> lastIndexesByTerm = new HashMap<>(Map.of(0L, 0L));
        for (int i = 0; i < termStarts.size(); i++) {
            lastIndexesByTerm.put(
                    termStarts.get(i).term(),
                    i + 1 < termStarts.size() ? termStarts.get(i + 1).index() - 1 : lastIndex);
        }
        long lastTerm = termStarts.getLast().term();
        List<Appointment> relevant = appointments.stream()
                .takeWhile(appointment -> !appointment.isForced() || appointment.term() <= lastTerm)
                .toList();
        if (relevant.isEmpty() || relevant.getLast().term() < lastTerm) {
            return OptionalLong.empty();
        }
        LogPosition end = new LogPosition(relevant.getLast().term(), Long.MAX_VALUE);
        for (Appointment appointment : relevant.reversed()) {
            if (appointment.term() == end.term() && !lastIndexesByTerm.containsKey(end.term())) {
                end = appointment.logEnd();
            }
        }
        Long ownIndex = lastIndexesByTerm.get(end.term());
        return ownIndex == null ? OptionalLong.empty() : OptionalLong.of(Math.min(ownIndex, end.index()));
    }
}
