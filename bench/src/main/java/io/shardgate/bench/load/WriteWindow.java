package io.shardgate.bench.load;

/** Summarizes the acknowledged writes of a time interval, such as a move. Thread-safe. */
public final class WriteWindow {
    private final long startNanos;
    private long lastWriteNanos;
    private long durationNanos = -1;
    private long writeCount;
    private long longestGapNanos;
    private long slowestWriteNanos;

    WriteWindow(long startNanos) {
        this.startNanos = startNanos;
        lastWriteNanos = startNanos;
    }

    /** A write that ends after the window still counts for {@link #getSlowestWriteNanos}. */
    synchronized void recordWrite(long endNanos, long latencyNanos) {
        slowestWriteNanos = Math.max(slowestWriteNanos, latencyNanos);
        if (durationNanos < 0) {
            writeCount++;
            endGap(endNanos);
        }
    }

    synchronized void endWindow(long endNanos) {
        durationNanos = Math.max(1, endNanos - startNanos);
        endGap(endNanos);
    }

    public long getStartNanos() {
        return startNanos;
    }

    public synchronized long getDurationNanos() {
        return durationNanos;
    }

    public synchronized double getWritesPerSecond() {
        return writeCount * 1e9 / durationNanos;
    }

    public synchronized long getLongestGapNanos() {
        return longestGapNanos;
    }

    public synchronized long getSlowestWriteNanos() {
        return slowestWriteNanos;
    }

    private void endGap(long nowNanos) {
        if (nowNanos - lastWriteNanos > 0) {
            longestGapNanos = Math.max(longestGapNanos, nowNanos - lastWriteNanos);
            lastWriteNanos = nowNanos;
        }
    }
}
