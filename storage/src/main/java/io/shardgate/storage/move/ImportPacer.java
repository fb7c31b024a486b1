package io.shardgate.storage.move;

/**
 * Converts the time that an import may take in one iteration of the event loop into bytes. Most of that time is spent when the
 * writes commit, on every member, so the size of a batch has to be chosen from the measured cost of earlier ones.
 */
final class ImportPacer {
    static final long BATCH_BUDGET_NANOS = 200_000;

    /** Below this share of the largest batch, the fixed cost of a commit would dominate. */
    private static final int MAX_TO_MIN_BATCH_RATIO = 64;

    private static final double BUSY_UTILIZATION = 0.8;
    private static final double MAX_LOOP_SHARE = 0.5;
    private static final double MAX_BUSY_LOOP_SHARE = 0.3;

    private final double minNanosPerByte;
    private double nanosPerByte;

    /** Starts with the smallest batch, because the code and the caches of an import are cold. */
    ImportPacer(long maxBatchBytes) {
        this.minNanosPerByte = (double) BATCH_BUDGET_NANOS / maxBatchBytes;
        this.nanosPerByte = minNanosPerByte * MAX_TO_MIN_BATCH_RATIO;
    }

    long getBatchBytes() {
        return Math.round(BATCH_BUDGET_NANOS / nanosPerByte);
    }

    /** Returns the time from the start of a batch of {@code byteCount} bytes to the start of the next one. */
    long computeIntervalNanos(long byteCount, double loopUtilization) {
        double loopShare = loopUtilization > BUSY_UTILIZATION ? MAX_BUSY_LOOP_SHARE : MAX_LOOP_SHARE;
        return (long) (byteCount * nanosPerByte / loopShare);
    }

    /** A sample counts as at most twice the estimate, because it can include time in which the thread did not run. */
    void recordCost(long byteCount, long costNanos) {
        double sample = Math.min((double) costNanos / byteCount, 2 * nanosPerByte);
        nanosPerByte = Math.clamp(
                nanosPerByte + (sample - nanosPerByte) / 8, minNanosPerByte, minNanosPerByte * MAX_TO_MIN_BATCH_RATIO);
    }
}
