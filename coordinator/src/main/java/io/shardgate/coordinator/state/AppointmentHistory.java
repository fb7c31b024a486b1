package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.AppointmentsRecord;
import io.shardgate.coordinator.metadata.AppointmentsRecord.TermRange;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.RecoveryMessage.Appointment;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The terms that each group has appointed and skipped. The former tell which entries of an old log a later term replaced, and
 * the latter which data directories belong to a history that a restore has abandoned.
 */
public final class AppointmentHistory {
    /** A record is rewritten with each appointment, so it passes this many to an archive page when it has twice as many. */
    private static final int ARCHIVE_PAGE_SIZE = 128;
    /** No log has this term, so a chain of appointments ends here without a result. */
    private static final LogPosition UNKNOWN_LOG_END = new LogPosition(-1, 0);
    /** The end of the skipped range between a declared restore and the group's next appointment. */
    private static final long UNBOUNDED_TERM = Long.MAX_VALUE;

    private final CoordinatorContext context;
    private final Map<Integer, AppointmentsRecord> recordsByGroupId = new HashMap<>();
    private final Map<Integer, List<AppointmentsRecord>> archivePagesByGroupId = new HashMap<>();

    AppointmentHistory(CoordinatorContext context, List<AppointmentsRecord> storedRecords) {
        this.context = context;
        storedRecords.forEach(this::indexRecord);
    }

    /** The appointment must not be sent before this write is durable. */
    public void recordAppointment(Group group, Appointment appointment) {
        AppointmentsRecord current = getRecord(group.id, group.getMembership());
        List<Appointment> appointments = appendElement(current.appointments(), appointment);
        if (appointments.size() >= 2 * ARCHIVE_PAGE_SIZE) {
            saveRecord(current.createArchivePage(appointments.subList(0, ARCHIVE_PAGE_SIZE)));
            appointments = appointments.subList(ARCHIVE_PAGE_SIZE, appointments.size());
        }
        List<TermRange> skippedTerms = current.skippedTerms().stream()
                .map(range -> range.last() == UNBOUNDED_TERM
                        ? new TermRange(range.first(), appointment.term() - 1, range.listVersion())
                        : range)
                .toList();
        saveRecord(current.withAppointments(appointments).withSkippedTerms(skippedTerms));
    }

    /** Refuses every log that is ahead of the restored metadata of {@code group}, until its next appointment bounds the range. */
    public void abandonLaterTerms(Group group) {
        if (group.isRebuilding()) {
            return;
        }
        long restoredTerm = group.getAllocatedTerm();
        if (getRecord(group.id, group.getMembership()).appointments().isEmpty()) {
            recordAppointment(group, new Appointment(restoredTerm, UNKNOWN_LOG_END, false));
        }
        recordSkippedTerms(
                group,
                new TermRange(
                        restoredTerm + 1, UNBOUNDED_TERM, group.getMembership().version()));
        // The clock is no bound for a term that is ahead of it, so as many terms as that difference are skipped.
        long skippedTermCount = Math.max(0, restoredTerm - context.getWallClockSeconds());
        group.updateRecord(stored -> stored.withAllocatedTerm(restoredTerm + skippedTermCount));
    }

    /** Begins the chain again at the term of a healthy group, if the metadata has lost that appointment. */
    public void learnAppointment(Group group) {
        if (getLastAppointedTerm(group) < group.getAllocatedTerm() && group.isHealthy()) {
            recordAppointment(group, new Appointment(group.getAllocatedTerm(), UNKNOWN_LOG_END, false));
        }
    }

    /** Returns whether {@code group} had a log but no primary when the metadata first knew it, and no operator recovered it then. */
    boolean hasRestartedWithoutMetadata(Group group) {
        return listStoredAppointments(group.id, group.getMembership()).stream()
                .limit(1)
                .anyMatch(first -> !first.isForced() && first.logEnd().index() > 0);
    }

    /** Returns an empty list if a primary of a later term is known, which shows that metadata was lost. */
    public List<Appointment> listAppointments(Group group) {
        GroupRoute route = group.getRoute();
        return route != null && route.term() > getLastAppointedTerm(group)
                ? List.of()
                : listStoredAppointments(group.id, group.getMembership());
    }

    /** Lists the appointments of a group that may have been removed, oldest first. */
    public List<Appointment> listStoredAppointments(int groupId, Membership membership) {
        // A failover between the writes of a page and of the shortened record leaves appointments in both.
        Map<Long, Appointment> appointmentsByTerm = new TreeMap<>();
        appendElement(archivePagesByGroupId.getOrDefault(groupId, List.of()), getRecord(groupId, membership)).stream()
                .filter(stored -> stored.groupIdentity() == membership.groupIdentity())
                .flatMap(stored -> stored.appointments().stream())
                .forEach(appointment -> appointmentsByTerm.put(appointment.term(), appointment));
        return List.copyOf(appointmentsByTerm.values());
    }

    /**
     * Returns the next term of {@code group}. If all of its members have restarted, the cluster may have been restored from a
     * backup, and the following terms used already. The term then advances to the clock, and the skipped ones are stored.
     * A forced recovery advances it too, because an absent member may have terms that no running one and no metadata knows.
     */
    public long reserveNextTerm(Group group) {
        long nextTerm = group.getAllocatedTerm() + 1;
        long clockTerm = context.getWallClockSeconds();
        if (clockTerm <= nextTerm) {
            return nextTerm;
        } else if (group.getRoute() == null
                || !group.listNodes(Node::isVerified).isEmpty()) {
            return group.isRecovering() ? clockTerm : nextTerm;
        } else if (!group.isRecovering() && group.listNodes(Node::isActive).isEmpty()) {
            // Silent members have not been seen to restart, and the metadata may be behind all of them.
            return nextTerm;
        }
        // Metadata that is behind a member cannot tell that no absent member has a skipped term.
        long appointedTerm = getLastAppointedTerm(group);
        if (appointedTerm > 0
                && group.listNodes(node -> mayHaveCurrentLog(group, node)
                                && node.getHeartbeat().lastTerm() > appointedTerm)
                        .isEmpty()) {
            recordSkippedTerms(group, new TermRange(nextTerm, clockTerm - 1, 0));
        }
        return clockTerm;
    }

    /** Returns whether the sender's log ends in a skipped term, and was therefore written after a restored backup. */
    public boolean isAbandoned(Heartbeat heartbeat) {
        Membership membership = heartbeat.membership();
        return membership != null
                && getRecord(heartbeat.groupId(), membership).skippedTerms().stream()
                        .anyMatch(range -> range.first() <= heartbeat.lastTerm()
                                && (heartbeat.lastTerm() <= range.last()
                                        || membership.version() < range.listVersion()));
    }

    /** Returns whether the sender has committed an entry that the group's current log lacks, although no forced recovery dropped it. */
    public boolean hasLostCommits(Group group, Heartbeat heartbeat) {
        LogPosition floor = group.getRecord().commitFloor();
        if (floor == null || heartbeat.lastTerm() >= floor.term()) {
            return false;
        }
        LogPosition keptEnd = floor;
        for (Appointment appointment : listAppointments(group).reversed()) {
            if (appointment.isForced() && appointment.term() > heartbeat.lastTerm()) {
                return false;
            }
            if (appointment.term() == keptEnd.term() && keptEnd.term() > heartbeat.lastTerm()) {
                keptEnd = appointment.logEnd();
            }
        }
        return !keptEnd.equals(UNKNOWN_LOG_END)
                && keptEnd.term() <= heartbeat.lastTerm()
                && keptEnd.index() < heartbeat.commitIndex();
    }

    /** A member that is not admitted yet counts too, unless both other members have joined without confirming its term. */
    private boolean mayHaveCurrentLog(Group group, Node node) {
        return node.isActive()
                || (group.getMembership()
                                .hasDisk(node.getId(), node.getHeartbeat().diskId())
                        && !isAbandoned(node.getHeartbeat())
                        && group.countActivePeers(node.getId()) < 2);
    }

    private void recordSkippedTerms(Group group, TermRange range) {
        AppointmentsRecord current = getRecord(group.id, group.getMembership());
        saveRecord(current.withSkippedTerms(appendElement(current.skippedTerms(), range)));
    }

    private long getLastAppointedTerm(Group group) {
        List<Appointment> appointments =
                getRecord(group.id, group.getMembership()).appointments();
        return appointments.isEmpty() ? 0 : appointments.getLast().term();
    }

    private AppointmentsRecord getRecord(int groupId, Membership membership) {
        AppointmentsRecord stored = recordsByGroupId.get(groupId);
        return stored != null && stored.groupIdentity() == membership.groupIdentity()
                ? stored
                : new AppointmentsRecord(groupId, membership.groupIdentity(), List.of(), List.of(), false);
    }

    private void saveRecord(AppointmentsRecord changed) {
        indexRecord(changed);
        context.writer.putEntry(changed);
    }

    private void indexRecord(AppointmentsRecord stored) {
        if (stored.isArchivePage()) {
            archivePagesByGroupId
                    .computeIfAbsent(stored.groupId(), _ -> new ArrayList<>())
                    .add(stored);
        } else {
            recordsByGroupId.put(stored.groupId(), stored);
        }
    }

    private static <T> List<T> appendElement(List<T> elements, T element) {
        return Stream.concat(elements.stream(), Stream.of(element)).toList();
    }
}
