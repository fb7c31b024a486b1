package io.shardgate.storage.runtime;

import java.util.ArrayDeque;

/** Samples the longest of a series of operations that end in the order of their starts. */
public final class PeakDuration {
    private final ArrayDeque<Long> startTimesNanos = new ArrayDeque<>();
    private long peakNanos = -1;

    public void recordStart(long nowNanos) {
        startTimesNanos.add(nowNanos);
    }

    /** Returns the duration of the operation. */
    public long recordEnd(long nowNanos) {
        long durationNanos = nowNanos - startTimesNanos.remove();
        peakNanos = Math.max(peakNanos, durationNanos);
        return durationNanos;
    }

    public boolean isRunning() {
        return !startTimesNanos.isEmpty();
    }

    /** Returns the longest duration since the last call, including a running operation, or -1 if there was none. */
    public long takePeakMicros(long nowNanos) {
        long sampleNanos = Math.max(peakNanos, isRunning() ? nowNanos - startTimesNanos.element() : -1);
        peakNanos = -1;
        return Math.floorDiv(sampleNanos, 1_000);
    }
}
