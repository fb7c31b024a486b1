package io.shardgate.commands.idempotency;

/**
 * What a primary knows about the present Unix time when it judges the time in a request ID.
 *
 * @param timeMillis the best estimate, between {@code earliestMillis} and {@code latestMillis}
 * @param isCertain whether no short error of the clocks can have affected {@code timeMillis}
 */
public record TimeBounds(long timeMillis, long earliestMillis, long latestMillis, boolean isCertain) {
    public static TimeBounds createExact(long timeMillis) {
        return new TimeBounds(timeMillis, timeMillis, timeMillis, true);
    }
}
