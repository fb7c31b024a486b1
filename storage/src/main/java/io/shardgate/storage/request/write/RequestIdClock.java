package io.shardgate.storage.request.write;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.clock.GroupTime;
import io.shardgate.core.topology.ClockReading;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.runtime.NodeContext;

/**
 * Combines the clocks of the members, the routers and the elected coordinator into the times that request IDs need. Accepting an ID and keeping a
 * record are always safe, so every doubt about the time is resolved in that direction.
 */
final class RequestIdClock {
    private final NodeContext context;
    private final GroupClock groupClock;
    private final ExpiryClock expiryClock;

    /** The time of the router that sent the last write, or 0 before the first write. */
    private long lastRouterMillis;

    private long lastWriteUptimeMillis;

    RequestIdClock(NodeContext context, GroupClock groupClock, ExpiryClock expiryClock) {
        this.expiryClock = expiryClock;
        this.context = context;
        this.groupClock = groupClock;
    }

    /** Records the time of the router of {@code call}, and returns the bounds by which its request ID is judged. */
    TimeBounds computeBounds(StorageRequest call) {
        GroupTime group = groupClock.getTime();
        long routerMillis = call.request.routerTimeMillis();
        if (routerMillis == 0) {
            routerMillis = group.timeMillis();
        } else {
            lastRouterMillis = routerMillis;
            lastWriteUptimeMillis = groupClock.getUptimeMillis();
        }
        ClockReading coordinator =
                group.isAgreed() ? null : context.coordinatorClock().findReading(context.getNanoTime());
        long latestMillis = Math.max(group.latestMillis(), coordinator == null ? 0 : coordinator.timeMillis());
        return new TimeBounds(
                group.timeMillis(),
                Math.min(Math.max(group.earliestMillis(), group.confirmedMillis()), routerMillis),
                group.isAgreed() ? group.timeMillis() : Math.max(latestMillis, routerMillis),
                group.isAgreed(),
                expiryClock.getExpiryMillis(),
                expiryClock.computeDeadlineBase(),
                expiryClock.hasStartTime());
    }

    /**
     * Returns the time by which records are freed. A router holds it back even if two members stay ahead for long. The history of the clocks
     * has gaps, which may hide a correction between two errors, so it counts only beside a router's clock.
     */
    long getDiscardTimeMillis() {
        long confirmedMillis = groupClock.getTime().confirmedMillis();
        return lastRouterMillis == 0
                ? confirmedMillis
                : Math.min(
                        Math.max(confirmedMillis, groupClock.getHistoryTimeMillis()),
                        lastRouterMillis + groupClock.getUptimeMillis() - lastWriteUptimeMillis);
    }
}
