package io.shardgate.storage.request.write;

import io.shardgate.core.clock.GroupClock;
import io.shardgate.core.clock.GroupTime;
import io.shardgate.core.clock.ProcessClock;

/**
 * The times by which the primary of one term sets and compares deadlines. No single wrong clock makes a key expire early, and none
 * has an effect after its correction, because no time is stored except in deadlines.
 */
public final class ExpiryClock {
    /** A longer pause between two calls of the group clock may be a step of the monotonic clock. */
    private static final long MAX_EXTRAPOLATION_MILLIS = 1_000;

    private final GroupClock groupClock;
    private long lastBaseMillis;

    ExpiryClock(GroupClock groupClock) {
        this.groupClock = groupClock;
    }

    /** Returns a time that the clocks of two members have reached, or 0 if there is none. */
    public long getExpiryMillis() {
        GroupTime group = groupClock.getTime();
        return group.clockCount() >= 2 ? group.timeMillis() + getAgeMillis() : 0;
    }

    /** Returns the start of a relative deadline. No router's clock counts, because it may be that of a member's host. */
    public long computeDeadlineBase() {
        long baseMillis = groupClock.getTime().deadlineBaseMillis() + getAgeMillis();
        // A tighter bound must not raise a key's remaining time above the lifetime that was set.
        if (baseMillis > lastBaseMillis || lastBaseMillis - baseMillis > ProcessClock.MAX_SLEWED_MILLIS) {
            lastBaseMillis = baseMillis;
        }
        return lastBaseMillis;
    }

    /** Returns whether a command may use {@link #computeDeadlineBase}. */
    public boolean hasStartTime() {
        return groupClock.getTime().hasStartTime();
    }

    /** Returns the time of a new write, or 0 if no majority of the members' clocks decides it. */
    long computeWriteTime() {
        long timeMillis = groupClock.getTime().writeTimeMillis();
        return timeMillis == 0 ? 0 : timeMillis + getAgeMillis();
    }

    private long getAgeMillis() {
        return Math.min(groupClock.getTimeAgeMillis(), MAX_EXTRAPOLATION_MILLIS);
    }
}
