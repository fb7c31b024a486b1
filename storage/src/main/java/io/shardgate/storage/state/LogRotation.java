package io.shardgate.storage.state;

import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.storage.runtime.NodeContext;

/**
 * Bounds the age of a member's log files, which may have the values of erased keys. Unless a follower, a move, a repair or the backup needs it, an
 * entry's bytes are deleted within six periods. That does not depend on an erasure, of which a shard's former group never learns.
 */
public final class LogRotation {
    private static final int PERIODS_PER_RETENTION = 6;
    private static final long MIN_PERIOD_MILLIS = 10_000;
    private static final long MAX_PERIOD_MILLIS = 600_000;

    private final NodeContext context;
    private final MemberData data;
    private final long periodNanos;
    private long lastRotationNanos;
    private long lastCommitIndex;

    public LogRotation(NodeContext context, MemberData data) {
        this.context = context;
        this.data = data;
        periodNanos = NodeContext.MILLISECOND
                * Math.clamp(
                        context.settings().requestIdRetentionMillis() / PERIODS_PER_RETENTION,
                        MIN_PERIOD_MILLIS,
                        MAX_PERIOD_MILLIS);
        lastRotationNanos = context.getNanoTime();
    }

    /** Returns true once in each period. A primary must then append an entry, because the file of a log's last entry stays. */
    public boolean rotateIfDue() {
        if (context.getNanoTime() - lastRotationNanos < periodNanos
                || context.space().getGroupLevel() != SpaceLevel.NORMAL
                || context.space().getLevel() != SpaceLevel.NORMAL) {
            return false;
        }
        lastRotationNanos = context.getNanoTime();
        data.compactor().expireEntriesBefore(lastCommitIndex);
        lastCommitIndex = data.state().getCommitIndex();
        data.log().rotateFiles();
        return true;
    }
}
