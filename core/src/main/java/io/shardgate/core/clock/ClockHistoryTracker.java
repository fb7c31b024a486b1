package io.shardgate.core.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.topology.ClockHistory;
import org.jspecify.annotations.Nullable;

/**
 * One member's copy of the {@link ClockHistory}, which confirms a time although no process runs for a whole confirmation period. An error of
 * two clocks that is shorter than that period misses one of its observations, and so cannot raise the minimum. Not thread-safe.
 */
public final class ClockHistoryTracker {
    /** A primary observes the clocks about once a second. The rest of a longer gap does not count. */
    private static final long MAX_COUNTED_GAP_MILLIS = 3_000;

    private final long confirmationMillis;
    private ClockHistory history = ClockHistory.EMPTY;

    /** The monotonic time to which {@link #history} refers. */
    private long updatedAtMillis;

    public ClockHistoryTracker(long confirmationMillis) {
        this.confirmationMillis = confirmationMillis;
    }

    public ClockHistory getHistory(long nowNanos) {
        return history.addElapsedTime(NANOSECONDS.toMillis(nowNanos) - updatedAtMillis);
    }

    /** Adopts {@code other} unless it is shorter. It is null if its sender runs an earlier release. */
    public void mergeHistory(@Nullable ClockHistory other, long nowNanos) {
        if (other != null && other.observedMillis() >= history.observedMillis()) {
            setHistory(other, nowNanos);
        }
    }

    /** Records that the process clocks and wall clocks of two members have passed {@code majorityMillis}. */
    void recordObservation(long majorityMillis, long nowNanos) {
        long timeMillis = Math.max(1, majorityMillis);
        ClockHistory current = getHistory(nowNanos);
        if (current.candidateMillis() == 0) {
            setHistory(new ClockHistory(0, timeMillis, 0), nowNanos);
            return;
        }
        long observedMillis = current.observedMillis()
                + Math.min(NANOSECONDS.toMillis(nowNanos) - updatedAtMillis, MAX_COUNTED_GAP_MILLIS);
        long periodEndMillis = (current.observedMillis() / confirmationMillis + 1) * confirmationMillis;
        long candidateMillis = Math.min(current.candidateMillis(), timeMillis);
        setHistory(
                observedMillis >= periodEndMillis
                        ? new ClockHistory(periodEndMillis, timeMillis, candidateMillis)
                        : new ClockHistory(
                                observedMillis, candidateMillis, Math.min(current.confirmedMillis(), timeMillis)),
                nowNanos);
    }

    private void setHistory(ClockHistory newHistory, long nowNanos) {
        history = newHistory;
        updatedAtMillis = NANOSECONDS.toMillis(nowNanos);
    }
}
