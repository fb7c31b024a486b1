package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupRecord.BlankDisk;
import io.shardgate.coordinator.metadata.GroupRecord.Confirmation;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No process joins a group or is appointed until the members have confirmed the stored term and member list in the current metadata epoch, at
 * whose start the metadata may be old. A joined process therefore knows every term in which its position had taken part before it, even if its
 * disk is old. It does not know a successor that the lost metadata has listed, so two followers confirm nothing. See journal/group-confirmation.md.
 */
public final class GroupConfirmation {
    private final Group group;
    private final long metadataEpoch;

    /** The first log end that the primary of its term has reported in this epoch without excluding the other running member. */
    private LogPosition primaryLogEnd = new LogPosition(0, 0);

    GroupConfirmation(Group group, long metadataEpoch) {
        this.group = group;
        this.metadataEpoch = metadataEpoch;
    }

    /** Returns whether joins and appointments must wait. A group without a term has nothing to confirm. */
    public boolean isPending() {
        return findConfirmedLogEnd() == null && group.getAllocatedTerm() > 0;
    }

    /** Call it after a member's heartbeat has repaired the term and the member list. */
    public void evaluateReports() {
        if (findConfirmedLogEnd() != null) {
            return;
        }
        List<Heartbeat> reports = listReportsOfListedDisks();
        if (group.isRecovering()) {
            storeConfirmation(new LogPosition(group.getAllocatedTerm(), 0));
        } else if (reports.size() == 3 || (reports.size() == 2 && hasRebuildingDisk())) {
            // Both disks of the last term have reported, so one old disk cannot conceal it.
            confirmReports(reports);
        } else if (reports.size() == 2 && reports.stream().allMatch(this::isJoined)) {
            evaluatePair(reports.get(0), reports.get(1));
            evaluatePair(reports.get(1), reports.get(0));
        }
    }

    /** Notes the disk on which the sender of {@code heartbeat} is being rebuilt. Call it once the member list reflects that heartbeat. */
    public void recordBlankDisk(Heartbeat heartbeat) {
        Member listed = group.getMembership().getMember(heartbeat.nodeId());
        boolean isIdStored = heartbeat.hasJoined()
                || group.getRecord().blankDisks().stream().anyMatch(disk -> disk.diskId() == heartbeat.diskId());
        long diskId = isIdStored ? heartbeat.diskId() : 0;
        if (listed.incarnation() == heartbeat.incarnation()
                && listed.diskId() != heartbeat.diskId()
                && listBlankDisks()
                        .noneMatch(disk -> disk.member().equals(listed) && (diskId == 0 || disk.diskId() == diskId))) {
            List<BlankDisk> disks = Stream.concat(
                            listBlankDisks().filter(disk -> !disk.member().equals(listed)),
                            Stream.of(new BlankDisk(listed, diskId)))
                    .toList();
            group.updateRecord(stored -> stored.withBlankDisks(disks));
        }
    }

    /**
     * Returns whether the third position reports from the disk on which the metadata has seen its rebuild, and has taken part in no later term.
     * Any other unlisted disk may have replaced the only one that shows such a term. A power loss can leave the last batch only on this disk.
     */
    private boolean hasRebuildingDisk() {
        return listReports()
                .anyMatch(third -> !hasListedDisk(third)
                        && isRebuildingDisk(third)
                        && third.isBlank()
                        && third.term() <= group.getAllocatedTerm());
    }

    /** An empty disk has no ID until its first join, so any disk passes for a position that waits for that join. */
    private boolean isRebuildingDisk(Heartbeat heartbeat) {
        Member listed = group.getMembership().getMember(heartbeat.nodeId());
        return listed.incarnation() == 0
                || listBlankDisks()
                        .anyMatch(disk -> disk.member().equals(listed)
                                && (disk.diskId() == 0 || disk.diskId() == heartbeat.diskId()));
    }

    private Stream<BlankDisk> listBlankDisks() {
        return group.getRecord().blankDisks().stream()
                .filter(disk -> group.getMembership().members().contains(disk.member()));
    }

    /**
     * A later term without either process needs a third log that excludes {@code follower}. No log does once the primary has committed a log
     * end without that exclusion, and a successor of {@code follower} commits in this term only if the primary has stored it.
     */
    private void evaluatePair(Heartbeat primary, Heartbeat follower) {
        if (!primary.isServing()
                || follower.term() > primary.term()
                || primary.excludedPosition() == group.getMembership().findPosition(follower.nodeId())) {
            return;
        }
        if (primaryLogEnd.term() != primary.term()) {
            primaryLogEnd = new LogPosition(primary.term(), primary.lastIndex());
        }
        if (primary.commitIndex() >= primaryLogEnd.index()) {
            confirmReports(List.of(primary, follower));
        }
    }

    /** Confirms the group on an operator's assertion that no disk was restored, if the running members can then resume. */
    public void acceptAssertion() {
        if (isPending() && AppointmentRule.canResume(group)) {
            confirmReports(listReportsOfListedDisks());
        }
    }

    /** A new disk without the confirmed log may have been verified by a deposed primary. */
    public boolean hasConfirmedLog(Heartbeat heartbeat) {
        LogPosition confirmedLogEnd = findConfirmedLogEnd();
        return confirmedLogEnd != null && getDurableLogEnd(heartbeat).compareTo(confirmedLogEnd) >= 0;
    }

    List<Heartbeat> listReportsOfListedDisks() {
        return listReports().filter(this::hasListedDisk).toList();
    }

    private Stream<Heartbeat> listReports() {
        return group
                .listNodes(node -> node.isRunning() && node.getRefusalReason().isEmpty())
                .stream()
                .map(Node::getHeartbeat);
    }

    private void confirmReports(List<Heartbeat> reports) {
        reports.forEach(report -> clearAppointmentBefore(report.lastTerm()));
        reports.stream()
                .map(GroupConfirmation::getDurableLogEnd)
                .max(Comparator.naturalOrder())
                .ifPresent(this::storeConfirmation);
    }

    /** The stored appointment and its exclusion prove nothing if {@code term} may have had a later one. */
    private void clearAppointmentBefore(long term) {
        if (term > group.getAppointedTerm()) {
            group.updateRecord(stored -> stored.withAppointedTerm(0, 0, null));
        }
    }

    private void storeConfirmation(LogPosition logEnd) {
        group.updateRecord(stored -> stored.withConfirmation(new Confirmation(metadataEpoch, logEnd)));
    }

    private @Nullable LogPosition findConfirmedLogEnd() {
        Confirmation confirmation = group.getRecord().confirmation();
        return confirmation != null && confirmation.metadataEpoch() == metadataEpoch ? confirmation.logEnd() : null;
    }

    private boolean isJoined(Heartbeat heartbeat) {
        return heartbeat.hasJoined()
                && group.getMembership().hasIncarnation(heartbeat.nodeId(), heartbeat.incarnation());
    }

    /** A position that was migrated from format 1 lists no disk. */
    private boolean hasListedDisk(Heartbeat heartbeat) {
        long listedDiskId = group.getMembership().getMember(heartbeat.nodeId()).diskId();
        return listedDiskId == 0 ? !heartbeat.isBlank() || !group.isCreated() : listedDiskId == heartbeat.diskId();
    }

    private static LogPosition getDurableLogEnd(Heartbeat heartbeat) {
        return new LogPosition(heartbeat.lastTerm(), heartbeat.durableIndex());
    }
}
