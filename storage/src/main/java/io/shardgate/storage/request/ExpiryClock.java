package io.shardgate.storage.request;

import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.clock.GroupTime;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.storage.state.GroupState;

/**
 * The times by which the primary of one term sets and compares deadlines. No single wrong clock makes a key expire early, and none
 * has an effect after its correction, because no time is stored except in deadlines.
 */
final class ExpiryClock {
    /** A longer pause between two calls of the group clock may be a step of the monotonic clock. */
    private static final long MAX_EXTRAPOLATION_MILLIS = 1_000;

    private final GroupClock groupClock;
    private final GroupState state;

    /** The time in the last write of a router, minus the uptime at its execution. */
    private long routerOffsetMillis;

    ExpiryClock(GroupClock groupClock, GroupState state) {
        this.groupClock = groupClock;
        this.state = state;
    }

    /** Returns a time that the clocks of two members have reached, or 0 if there is none. */
    long getExpiryMillis() {
        GroupTime group = groupClock.getTime();
        return isEnabled() && group.clockCount() >= 2 ? group.timeMillis() + getAgeMillis() : 0;
    }

    /** Returns whether keys may have deadlines that the primary cannot judge. */
    boolean lacksGroupTime() {
        return isEnabled() && getExpiryMillis() == 0;
    }

    /**
     * Returns the start of a relative deadline, or 0 below the format level of expiry. The group time is too early if one of two clocks is behind, or if their
     * readings were delayed, so a router's clock raises it as far as one member agrees.
     *
     * @param routerMillis the time in a write, or 0 to use the router of the last write
     */
    long computeDeadlineBase(long routerMillis) {
        long uptimeMillis = groupClock.getUptimeMillis();
        if (routerMillis != 0) {
            routerOffsetMillis = routerMillis - uptimeMillis;
        }
        GroupTime group = groupClock.getTime();
        long ageMillis = getAgeMillis();
        long maxMillis = group.clockCount() >= 2 ? group.latestMillis() + ageMillis : Long.MAX_VALUE;
        return isEnabled()
                ? Math.clamp(routerOffsetMillis + uptimeMillis, group.deadlineBaseMillis() + ageMillis, maxMillis)
                : 0;
    }

    private long getAgeMillis() {
        return Math.min(groupClock.getTimeAgeMillis(), MAX_EXTRAPOLATION_MILLIS);
    }

    private boolean isEnabled() {
        return state.getFormatLevel() >= FormatLevels.EXPIRY;
    }
}
