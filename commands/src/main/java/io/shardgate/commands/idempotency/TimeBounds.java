package io.shardgate.commands.idempotency;

/**
 * What a primary knows about the present Unix time when it judges a request ID or a deadline.
 *
 * @param timeMillis the best estimate, between {@code earliestMillis} and {@code latestMillis}
 * @param isCertain whether no short error of the clocks can have affected {@code timeMillis}
 * @param expiryMillis the time with which the deadlines of keys are compared, or 0 if no key may expire
 * @param deadlineBaseMillis the start of a relative deadline, or 0 below the format level of expiry
 * @param hasStartTime false if the members' clocks disagree, so that a result which has used {@code deadlineBaseMillis} is invalid
 */
public record TimeBounds(
        long timeMillis,
        long earliestMillis,
        long latestMillis,
        boolean isCertain,
        long expiryMillis,
        long deadlineBaseMillis,
        boolean hasStartTime) {
    /** Returns whether keys may have deadlines that the primary cannot judge. */
    public boolean lacksGroupTime() {
        return deadlineBaseMillis != 0 && expiryMillis == 0;
    }

    public static TimeBounds createExact(long timeMillis) {
        return new TimeBounds(timeMillis, timeMillis, timeMillis, true, timeMillis, timeMillis, true);
    }
}
