package io.shardgate.protocol.admission;

/**
 * The bytes of the unfinished requests that started in the current period or the one before. An older request waits for a
 * distant or failed node. It no longer counts, so it cannot close a window that the requests to other nodes share.
 */
public final class RecentBytes {
    private final long periodNanos;
    private long period;
    private long currentBytes;
    private long previousBytes;

    public RecentBytes(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    public long getBytes(long nowNanos) {
        advancePeriod(nowNanos);
        return currentBytes + previousBytes;
    }

    public void addBytes(long byteCount, long nowNanos) {
        advancePeriod(nowNanos);
        currentBytes += byteCount;
    }

    /** Reverts the {@link #addBytes} that had these arguments. */
    public void removeBytes(long byteCount, long addedNanos) {
        long ageInPeriods = period - Math.floorDiv(addedNanos, periodNanos);
        currentBytes -= ageInPeriods == 0 ? byteCount : 0;
        previousBytes -= ageInPeriods == 1 ? byteCount : 0;
    }

    private void advancePeriod(long nowNanos) {
        long newPeriod = Math.floorDiv(nowNanos, periodNanos);
        if (newPeriod != period) {
            previousBytes = newPeriod == period + 1 ? currentBytes : 0;
            currentBytes = 0;
            period = newPeriod;
        }
    }
}
