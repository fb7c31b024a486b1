package io.shardgate.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.topology.ClockReading;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Unix time of one state machine: the wall time at its start plus monotonic time, slewed toward the wall clock. It
 * ignores a step of the wall clock until the new time has lasted for the confirmation period. Not thread-safe.
 */
public final class ProcessClock {
    /** A wall clock may be wrong for ten minutes. The remaining ten seconds are slack. */
    public static final long DEFAULT_CONFIRMATION_MILLIS = 610_000;

    /** A larger difference from the wall clock is a step, which slewing does not follow. */
    public static final long MAX_SLEWED_MILLIS = 2_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessClock.class);

    /** The clock is slewed by at most one millisecond in each interval, which is a rate of 1%. */
    private static final long POLL_INTERVAL_MILLIS = 100;

    private final Environment environment;
    private final long confirmationMillis;
    private final long startNanos;

    /** This clock minus monotonic time. */
    private long offsetMillis;

    /** The wall clock minus monotonic time, at the last poll. */
    private long wallOffsetMillis;

    private long lastPollMillis;
    private long lastStepMillis;
    private boolean isConfirmed;

    public ProcessClock(Environment environment) {
        this(environment, DEFAULT_CONFIRMATION_MILLIS);
    }

    public ProcessClock(Environment environment, long confirmationMillis) {
        this.environment = environment;
        this.confirmationMillis = confirmationMillis;
        startNanos = environment.getNanoTime();
        lastPollMillis = NANOSECONDS.toMillis(startNanos);
        lastStepMillis = lastPollMillis;
        wallOffsetMillis = environment.getWallClockMillis() - lastPollMillis;
        offsetMillis = wallOffsetMillis;
    }

    /** {@code nowNanos} is the present value of {@link Environment#getNanoTime}. */
    public long getTimeMillis(long nowNanos) {
        long monotonicMillis = NANOSECONDS.toMillis(nowNanos);
        if (monotonicMillis - lastPollMillis >= POLL_INTERVAL_MILLIS) {
            pollWallClock();
        }
        return monotonicMillis + offsetMillis;
    }

    public long getUptimeMillis() {
        return NANOSECONDS.toMillis(environment.getNanoTime() - startNanos);
    }

    public ClockReading getReading() {
        long timeMillis = getTimeMillis(environment.getNanoTime());
        return new ClockReading(timeMillis, getStepMillis(), isConfirmed);
    }

    /** Returns the wall clock minus this clock, as of the last {@link #getTimeMillis}. */
    public long getStepMillis() {
        return wallOffsetMillis - offsetMillis;
    }

    public long getConfirmationMillis() {
        return confirmationMillis;
    }

    public boolean isConfirmed() {
        return isConfirmed;
    }

    public void registerMetrics() {
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "shardgate_clock_step_seconds",
                "The wall clock minus the process clock",
                () -> getReading().stepMillis() / 1e3);
        metrics.registerGauge(
                "shardgate_clock_confirmed",
                "1 once the wall clock has run for ten minutes without a step",
                () -> getReading().isConfirmed() ? 1 : 0);
    }

    private void pollWallClock() {
        long monotonicMillis = NANOSECONDS.toMillis(environment.getNanoTime());
        long newWallOffsetMillis = environment.getWallClockMillis() - monotonicMillis;
        if (Math.abs(newWallOffsetMillis - wallOffsetMillis) > MAX_SLEWED_MILLIS) {
            LOGGER.warn(
                    "The wall clock changed by stepMillis={}; the process clock follows after confirmationMillis={}",
                    newWallOffsetMillis - wallOffsetMillis,
                    confirmationMillis);
            lastStepMillis = monotonicMillis;
        }
        wallOffsetMillis = newWallOffsetMillis;
        boolean isWallClockStable = monotonicMillis - lastStepMillis >= confirmationMillis;
        long differenceMillis = wallOffsetMillis - offsetMillis;
        if (Math.abs(differenceMillis) <= MAX_SLEWED_MILLIS) {
            long maxSlewMillis = (monotonicMillis - lastPollMillis) / POLL_INTERVAL_MILLIS;
            offsetMillis += Math.clamp(differenceMillis, -maxSlewMillis, maxSlewMillis);
        } else if (isWallClockStable) {
            LOGGER.warn(
                    "The process clock follows the wall clock by stepMillis={}, which has lasted", differenceMillis);
            offsetMillis = wallOffsetMillis;
        }
        isConfirmed |= isWallClockStable;
        lastPollMillis = monotonicMillis;
    }
}
