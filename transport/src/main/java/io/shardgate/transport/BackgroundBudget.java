package io.shardgate.transport;

import java.util.function.LongSupplier;

/**
 * The background tasks of a node together use at most the CPU time that its requests can spare, and may always use
 * {@link #MIN_CORES}. This is a token bucket of CPU time. Its rate halves after each interval in which the request threads waited
 * for a core, and rises linearly after any other. Thread-safe. See journal/background-budget.md.
 */
final class BackgroundBudget {
    static final double MIN_CORES = 0.25;
    static final double MAX_CORES = 4;
    static final long INTERVAL_NANOS = 20_000_000;

    /** Bounds the delay that one long task causes for the next. */
    static final long MAX_DEBT_NANOS = 25_000_000;

    private static final long MAX_BALANCE_NANOS = 10_000_000;
    private static final double MAX_WAIT_FRACTION = 0.1;
    private static final double CORES_PER_INTERVAL = 0.05;

    private final LongSupplier waitNanosReader;
    private double cores = MAX_CORES;
    private double balanceNanos = MAX_BALANCE_NANOS;
    private long refillNanos;
    private long sampleNanos;
    private long sampleWaitNanos;

    /** {@code waitNanosReader} returns the total time for which the request threads have waited for a core. */
    BackgroundBudget(LongSupplier waitNanosReader, long nowNanos) {
        this.waitNanosReader = waitNanosReader;
        this.refillNanos = nowNanos;
        this.sampleNanos = nowNanos;
    }

    /** Returns 0 if a task may start, and otherwise the time after which to ask again. */
    synchronized long computeDelayNanos(long nowNanos) {
        refillBalance(nowNanos);
        return balanceNanos >= 0 ? 0 : Math.min(INTERVAL_NANOS, (long) Math.ceil(-balanceNanos / cores));
    }

    /** Charges a task that has ended. The refill follows the charge, so that the time in which the task ran counts in full. */
    synchronized void chargeTask(long cpuNanos, long nowNanos) {
        balanceNanos -= (double) cpuNanos;
        refillBalance(nowNanos);
    }

    private void refillBalance(long nowNanos) {
        long elapsedNanos = Math.max(0, nowNanos - refillNanos);
        refillNanos += elapsedNanos;
        balanceNanos = Math.clamp(balanceNanos + cores * elapsedNanos, (double) -MAX_DEBT_NANOS, (double) MAX_BALANCE_NANOS);
        if (nowNanos - sampleNanos >= INTERVAL_NANOS) {
            updateRate(nowNanos);
        }
    }

    private void updateRate(long nowNanos) {
        double elapsedNanos = (double) (nowNanos - sampleNanos);
        long waitNanos = waitNanosReader.getAsLong();
        boolean isCongested = waitNanos - sampleWaitNanos > MAX_WAIT_FRACTION * elapsedNanos;
        cores = Math.clamp(
                isCongested ? cores / 2 : cores + CORES_PER_INTERVAL * elapsedNanos / INTERVAL_NANOS, MIN_CORES, MAX_CORES);
        sampleNanos = nowNanos;
        sampleWaitNanos = waitNanos;
    }
}
