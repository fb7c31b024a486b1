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

    /** Near saturation, so many requests arrive together that they already share their wake-ups, and ticks only add more. */
    private static final int MAX_REQUESTS_PER_ITERATION = 8;

    private static final long CYCLE_MILLIS = 4_000;
    private static final long BASELINE_MILLIS = 200;

    /** A shorter trial would take a short pause of the clients for a slowdown. */
    private static final long MIN_TRIAL_MILLIS = 100;

    private static final double MIN_RATE_RATIO = 0.85;

    /** Random arrivals may fall short of {@link #MIN_RATE_RATIO} by this many standard deviations. */
    private static final double TOLERATED_DEVIATION_COUNT = 2.5;

    /** Covers the gaps between the responses of a moving shard, and the new owner's first writes after the switch. */
    private static final long MOVE_SUSPENSION_MILLIS = 2_000;

    private long maxIntervalNanos;
    private long intervalNanos;
    private long cycleNumber = -1;
    private long baselineCount;
    private long baselineWriteCount;
    private long baselineIterationCount;
    private long trialCount;
    private long lastRequestMillis;
    private long lastMoveMillis;
    private boolean isSuspended;

    /** An interval of 0 turns batching off. */
    void setMaxIntervalNanos(long maxIntervalNanos) {
        this.maxIntervalNanos = maxIntervalNanos;
    }

    long getIntervalNanos() {
        return intervalNanos;
    }

    boolean isBatching() {
        return intervalNanos > 0 && !isSuspended;
    }

    /** Suspends batching for all shards, whose writes share their connections with those of the moving one. */
    void recordMovingShard() {
        isSuspended = true;
        lastMoveMillis = lastRequestMillis;
    }

    /** Counts the new requests of one iteration of the event loop: at least one, of which {@code writeCount} are writes. */
    void recordRequests(int requestCount, int writeCount, long wallClockMillis) {
        lastRequestMillis = wallClockMillis;
        isSuspended &= Math.abs(wallClockMillis - lastMoveMillis) < MOVE_SUSPENSION_MILLIS;
        if (cycleNumber != wallClockMillis / CYCLE_MILLIS) {
            cycleNumber = wallClockMillis / CYCLE_MILLIS;
            intervalNanos = 0;
            baselineCount = 0;
            baselineWriteCount = 0;
            baselineIterationCount = 0;
            trialCount = 0;
        }
        long trialMillis = wallClockMillis % CYCLE_MILLIS - BASELINE_MILLIS;
        if (trialMillis < 0) {
            baselineCount += requestCount;
            baselineWriteCount += writeCount;
            baselineIterationCount++;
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
        if (requestsPerMilli < MIN_REQUESTS_PER_MILLI
                || baselineWriteCount > MAX_WRITE_SHARE * baselineCount
                || baselineCount > MAX_REQUESTS_PER_ITERATION * baselineIterationCount) {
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
