package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.runtime.NodeContext;

/**
 * Delays only the appends that no client waits for: the asynchronous follower's while the other follower acknowledges promptly, and
 * those that hold only a commit index. The commit rule does not depend on it. See journal/third-copy-batching.md.
 */
final class AppendBatcher {
    /** With {@link #ACK_TIMEOUT_NANOS}, this bounds the delay that a stall of the semi-synchronous follower adds to a commit. */
    static final long CHECK_INTERVAL_NANOS = 3 * MILLISECOND;

    private static final long ACK_TIMEOUT_NANOS = 2 * MILLISECOND;
    private static final long SUSPENSION_NANOS = 5 * MILLISECOND;

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CommitSet commitSet;
    private final FollowerRoles roles;
    private final long intervalNanos;
    private long suspensionEndNanos;

    AppendBatcher(NodeContext context, ReplicatedLog log, CommitSet commitSet, FollowerRoles roles) {
        this.context = context;
        this.log = log;
        this.commitSet = commitSet;
        this.roles = roles;
        this.intervalNanos = context.settings().thirdCopyIntervalNanos();
        this.suspensionEndNanos = context.getNanoTime();
    }

    boolean isEnabled() {
        return intervalNanos > 0;
    }

    /** Delays no append for {@link #SUSPENSION_NANOS}. */
    void suspendBatching() {
        suspensionEndNanos = context.getNanoTime() + SUSPENSION_NANOS;
    }

    /**
     * Sends the appends that are due. Returns whether one was delayed; the next call must then follow within
     * {@link #CHECK_INTERVAL_NANOS}.
     *
     * @param probeWaitNanos the age of the unconfirmed read index probe, or 0
     */
    boolean flushLinks(long probeWaitNanos) {
        FollowerLink syncLink = roles.getSyncLink();
        boolean isCommitIndexDelayed = flushOrDelay(syncLink, syncLink.hasUnsentEntryOrProbe());
        // The other follower cannot speed up a commit that still waits for the primary's own sync.
        long ackWaitNanos = syncLink.getDurableIndex() < log.getDurableIndex() ? syncLink.getLagNanos() : 0;
        if (Math.max(ackWaitNanos, probeWaitNanos) >= ACK_TIMEOUT_NANOS
                || !syncLink.hasTailSpace()
                || !syncLink.isVerified()
                || !commitSet.isCounted(syncLink)) {
            suspendBatching();
        }
        return flushOrDelay(roles.getAsyncLink(), false) || isCommitIndexDelayed;
    }

    /** Returns whether the append was delayed. */
    private boolean flushOrDelay(FollowerLink link, boolean isUrgent) {
        if (!isUrgent && context.getNanoTime() - suspensionEndNanos >= 0 && link.canDelayAppend(intervalNanos)) {
            return true;
        }
        link.flushEntries();
        return false;
    }
}
