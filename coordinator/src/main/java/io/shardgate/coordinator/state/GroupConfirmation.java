package io.shardgate.coordinator.state;

import io.shardgate.coordinator.metadata.GroupRecord.BlankDisk;
import io.shardgate.coordinator.metadata.GroupRecord.Confirmation;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * No process joins a group or is appointed until the members have confirmed the stored term and member list in the current metadata epoch, at
 * whose start the metadata may be old. A joined process therefore knows every term in which its position had taken part before it, even if its
 * disk is old. It does not know a successor that the lost metadata has listed, so two followers confirm nothing.
 *
 * <p>The confirming members first store a new range of list versions. That shows this epoch to coordinators which continue an earlier one, as
 * on their former hosts. An operator can confirm a group without any one member, so two must report after a restart of most coordinators.
 * See journal/group-confirmation.md.
 */
public final class GroupConfirmation {
    private final Group group;
    private final long metadataEpoch;
    private final long uptimeId;

    /** The first log end that the primary of its term has reported in this epoch without excluding the other running member. */
    private LogPosition primaryLogEnd = new LogPosition(0, 0);

    /** The list version that the confirming members must have stored, or 0 until enough have reported. It exceeds those of their reports. */
    private long fenceVersion;

    GroupConfirmation(Group group, long metadataEpoch, long uptimeId) {
        this.group = group;
        this.metadataEpoch = metadataEpoch;
        this.uptimeId = uptimeId;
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
        Confirmation former = findConfirmationOfEpoch();
        if (former != null && countContinuousMembers() >= 2) {
            // One of them would have reported the range of a later epoch, which voids the confirmation.
            storeConfirmation(former.logEnd());
            return;
        }
        if (group.isRecovering()) {
            beginVersionRange();
            storeConfirmation(new LogPosition(group.getAllocatedTerm(), 0));
            return;
        }
        List<Heartbeat> reports = listReportsOfListedDisks().stream()
                .filter(report -> report.minListVersion() >= fenceVersion)
                .toList();
        if (!isSufficient(reports)) {
            return;
        }
        if (fenceVersion == 0 && isPending()) {
            beginVersionRange();
        } else {
            confirmReports(reports);
        }
    }

    /** Returns the members whose reports count once they have stored {@link #getFenceVersion}. */
    public List<Node> listUnfencedNodes() {
        return isPending()
                ? group.listNodes(node ->
                        reportsFromListedDisk(node) && node.getHeartbeat().minListVersion() < fenceVersion)
                : List.of();
    }

    public long getFenceVersion() {
        return fenceVersion;
    }

    /** Call it before the list takes {@code version}. One from a later range shows that the metadata has missed an epoch. */
    void checkListVersion(long version) {
        if (group.getMembership().precedesRangeOf(version)) {
            fenceVersion = 0;
            primaryLogEnd = new LogPosition(0, 0);
            group.updateRecord(stored -> stored.withConfirmation(null).withCompleteLogs(List.of()));
        }
    }

    /** Notes the disk on which the sender of {@code heartbeat} is being rebuilt. Call it once the member list has taken that process. */
    public void recordBlankDisk(Heartbeat heartbeat) {
        Member listed = group.getMembership().getMember(heartbeat.nodeId());
        BlankDisk blankDisk = new BlankDisk(listed, heartbeat.diskId(), heartbeat.emptyDirectoryId());
        if (listed.diskId() != heartbeat.diskId() && listBlankDisks().noneMatch(blankDisk::equals)) {
            List<BlankDisk> disks = Stream.concat(
                            listBlankDisks().filter(disk -> !disk.member().equals(listed)), Stream.of(blankDisk))
                    .toList();
            group.updateRecord(stored -> stored.withBlankDisks(disks));
        }
    }

    private void beginVersionRange() {
        Membership own = group.getMembership();
        fenceVersion = Membership.computeNextRangeStart(own.version());
        group.updateRecord(
                stored -> stored.withMembership(new Membership(fenceVersion, own.members(), own.groupIdentity())));
    }

    private boolean isSufficient(List<Heartbeat> reports) {
        if (reports.size() == 3 || (reports.size() == 2 && hasRebuildingDisk())) {
            // Both disks of the last term have reported, so one old disk cannot conceal it.
            return true;
        }
        return reports.size() == 2
                && reports.stream().allMatch(this::isJoined)
                && (evaluatePair(reports.get(0), reports.get(1)) || evaluatePair(reports.get(1), reports.get(0)));
    }

    /**
     * Returns whether the third position reports from the disk on which the metadata has seen its rebuild, and has taken part in no later term.
     * Any other unlisted disk may have replaced the only one that shows such a term. A power loss can leave the last batch only on this disk.
     * A refused process counts too, because one at a new address is refused until the other two have joined.
     */
    private boolean hasRebuildingDisk() {
        return group.listNodes(Node::isRunning).stream()
                .map(Node::getHeartbeat)
                .anyMatch(third -> !hasListedDisk(third)
                        && isRebuildingDisk(third)
                        && third.isBlank()
                        && third.term() <= group.getAllocatedTerm());
    }

    private boolean isRebuildingDisk(Heartbeat heartbeat) {
        return listBlankDisks()
                .filter(disk -> disk.member().nodeId().equals(heartbeat.nodeId()))
                .anyMatch(disk -> disk.diskId() == heartbeat.diskId()
                        || (disk.emptyDirectoryId() != 0 && disk.emptyDirectoryId() == heartbeat.emptyDirectoryId()));
    }

    private Stream<BlankDisk> listBlankDisks() {
        return group.getRecord().blankDisks().stream()
                .filter(disk -> group.getMembership().members().contains(disk.member()));
    }

    /**
     * A later term without either process needs a third log that excludes {@code follower}. No log does once the primary has committed a log
     * end without that exclusion, and a successor of {@code follower} commits in this term only if the primary has stored it.
     */
    private boolean evaluatePair(Heartbeat primary, Heartbeat follower) {
        if (!primary.isServing()
                || follower.term() > primary.term()
                || primary.excludedPosition() == group.getMembership().findPosition(follower.nodeId())) {
            return false;
        }
        if (primaryLogEnd.term() != primary.term()) {
            primaryLogEnd = new LogPosition(primary.term(), primary.lastIndex());
        }
        return primary.commitIndex() >= primaryLogEnd.index();
    }

    /** Confirms the group on an operator's assertion that no disk was restored, if the running members can then resume. */
    public void acceptAssertion() {
        if (isPending() && AppointmentRule.canResume(group)) {
            beginVersionRange();
            confirmReports(listReportsOfListedDisks());
        }
    }

    /** A new disk without the confirmed log may have been verified by a deposed primary. */
    public boolean hasConfirmedLog(Heartbeat heartbeat) {
        LogPosition confirmedLogEnd = findConfirmedLogEnd();
        return confirmedLogEnd != null && getDurableLogEnd(heartbeat).compareTo(confirmedLogEnd) >= 0;
    }

    List<Heartbeat> listReportsOfListedDisks() {
        return group.listNodes(this::reportsFromListedDisk).stream()
                .map(Node::getHeartbeat)
                .toList();
    }

    private boolean reportsFromListedDisk(Node node) {
        return node.isRunning() && node.getRefusalReason().isEmpty() && hasListedDisk(node.getHeartbeat());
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
        group.updateRecord(stored -> stored.withConfirmation(new Confirmation(metadataEpoch, logEnd, uptimeId)));
    }

    private @Nullable LogPosition findConfirmedLogEnd() {
        Confirmation confirmation = findConfirmationOfEpoch();
        return confirmation != null && confirmation.uptimeId() == uptimeId ? confirmation.logEnd() : null;
    }

    private @Nullable Confirmation findConfirmationOfEpoch() {
        Confirmation confirmation = group.getRecord().confirmation();
        return confirmation != null && confirmation.metadataEpoch() == metadataEpoch ? confirmation : null;
    }

    /** Counts the members that have forgotten nothing since they joined, because they have kept running or continue their record. */
    private long countContinuousMembers() {
        return listReportsOfListedDisks().stream()
                .filter(report -> isJoined(report)
                        || (report.continuityId() != 0 && group.completeLogs.continuesCompleteLog(report)))
                .count();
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
