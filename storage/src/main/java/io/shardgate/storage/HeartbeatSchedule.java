package io.shardgate.storage;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.storage.replication.Follower;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.TickTimer;
import org.jspecify.annotations.Nullable;

/**
 * A node that may have evidence of a failure reports at every tick. Any other reports at the interval that the coordinator has asked for, but at
 * least as often as an idle node. See journal/coordinator-load.md.
 */
final class HeartbeatSchedule {
    /** Below the coordinator's limits for a primary's silence and for a commit stall. */
    private static final long SUSPICION_NANOS = 400 * MILLISECOND;

    /** Keeps the jitter of the ticks from adding one to the interval. */
    private static final long TOLERANCE_NANOS = 20 * MILLISECOND;

    private final NodeContext context;
    private long intervalNanos;
    private long lastReportNanos;

    HeartbeatSchedule(NodeContext context) {
        this.context = context;
        this.lastReportNanos = context.getNanoTime();
    }

    void setIntervalMillis(long intervalMillis) {
        intervalNanos = Math.min(intervalMillis * MILLISECOND, TickTimer.IDLE_INTERVAL_NANOS);
    }

    /** Returns whether this tick has a report, and if so starts the next interval. {@code readyRole} is null unless the node is ready. */
    boolean pollReport(@Nullable Role readyRole) {
        long nowNanos = context.getNanoTime();
        boolean isDue = nowNanos - lastReportNanos >= intervalNanos - TOLERANCE_NANOS || !isProgressing(readyRole);
        if (isDue) {
            lastReportNanos = nowNanos;
        }
        return isDue;
    }

    private static boolean isProgressing(@Nullable Role role) {
        if (role instanceof Primary primary) {
            return primary.getCommitStallNanos() < SUSPICION_NANOS && !primary.needsNewTerm();
        }
        return role instanceof Follower follower
                && !follower.isPrimaryDisconnected()
                && follower.getPrimarySilenceNanos() < SUSPICION_NANOS;
    }
}
