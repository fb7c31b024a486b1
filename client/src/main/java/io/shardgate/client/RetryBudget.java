package io.shardgate.client;

/**
 * Limits one I/O thread's retries of refused calls to a share of its answered calls. Without it, the refusals of a large
 * backlog take most of the thread's time, and the backlog never shrinks (journal/throughput.md).
 */
final class RetryBudget {
    static final int MAX_RETRY_COUNT = 4096;
    static final int ANSWERS_PER_RETRY = 4;
    /** Keeps retrying while nothing is answered. */
    static final int MIN_RETRIES_PER_SECOND = 5_000;

    private double retryCount = MAX_RETRY_COUNT;
    private long refillNanos;

    RetryBudget(long nowNanos) {
        refillNanos = nowNanos;
    }

    void recordAnswer() {
        addRetries(1.0 / ANSWERS_PER_RETRY);
    }

    /** An answered retry has wasted nothing. Charging it would limit a shard that first refuses each write to 6,667 writes/s. */
    void refundRetry() {
        addRetries(1);
    }

    /** Allows one more retry, for a call that was not refused. */
    void exemptRetry() {
        retryCount++;
    }

    /** Returns whether a retry may be sent now, and counts it if so. */
    boolean tryAcquireRetry(long nowNanos) {
        addRetries((nowNanos - refillNanos) * 1e-9 * MIN_RETRIES_PER_SECOND);
        refillNanos = nowNanos;
        if (retryCount < 1) {
            return false;
        }
        retryCount--;
        return true;
    }

    private void addRetries(double count) {
        retryCount = Math.max(retryCount, Math.min(MAX_RETRY_COUNT, retryCount + count));
    }
}
