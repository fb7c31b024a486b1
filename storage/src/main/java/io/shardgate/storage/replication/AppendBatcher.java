package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.runtime.NodeContext;

/**
 * Delays only the appends that no client waits for: the asynchronous follower's while the other follower acknowledges promptly, and
 * those that hold only a commit index. The commit rule does not depend on it. See journal/third-copy-batching.md.
 */
final class AppendBatcher {
    /** With the timeout of an acknowledgement, this bounds what a stall of the semi-synchronous follower adds to a commit. */
    static final long CHECK_INTERVAL_NANOS = 3 * MILLISECOND;

    /** An acknowledgement is late once it takes this much longer than those of the other follower usually do. */
    private static final long ACK_TOLERANCE_NANOS = MILLISECOND;

    private static final long SUSPENSION_NANOS = 5 * MILLISECOND;

    /** A larger append saves almost nothing more, and prolongs the commit that a stall of the other follower delays. */
    private static final int MAX_DELAYED_ENTRY_COUNT = 64;

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CommitSet commitSet;
    private final FollowerRoles roles;
    private final PrimaryMetrics metrics;
    private final long intervalNanos;
    private long suspensionEndNanos;

    AppendBatcher(
            NodeContext context, ReplicatedLog log, CommitSet commitSet, FollowerRoles roles, PrimaryMetrics metrics) {
        this.context = context;
        this.log = log;
        this.commitSet = commitSet;
        this.roles = roles;
        this.metrics = metrics;
        this.intervalNanos = context.settings().thirdCopyIntervalNanos();
        this.suspensionEndNanos = context.getNanoTime();
    }

    boolean isEnabled() {
        return intervalNanos > 0;
    }

    /** Delays no append for {@link #SUSPENSION_NANOS}. */
    void suspendBatching() {
        suspendBatching(SUSPENSION_NANOS);
    }

    void suspendBatching(long durationNanos) {
        long endNanos = context.getNanoTime() + durationNanos;
        if (endNanos - suspensionEndNanos > 0) {
            suspensionEndNanos = endNanos;
        }
    }

    /**
     * Sends the appends that are due. Returns whether one was delayed; the next call must then follow within
     * {@link #CHECK_INTERVAL_NANOS}.
     *
     * @param probeWaitNanos the age of the unconfirmed read index probe, or 0
     */
    boolean flushLinks(long probeWaitNanos) {
        FollowerLink syncLink = roles.getSyncLink();
        FollowerLink asyncLink = roles.getAsyncLink();
        // Beside a lagging third member, a successor may be unable to commit, and then serves only what it knows as
        // committed.
        boolean isCommitIndexUrgent =
                syncLink.hasUnsentEntryOrProbe() || syncLink.hasReadersOfNewCommits() || roles.isAsyncFollowerLagging();
        boolean isCommitIndexDelayed = flushOrDelay(syncLink, isCommitIndexUrgent ? 0 : CHECK_INTERVAL_NANOS);
        // The other follower cannot speed up a commit that still waits for the primary's own sync.
        long ackWaitNanos = syncLink.getDurableIndex() < log.getDurableIndex() ? syncLink.getLagNanos() : 0;
        boolean isAckLate =
                Math.max(ackWaitNanos, probeWaitNanos) >= asyncLink.getTypicalAckNanos() + ACK_TOLERANCE_NANOS;
        if (isAckLate && !isSuspended()) {
            metrics.lateAckCounter().accept(1);
        }
        if (isAckLate || !syncLink.hasTailSpace() || !syncLink.isVerified() || !commitSet.isCounted(syncLink)) {
            suspendBatching();
        }
        boolean isAppendFull = log.getSubmittedIndex() - asyncLink.getUnsentIndex() >= MAX_DELAYED_ENTRY_COUNT;
        return flushOrDelay(asyncLink, isAppendFull ? 0 : intervalNanos) || isCommitIndexDelayed;
    }

    private boolean isSuspended() {
        return context.getNanoTime() - suspensionEndNanos < 0;
    }

    /** Returns whether the append was delayed. It is due {@code maxDelayNanos} after the previous one. */
    private boolean flushOrDelay(FollowerLink link, long maxDelayNanos) {
        if (!isSuspended() && link.canDelayAppend(maxDelayNanos)) {
            return true;
        }
        link.flushEntries();
        return false;
    }
}
