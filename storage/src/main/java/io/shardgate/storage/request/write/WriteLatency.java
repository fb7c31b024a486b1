package io.shardgate.storage.request.write;

/** The mean time from a write's arrival on the primary to its reply. Unlike the commit latency, it includes cache misses and queues. */
public final class WriteLatency {
    private static final int RECENT_SAMPLE_COUNT = 64;
    private static final int USUAL_SAMPLE_COUNT = 8_192;

    private long recentNanos;
    private long usualNanos;
    private int sampleCount;

    public long getRecentNanos() {
        return recentNanos;
    }

    public long getUsualNanos() {
        return usualNanos;
    }

    void recordWrite(long latencyNanos) {
        sampleCount = Math.min(sampleCount + 1, USUAL_SAMPLE_COUNT);
        recentNanos += (latencyNanos - recentNanos) / Math.min(sampleCount, RECENT_SAMPLE_COUNT);
        usualNanos += (latencyNanos - usualNanos) / sampleCount;
    }
}
