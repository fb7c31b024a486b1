package io.shardgate.storage.request;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.clock.GroupTime;
import io.shardgate.core.topology.ClockReading;
import io.shardgate.storage.runtime.NodeContext;

/**
 * Combines the clocks of the members, the routers and the elected coordinator into the times that request IDs need. Accepting an ID and keeping a
 * record are always safe, so every doubt about the time is resolved in that direction.
 */
final class RequestIdClock {
    private final NodeContext context;
    private final GroupClock groupClock;
    private final long earlierUptimeMillis;

    /** The time of the router that sent the last write, or 0 before the first write. */
    private long lastRouterMillis;

    private long lastWriteUptimeMillis;

    RequestIdClock(NodeContext context, GroupClock groupClock, long earlierUptimeMillis) {
        this.context = context;
        this.groupClock = groupClock;
        this.earlierUptimeMillis = earlierUptimeMillis;
    }

    /** Records the time of the router of {@code call}, and returns the bounds by which its request ID is judged. */
    TimeBounds computeBounds(StorageRequest call) {
        GroupTime group = groupClock.getTime();
        long uptimeMillis = groupClock.getUptimeMillis();
        long routerMillis = call.request.routerTimeMillis();
        if (routerMillis == 0) {
            routerMillis = group.timeMillis();
        } else {
            lastRouterMillis = routerMillis;
            lastWriteUptimeMillis = uptimeMillis;
        }
        ClockReading router =
                new ClockReading(routerMillis, call.request.routerStepMillis(), call.request.isRouterClockConfirmed());
        ClockReading coordinator =
                group.isAgreed() ? null : context.coordinatorClock().findReading(context.getNanoTime());
        boolean hasConfirmedClock = router.isConfirmed()
                || group.confirmedAgreeingCount() > 0
                || (coordinator != null && coordinator.isConfirmed() && group.agreesWith(coordinator));
        long latestMillis = Math.max(group.latestMillis(), coordinator == null ? 0 : coordinator.timeMillis());
        // One confirmed clock excludes a short error, and the agreement of all excludes a lasting error of a few.
        boolean isCertain = group.isAgreed()
                || (group.agreeingCount() >= Math.max(2, group.clockCount())
                        && group.agreesWith(router)
                        && hasConfirmedClock);
        // A time that suffices to free an ID's record also suffices to refuse the ID.
        long passedMillis =
                Math.max(isCertain ? group.earliestAgreeingMillis() : group.earliestMillis(), group.confirmedMillis());
        return new TimeBounds(
                group.timeMillis(),
                Math.min(passedMillis, routerMillis),
                isCertain ? group.timeMillis() : Math.max(latestMillis, routerMillis),
                isCertain,
                // A lone clock may be wrong, so it expires only the IDs that the shard already knew to be too old.
                group.clockCount() == 1 ? 0 : earlierUptimeMillis + uptimeMillis);
    }

    /** Returns the time by which records are freed. A router holds it back even if two members stay ahead for long. */
    long getDiscardTimeMillis() {
        long confirmedMillis = groupClock.getTime().confirmedMillis();
        return lastRouterMillis == 0
                ? confirmedMillis
                : Math.min(confirmedMillis, lastRouterMillis + groupClock.getUptimeMillis() - lastWriteUptimeMillis);
    }
}
