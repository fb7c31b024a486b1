package io.shardgate.transport;

/**
 * Decides from the request rate for how long a {@link RequestBatcher} holds requests. Clients that wait for each reply before
 * they send again would lose throughput, so each cycle first measures the rate without batching, and stops batching when the rate
 * falls below that. Cycles follow the wall clock: clients prefer the router that answers first, so one that batched while others
 * did not would lose its requests to them, and take that for a slowdown.
 */
final class BatchingPolicy {
    /** A larger batch saves almost nothing more. */
    static final int FULL_BATCH_COUNT = 128;

    /** Below this rate, an event loop uses too little CPU time to justify any delay. */
    private static final double MIN_REQUESTS_PER_MILLI = 0.5;

    /** More writes, as on a hot shard, already form batches while they wait for the previous commit, so a delay saves nothing. */
    private static final double MAX_WRITE_SHARE = 1.0 / 3;

    private static final long CYCLE_MILLIS = 4_000;
    private static final long BASELINE_MILLIS = 200;

    /** A shorter trial would take a short pause of the clients for a slowdown. */
    private static final long MIN_TRIAL_MILLIS = 100;

    private static final double MIN_RATE_RATIO = 0.85;

    /** Random arrivals may fall short of {@link #MIN_RATE_RATIO} by this many standard deviations. */
    private static final double TOLERATED_DEVIATION_COUNT = 2.5;

    private long maxIntervalNanos;
    private long intervalNanos;
    private long cycleNumber = -1;
    private long baselineCount;
    private long baselineWriteCount;
    private long trialCount;

    /** An interval of 0 turns batching off. */
    void setMaxIntervalNanos(long maxIntervalNanos) {
        this.maxIntervalNanos = maxIntervalNanos;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    boolean isBatching() {
        return intervalNanos > 0;
    }

    /** Counts at least one new request, of which {@code writeCount} are writes. */
    void recordRequests(int requestCount, int writeCount, long wallClockMillis) {
        if (cycleNumber != wallClockMillis / CYCLE_MILLIS) {
            cycleNumber = wallClockMillis / CYCLE_MILLIS;
            intervalNanos = 0;
            baselineCount = 0;
            baselineWriteCount = 0;
            trialCount = 0;
        }
        long trialMillis = wallClockMillis % CYCLE_MILLIS - BASELINE_MILLIS;
        if (trialMillis < 0) {
            baselineCount += requestCount;
            baselineWriteCount += writeCount;
            return;
        }
        if (trialCount == 0) {
            intervalNanos = chooseIntervalNanos();
        }
        trialCount += requestCount;
        if (isBatching() && trialMillis >= MIN_TRIAL_MILLIS && hasRateFallen(trialMillis)) {
            intervalNanos = 0;
        }
    }

    /** Halving keeps the ticks of a busier loop aligned with those of the others. */
    private long chooseIntervalNanos() {
        double requestsPerMilli = (double) baselineCount / BASELINE_MILLIS;
        if (requestsPerMilli < MIN_REQUESTS_PER_MILLI || baselineWriteCount > MAX_WRITE_SHARE * baselineCount) {
            return 0;
        }
        long chosenNanos = maxIntervalNanos;
        while (requestsPerMilli * chosenNanos / 1e6 > FULL_BATCH_COUNT / 2.0) {
            chosenNanos /= 2;
        }
        return chosenNanos;
    }

    private boolean hasRateFallen(long trialMillis) {
        double expectedCount = (double) baselineCount * trialMillis / BASELINE_MILLIS;
        double relativeDeviation = Math.sqrt(1 / expectedCount + 1.0 / baselineCount);
        return trialCount * (1 + TOLERATED_DEVIATION_COUNT * relativeDeviation) < MIN_RATE_RATIO * expectedCount;
    }
}
