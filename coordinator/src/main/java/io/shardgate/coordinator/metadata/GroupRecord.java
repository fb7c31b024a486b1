package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of a group.
 *
 * @param allocatedTerm the highest term that was allocated or that a member has reported
 * @param route the newest roles that a member has reported
 * @param isCreated encodes the {@link GroupPhase}, together with {@code isRecovering} and {@code isRebuilding}
 * @param lastRequestId written only by format 1, whose values are all kept. {@link RequestLog} has replaced it
 * @param appointedTerm the last term for which an appointment may have been sent, or 0 if that is unknown. It is never
 *     taken from a member, because the members that answer may all have missed a later appointment
 * @param commitFloor a recent entry that has committed. Only a forced recovery appoints a log that ends before it
 * @param appointeeIncarnation the process that was chosen for {@code appointedTerm}, or 0 if that is unknown
 * @param excludesBlankFollowers no member ran an earlier release when the group last had a primary
 * @param initialExclusion the exclusion with which {@code appointedTerm} begins, if one is known
 * @param downtime how long successive coordinators have seen the excluded member down, if one is
 * @param confirmation void in any other metadata epoch or uptime than its own
 */
@Tag(2)
public record GroupRecord(
        @Tag(1) int groupId,
        @Tag(2) Membership membership,
        @Tag(3) long allocatedTerm,
        @Tag(4) @Nullable GroupRoute route,
        @Tag(5) boolean isCreated,
        @Tag(6) boolean isDraining,
        @Tag(7) boolean isRecovering,
        @Tag(8) long lastRequestId,
        @Tag(9) long appointedTerm,
        @Tag(10) boolean isRebuilding,
        @Tag(20) @Nullable LogPosition commitFloor,
        @Tag(21) long appointeeIncarnation,
        @Tag(22) boolean excludesBlankFollowers,
        @Tag(23) @Nullable InitialExclusion initialExclusion,
        @Tag(26) @Nullable Downtime downtime,
        @Tag(72) @Nullable Confirmation confirmation,
        @Tag(66) List<CompleteLog> completeLogs,
        @Tag(600) List<BlankDisk> blankDisks)
        implements StoredMetadata.Entry {
    /** The appointee, whose log ended at {@code logEnd}, logs the exclusion of {@code position} as the second entry of its term. */
    public record InitialExclusion(
            @Tag(1) int position, @Tag(2) LogPosition logEnd) {}

    /**
     * The most advanced log of the first two listed disks that have reported in {@code metadataEpoch}.
     *
     * @param uptimeId the last {@link QuorumUptime} in which the members have shown that they know no later epoch
     */
    public record Confirmation(
            @Tag(1) long metadataEpoch,
            @Tag(2) LogPosition logEnd,
            @Tag(920) long uptimeId) {}

    /**
     * In {@code metadataEpoch}, and while the member list has the entry {@code member}, its disk holds every log entry that its position has acknowledged.
     *
     * @param continuityId that of the last process on the disk, or 0 if no restart can continue it
     */
    public record CompleteLog(
            @Tag(1) long metadataEpoch,
            @Tag(2) Member member,
            @Tag(3) long continuityId) {}

    /**
     * While the member list has the entry {@code member}, its position is being rebuilt. Without this record, a group only waits longer.
     *
     * @param diskId the ID that the disk has, or will store with its first join
     * @param emptyDirectoryId identifies the disk until that join; then 0
     */
    public record BlankDisk(
            @Tag(1) Member member,
            @Tag(2) long diskId,
            @Tag(740) long emptyDirectoryId) {}

    public record Downtime(@Tag(1) String nodeId, @Tag(2) long downMillis) {}

    public static GroupRecord createInitial(int groupId, Membership membership) {
        return new GroupRecord(
                groupId,
                membership,
                0,
                null,
                false,
                false,
                false,
                0,
                0,
                false,
                null,
                0,
                false,
                null,
                null,
                null,
                List.of(),
                List.of());
    }

    @Override
    public String getKey() {
        return "group-" + groupId;
    }

    public GroupRecord withMembership(Membership newMembership) {
        return new GroupRecord(
                groupId,
                newMembership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withAllocatedTerm(long newAllocatedTerm) {
        return new GroupRecord(
                groupId,
                membership,
                newAllocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withRoute(GroupRoute newRoute) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                newRoute,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupPhase getPhase() {
        if (isRebuilding) {
            return new GroupPhase.Rebuilding();
        } else if (isRecovering) {
            return new GroupPhase.Recovering(isCreated);
        }
        return isCreated ? new GroupPhase.Established() : new GroupPhase.Creating();
    }

    public GroupRecord withPhase(GroupPhase phase) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                phase.isCreated(),
                isDraining,
                phase instanceof GroupPhase.Recovering,
                lastRequestId,
                appointedTerm,
                phase instanceof GroupPhase.Rebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withDraining(boolean isNowDraining) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isNowDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withAppointedTerm(
            long newAppointedTerm, long newAppointeeIncarnation, @Nullable InitialExclusion newInitialExclusion) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                newAppointedTerm,
                isRebuilding,
                commitFloor,
                newAppointeeIncarnation,
                excludesBlankFollowers,
                newInitialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withCommitFloor(LogPosition newCommitFloor) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                newCommitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withBlankFollowerExclusion(boolean isSupported) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                isSupported,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withDowntime(@Nullable Downtime newDowntime) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                newDowntime,
                confirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withConfirmation(@Nullable Confirmation newConfirmation) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                newConfirmation,
                completeLogs,
                blankDisks);
    }

    public GroupRecord withCompleteLogs(List<CompleteLog> newCompleteLogs) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                newCompleteLogs,
                blankDisks);
    }

    public GroupRecord withBlankDisks(List<BlankDisk> newBlankDisks) {
        return new GroupRecord(
                groupId,
                membership,
                allocatedTerm,
                route,
                isCreated,
                isDraining,
                isRecovering,
                lastRequestId,
                appointedTerm,
                isRebuilding,
                commitFloor,
                appointeeIncarnation,
                excludesBlankFollowers,
                initialExclusion,
                downtime,
                confirmation,
                completeLogs,
                newBlankDisks);
    }
}
