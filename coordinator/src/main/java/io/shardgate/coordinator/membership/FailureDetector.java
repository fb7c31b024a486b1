package io.shardgate.coordinator.membership;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.AppointmentRule;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the primary of a group's allocated term has failed. The evidence comes from the members, never from the
 * coordinator's own timeouts alone, so a paused or partitioned coordinator causes no failover.
 */
final class FailureDetector {
    /** A kind of failure, and how long its evidence must last. */
    enum Failure {
        RESTARTED("restarted", 0),
        DISCONNECTED("closed its connections", 0),
        /** The delay lets a follower that was itself paused read its socket and correct its report. */
        SILENT("is silent towards its followers", 150),
        STALLED("makes no commit progress", 150),
        UNANNOUNCED("has not reached its followers", 1_000),
        NOT_PRIMARY("does not act as the primary", 1_000);

        final String description;
        final long confirmationMillis;

        Failure(String description, long confirmationMillis) {
            this.description = description;
            this.confirmationMillis = confirmationMillis;
        }
    }

    /** Applies if a reported stall explains the evidence. A failover would add load to a fleet that is short of CPU. */
    private static final long SLOW_PRIMARY_CONFIRMATION_MILLIS = 4_000;

    private final CoordinatorContext context;
    private final Group group;
    private @Nullable Failure suspectedFailure;
    private long suspectedAtMillis;
    private long evaluatedAtMillis;
    /** The last term whose primary was seen asking to join. */
    private long restartTerm;

    FailureDetector(CoordinatorContext context, Group group) {
        this.context = context;
        this.group = group;
    }

    /** Returns the confirmed failure of the primary, if any. */
    @Nullable
    Failure detectFailure() {
        long nowMillis = context.getMillis();
        Failure failure = findEvidence();
        if (failure != suspectedFailure || nowMillis - evaluatedAtMillis >= Node.SILENCE_TIMEOUT_MILLIS) {
            suspectedFailure = failure;
            suspectedAtMillis = nowMillis;
        }
        evaluatedAtMillis = nowMillis;
        return failure != null && nowMillis - suspectedAtMillis >= getConfirmationMillis(failure) ? failure : null;
    }

    private long getConfirmationMillis(Failure failure) {
        boolean isSlow =
                !group.listNodes(node -> isExplainedByStall(failure, node)).isEmpty();
        return isSlow && failure.confirmationMillis > 0 ? SLOW_PRIMARY_CONFIRMATION_MILLIS : failure.confirmationMillis;
    }

    /** A commit takes several iterations of two event loops, so a stall of any member since the last commit explains it. */
    private boolean isExplainedByStall(Failure failure, Node node) {
        if (failure == Failure.STALLED) {
            return node.hasStalledWithin(context.settings.commitStallMillis() + SLOW_PRIMARY_CONFIRMATION_MILLIS);
        }
        return node.getId().equals(group.getPrimaryId()) && node.hasStalledWithin(Node.SILENCE_TIMEOUT_MILLIS);
    }

    boolean isPrimaryHeardOnlyByFollowers() {
        List<Node> followers =
                group.listNodes(node -> node.isVerified() && !node.getId().equals(group.getPrimaryId()));
        return followers.size() == 2
                && group.listNodes(Node::isRunning).size() == 2
                && findFollowerEvidence(followers, true) == null;
    }

    void resetDetection() {
        suspectedFailure = null;
    }

    private @Nullable Failure findEvidence() {
        String primaryId = group.getPrimaryId();
        List<Node> followers =
                group.listNodes(node -> node.isActive() && !node.getId().equals(primaryId));
        List<Node> primaries = group.listNodes(node -> node.isRunning()
                && node.getRefusalReason().isEmpty()
                && node.getId().equals(primaryId));
        if (primaries.isEmpty()) {
            return findFollowerEvidence(followers, true);
        }
        Node primary = primaries.getFirst();
        if (!primary.getHeartbeat().hasJoined()) {
            restartTerm = group.getAllocatedTerm();
        }
        if (!primary.isPrimaryOf(group.getAllocatedTerm())) {
            boolean hasRestarted = restartTerm == group.getAllocatedTerm()
                    || findFollowerEvidence(followers, true) == Failure.DISCONNECTED;
            return hasRestarted ? Failure.RESTARTED : Failure.NOT_PRIMARY;
        } else if (followers.size() < 2) {
            // Every pair that could commit includes the running primary.
            return null;
        }
        Failure failure = findFollowerEvidence(followers, false);
        boolean isStalled = primary.getHeartbeat().commitStallMillis() >= context.settings.commitStallMillis();
        if (!followers.stream().allMatch(Node::isVerified)) {
            // A stall may be the wait for a verification. The primary's silence or its own slow sync prevents that,
            // but a successor can verify the follower.
            if (failure == null && isStalled && isOnlyPrimarySyncing(followers, primary)) {
                failure = Failure.STALLED;
            }
            return failure != null && AppointmentRule.canAppointOtherThan(group, primaryId) ? failure : null;
        }
        // A commit needs two of the three disks, so a stall that any two cause would continue under any primary.
        int syncingCount =
                group.listNodes(member -> isSyncingNextCommit(member, primary)).size();
        return failure == null && isStalled && syncingCount < 2 ? Failure.STALLED : failure;
    }

    /** A restarted follower may lack the entry, because it gets no session until the primary has stored the member list. */
    private static boolean isOnlyPrimarySyncing(List<Node> followers, Node primary) {
        long neededIndex = getNextCommitIndex(primary);
        return isSyncingNextCommit(primary, primary)
                && followers.stream().noneMatch(node -> isSyncingNextCommit(node, primary))
                && followers.stream().anyMatch(node -> node.getHeartbeat().durableIndex() >= neededIndex);
    }

    private static boolean isSyncingNextCommit(Node member, Node primary) {
        // A follower whose send window is full gets the needed entry only after it has synced earlier ones.
        Heartbeat status = member.getHeartbeat();
        return status.durableIndex() < Math.min(status.lastIndex(), getNextCommitIndex(primary));
    }

    private static long getNextCommitIndex(Node primary) {
        // The first commit of a term needs the entry that begins it, which ends the log.
        Heartbeat status = primary.getHeartbeat();
        return status.isServing() ? status.commitIndex() + 1 : status.lastIndex();
    }

    /** Returns the weakest evidence among {@code followers}, or null if one of them receives from the primary. */
    private @Nullable Failure findFollowerEvidence(List<Node> followers, boolean isPrimaryAbsent) {
        Failure weakest = null;
        boolean hasUninformedFollower = false;
        for (Node follower : followers) {
            Heartbeat heartbeat = follower.getHeartbeat();
            if (heartbeat.term() != group.getAllocatedTerm() || heartbeat.route() == null) {
                hasUninformedFollower = true;
            } else if (isPrimaryAbsent && heartbeat.isPrimaryDisconnected()) {
                weakest = weakest == null ? Failure.DISCONNECTED : weakest;
            } else if (heartbeat.primarySilenceMillis() >= context.settings.primarySilenceMillis()) {
                weakest = Failure.SILENT;
            } else {
                return null;
            }
        }
        return weakest == null && hasUninformedFollower ? Failure.UNANNOUNCED : weakest;
    }
}
