package io.shardgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Invariant: while a group is saturated, it has no more calls of one class pending than it answers within their allowed delay
 * (Little's law). The excess stays in the router, so no node spends anything on it, and the admitted calls end before their resend.
 *
 * <p>Many pending calls alone do not show a saturation: a failover, a stalled shard, a slow disk or a distant region has them too.
 * The limit therefore applies only while the answers are slow on average and an event loop is busy. See journal/queue-delay.md.
 */
public final class QueueDelayLimit {
    /** This many pending calls are always admitted, so that the group's rate can be measured. */
    static final int MIN_PENDING_COUNT = 128;

    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);
    /** The capacity is the highest rate of this many windows, so that a short pause does not lower it. */
    private static final int WINDOW_COUNT = 10;

    private static final int MEAN_SAMPLE_COUNT = 256;
    private static final int BUSY_LOOP_PERCENT = 50;

    private final double[] answersPerNanoByWindow = new double[WINDOW_COUNT];
    private int windowIndex;
    private long windowStartNanos;
    private int windowAnswerCount;
    private long windowMinLatencyNanos = Long.MAX_VALUE;
    private boolean wasBusyInWindow;
    private boolean wasBusyInLastWindow;

    private double maxAnswersPerNano;
    /** The latency without a queue. It rises only in a window without a busy event loop. */
    private long baseLatencyNanos = Long.MAX_VALUE;

    private long meanLatencyNanos;
    private long lastAnswerNanos;
    private int pendingCount;
    private final Map<Integer, Integer> pendingCountsByShardId = new HashMap<>();

    QueueDelayLimit(long nowNanos) {
        windowStartNanos = nowNanos;
        lastAnswerNanos = nowNanos;
    }

    /** Returns whether a new call would wait in queues for longer than {@code allowedDelayNanos}. */
    public boolean isExceeded(long allowedDelayNanos, long nowNanos) {
        return isFull(allowedDelayNanos)
                && (wasBusyInWindow || wasBusyInLastWindow)
                && nowNanos - lastAnswerNanos < WINDOW_COUNT * WINDOW_NANOS
                && meanLatencyNanos - baseLatencyNanos > allowedDelayNanos / 4;
    }

    /** Returns whether more calls are pending than the group answers within {@code allowedDelayNanos}, for any reason. */
    public boolean isFull(long allowedDelayNanos) {
        return pendingCount >= MIN_PENDING_COUNT
                && pendingCount > maxAnswersPerNano * ((double) baseLatencyNanos + allowedDelayNanos);
    }

    /** Returns whether the shard has less than half of an equal share of the pending calls, so others cause the queue. */
    public boolean isSparseShard(int shardId) {
        return 2L * pendingCountsByShardId.getOrDefault(shardId, 0) * pendingCountsByShardId.size() < pendingCount;
    }

    public void addPendingCount(int shardId, int delta) {
        pendingCount += delta;
        pendingCountsByShardId.merge(shardId, delta, (count, change) -> count + change == 0 ? null : count + change);
    }

    /** {@code utilizationPercent} is that of the group's busiest event loop. */
    public void recordAnswer(long latencyNanos, int utilizationPercent, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            finishWindow(nowNanos);
        }
        windowAnswerCount++;
        windowMinLatencyNanos = Math.min(windowMinLatencyNanos, latencyNanos);
        wasBusyInWindow |= utilizationPercent >= BUSY_LOOP_PERCENT;
        baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
        meanLatencyNanos += (latencyNanos - meanLatencyNanos) / MEAN_SAMPLE_COUNT;
        lastAnswerNanos = nowNanos;
    }

    private void finishWindow(long nowNanos) {
        windowIndex = (windowIndex + 1) % WINDOW_COUNT;
        answersPerNanoByWindow[windowIndex] = (double) windowAnswerCount / (nowNanos - windowStartNanos);
        maxAnswersPerNano = 0;
        for (double answersPerNano : answersPerNanoByWindow) {
            maxAnswersPerNano = Math.max(maxAnswersPerNano, answersPerNano);
        }
        if (!wasBusyInWindow && !wasBusyInLastWindow) {
            baseLatencyNanos = windowMinLatencyNanos;
        }
        wasBusyInLastWindow = wasBusyInWindow;
        wasBusyInWindow = false;
        windowStartNanos = nowNanos;
        windowAnswerCount = 0;
        windowMinLatencyNanos = Long.MAX_VALUE;
    }
}
