package io.shardgate.storage.request;

import io.shardgate.commands.idempotency.TimeBounds;
import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.clock.GroupTime;

/**
 * Combines the clocks of the members and the routers into the times that request IDs need. Accepting an ID and keeping a
 * record are always safe, so every doubt about the time is resolved in that direction.
 */
final class RequestIdClock {
    private final GroupClock groupClock;

    /** The time of the router that sent the last write, or 0 before the first write. */
    private long lastRouterMillis;

    private long lastWriteUptimeMillis;

    RequestIdClock(GroupClock groupClock) {
        this.groupClock = groupClock;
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
        return new TimeBounds(
                group.timeMillis(),
                // A time that suffices to free an ID's record also suffices to refuse the ID.
                Math.min(Math.max(group.earliestMillis(), group.confirmedMillis()), routerMillis),
                group.isAgreed() ? group.timeMillis() : Math.max(group.latestMillis(), routerMillis),
                group.isAgreed(),
                // A lone clock may be wrong, so it expires only the IDs that the shard already knew to be too old.
                group.clockCount() == 1 ? 0 : uptimeMillis);
    }

    /** Returns the time by which records are freed. A router holds it back even if two members stay ahead for long. */
    long getDiscardTimeMillis() {
        long confirmedMillis = groupClock.getTime().confirmedMillis();
        return lastRouterMillis == 0
                ? confirmedMillis
                : Math.min(confirmedMillis, lastRouterMillis + groupClock.getUptimeMillis() - lastWriteUptimeMillis);
    }
}
