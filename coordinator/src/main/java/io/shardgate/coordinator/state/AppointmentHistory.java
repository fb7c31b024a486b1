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
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The terms that each group has appointed, which tell the entries of an old log that a later term replaced. Release 0.2.0 also stored the
 * terms that a restore skipped, because its restores kept the cluster ID.
 */
public final class AppointmentHistory {
    /** A record is rewritten with each appointment, so it passes this many to an archive page when it has twice as many. */
    private static final int ARCHIVE_PAGE_SIZE = 128;
    /** No log has this term, so a chain of appointments ends here without a result. */
    private static final LogPosition UNKNOWN_LOG_END = new LogPosition(-1, 0);
    /** The end of the skipped range between a restore by release 0.2.0 and the group's next appointment. */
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

    /** Begins the chain again at the term of a healthy group, if the metadata has lost that appointment. */
    public void learnAppointment(Group group) {
        if (getLastAppointedTerm(group) < group.getAllocatedTerm() && group.isHealthy()) {
            recordAppointment(group, new Appointment(group.getAllocatedTerm(), UNKNOWN_LOG_END, false));
        }
    }

    /** Returns whether the stored appointments fail to lead back to the group's first term or its last forced recovery. */
    public boolean hasGap(Group group) {
        long term = group.getAllocatedTerm();
        for (Appointment appointment : listAppointments(group).reversed()) {
            if (appointment.term() == term) {
                term = appointment.isForced() ? 0 : appointment.logEnd().term();
            }
        }
        return term != 0;
    }

    /**
     * Archives those of the {@code logged} appointments that the metadata lacks. None precedes a forced recovery, because the log that it kept may
     * lack terms that committed.
     */
    public void addMissingAppointments(Group group, List<Appointment> logged) {
        List<Appointment> stored = listStoredAppointments(group.id, group.getMembership());
        long recoveryTerm = stored.stream()
                .filter(Appointment::isForced)
                .mapToLong(Appointment::term)
                .max()
                .orElse(0);
        // The first term of a page is its key, so it cannot begin another page.
        Set<Long> knownTerms = Stream.concat(
                        stored.stream().filter(AppointmentHistory::hasLogEnd),
                        archivePagesByGroupId.getOrDefault(group.id, List.of()).stream()
                                .map(page -> page.appointments().getFirst()))
                .map(Appointment::term)
                .collect(Collectors.toSet());
        logged.stream()
                .filter(appointment -> appointment.term() > recoveryTerm && !knownTerms.contains(appointment.term()))
                .gather(Gatherers.windowFixed(ARCHIVE_PAGE_SIZE))
                .forEach(page ->
                        saveRecord(getRecord(group.id, group.getMembership()).createArchivePage(page)));
    }

    /** Returns an empty list if a primary or a log entry of a later term is known, which shows that metadata was lost. */
    public List<Appointment> listAppointments(Group group) {
        GroupRoute route = group.getRoute();
        long lastTerm = getLastAppointedTerm(group);
        boolean hasLaterLog = !group.listNodes(node ->
                        node.getRefusalReason().isEmpty() && node.getHeartbeat().lastTerm() > lastTerm)
                .isEmpty();
        return hasLaterLog || (route != null && route.term() > lastTerm)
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
                .forEach(appointment -> appointmentsByTerm.merge(
                        appointment.term(), appointment, (first, second) -> hasLogEnd(second) ? second : first));
        return List.copyOf(appointmentsByTerm.values());
    }

    /**
     * Returns the next term of {@code group}. It advances to the clock if all members have restarted, or in a forced recovery, because
     * the following terms may then be on a disk that neither a running member nor the metadata knows.
     */
    public long reserveNextTerm(Group group) {
        long nextTerm = group.getAllocatedTerm() + 1;
        // Silent members have not been seen to restart.
        boolean hasRestarted = group.getRoute() != null
                && group.listNodes(Node::isVerified).isEmpty()
                && !group.listNodes(Node::isActive).isEmpty();
        return hasRestarted || group.isRecovering() ? Math.max(nextTerm, context.getWallClockSeconds()) : nextTerm;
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

    /** Returns whether the sender's log reaches the last commit that the metadata knows. */
    public boolean hasKnownCommits(Group group, Heartbeat heartbeat) {
        LogPosition floor = group.getRecord().commitFloor();
        return floor == null || new LogPosition(heartbeat.lastTerm(), heartbeat.lastIndex()).compareTo(floor) >= 0;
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

    private static boolean hasLogEnd(Appointment appointment) {
        return !appointment.logEnd().equals(UNKNOWN_LOG_END);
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
