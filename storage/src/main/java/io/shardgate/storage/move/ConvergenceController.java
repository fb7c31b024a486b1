package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures a move's write and drain rates in bytes, and throttles the shard in steps while its backlog does not shrink.
 *
 * <p>A throttle helps only against clients that send less when they wait. Players do not, so it ends for the rest of the move as
 * soon as the load has shown that it does not yield.
 */
final class ConvergenceController {
    private static final long WINDOW_NANOS = 100 * MILLISECOND;
    /** A move converges too slowly if writes arrive at more than this fraction of the drain rate. */
    private static final double CONVERGING_RATIO = 0.8;

    private static final double THROTTLED_RATIO = 0.6;
    private static final double THROTTLE_STEP = 0.8;
    /** The throttle ends when the earlier write rate is below this fraction of the drain rate. */
    private static final double RECOVERED_RATIO = 0.7;
    /** Below this fraction of the write rate, a drain would need a throttle that stops over three quarters of the writes. */
    private static final double MIN_DRAIN_RATIO = 0.4;
    /** A throttle has no effect if writes still arrive at more than this multiple of its limit. */
    private static final double INEFFECTIVE_RATIO = 0.9 / THROTTLED_RATIO;

    /** Below the minimum duration of {@link CatchUpDeadline}. */
    private static final int MAX_UNTHROTTLED_SECONDS = 20;

    private static final int TREND_WINDOWS = 50;
    private static final int MAX_INEFFECTIVE_WINDOWS = 30;
    /** The retried writes of a closed loop stop accumulating once all of its clients wait. */
    private static final int MAX_ACCUMULATING_WINDOWS = 6;

    private static final int MIN_ACCUMULATED_WRITES_PER_WINDOW = 8;
    private static final int MIN_WINDOWS_BEFORE_THROTTLE = 5;
    private static final int MAX_WINDOWS_BEFORE_THROTTLE = 100;
    private static final int WINDOWS_BEFORE_RELEASE = 10;

    /**
     * The state of a catch-up. The first three components are running totals.
     *
     * @param retriedWriteCount the writes that have returned after the throttle refused them, and still wait
     */
    record Sample(long writeCount, long writtenBytes, long drainedBytes, long backlogBytes, int retriedWriteCount) {}

    private final DoubleConsumer limitSetter;
    private final boolean isThrottleOptional;

    private long windowStartNanos;
    private @Nullable Sample windowStart;
    private double writesPerSecond;
    private double writeBytesPerSecond;
    private double drainBytesPerSecond;
    /** The trend of the backlog. The two rates above are too noisy to show a slow convergence. */
    private double shrinkBytesPerSecond;

    private double throttleBytesPerSecond;
    private double unthrottledBytesPerSecond;
    private int divergingWindowCount;
    private int recoveredWindowCount;
    private int ineffectiveWindowCount;
    private int accumulatingWindowCount;
    private boolean isThrottleAbandoned;

    /**
     * {@code limitSetter} gets the admitted writes per second, or 0 for no limit. With {@code isThrottleOptional}, there is no
     * throttle if the catch-up ends soon without one, or if the drain is below {@link #MIN_DRAIN_RATIO}.
     */
    ConvergenceController(DoubleConsumer limitSetter, boolean isThrottleOptional) {
        this.limitSetter = limitSetter;
        this.isThrottleOptional = isThrottleOptional;
    }

    /** Returns whether the load has not yielded to a throttle. */
    boolean isThrottleAbandoned() {
        return isThrottleAbandoned;
    }

    /** Returns whether the backlog has shrunk over the last seconds. */
    boolean isBacklogShrinking() {
        return shrinkBytesPerSecond > 1;
    }

    long getWriteBytesPerSecond() {
        return (long) writeBytesPerSecond;
    }

    long getDrainBytesPerSecond() {
        return (long) drainBytesPerSecond;
    }

    /** Returns the throttle's limit, or 0. */
    long getThrottleBytesPerSecond() {
        return (long) throttleBytesPerSecond;
    }

    void updateRates(long nowNanos, Sample sample, boolean isSaturated) {
        Sample start = windowStart;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (start != null) {
            if (elapsedNanos < WINDOW_NANOS) {
                return;
            }
            long drainedBytes = sample.drainedBytes - start.drainedBytes;
            writesPerSecond = smoothRate(writesPerSecond, sample.writeCount - start.writeCount, elapsedNanos);
            writeBytesPerSecond =
                    smoothRate(writeBytesPerSecond, sample.writtenBytes - start.writtenBytes, elapsedNanos);
            drainBytesPerSecond = smoothRate(drainBytesPerSecond, drainedBytes, elapsedNanos);
            shrinkBytesPerSecond += (drainBytesPerSecond - writeBytesPerSecond - shrinkBytesPerSecond) / TREND_WINDOWS;
            checkThrottleEffect(sample.retriedWriteCount - start.retriedWriteCount);
            // A target that drains nothing has failed, and no throttle would help.
            adjustThrottle(isSaturated && drainedBytes > 0 && !isDrainBelowFloor(), sample.backlogBytes);
            limitSetter.accept(
                    throttleBytesPerSecond == 0
                            ? 0
                            : Math.max(1, throttleBytesPerSecond * writesPerSecond / Math.max(1, writeBytesPerSecond)));
        }
        windowStartNanos = nowNanos;
        windowStart = sample;
    }

    private void checkThrottleEffect(int addedRetriedWriteCount) {
        boolean isIneffective =
                throttleBytesPerSecond > 0 && writeBytesPerSecond > INEFFECTIVE_RATIO * throttleBytesPerSecond;
        boolean isAccumulating = addedRetriedWriteCount >= MIN_ACCUMULATED_WRITES_PER_WINDOW;
        ineffectiveWindowCount = Math.max(0, ineffectiveWindowCount + (isIneffective ? 1 : -1));
        accumulatingWindowCount = Math.max(0, accumulatingWindowCount + (isAccumulating ? 1 : -1));
        isThrottleAbandoned |= ineffectiveWindowCount >= MAX_INEFFECTIVE_WINDOWS
                || accumulatingWindowCount >= MAX_ACCUMULATING_WINDOWS;
    }

    private boolean isDrainBelowFloor() {
        return isThrottleOptional
                && drainBytesPerSecond
                        < MIN_DRAIN_RATIO
                                * (throttleBytesPerSecond > 0 ? unthrottledBytesPerSecond : writeBytesPerSecond);
    }

    private void adjustThrottle(boolean isDrainLimited, long backlogBytes) {
        boolean endsSoon = isThrottleOptional
                && backlogBytes
                        < MAX_UNTHROTTLED_SECONDS
                                * Math.max(shrinkBytesPerSecond, drainBytesPerSecond - writeBytesPerSecond);
        boolean isDiverging = !endsSoon && writeBytesPerSecond > CONVERGING_RATIO * drainBytesPerSecond;
        divergingWindowCount = isDrainLimited ? Math.max(0, divergingWindowCount + (isDiverging ? 1 : -1)) : 0;
        boolean isRecovered = !isDrainLimited || unthrottledBytesPerSecond < RECOVERED_RATIO * drainBytesPerSecond;
        recoveredWindowCount = throttleBytesPerSecond > 0 && isRecovered ? recoveredWindowCount + 1 : 0;
        if (isThrottleAbandoned || recoveredWindowCount >= WINDOWS_BEFORE_RELEASE) {
            throttleBytesPerSecond = 0;
            divergingWindowCount = 0;
        } else if (throttleBytesPerSecond == 0 && divergingWindowCount >= computeWindowsBeforeThrottle(backlogBytes)) {
            unthrottledBytesPerSecond = writeBytesPerSecond;
            throttleBytesPerSecond = writeBytesPerSecond * THROTTLE_STEP;
        } else if (throttleBytesPerSecond > 0 && isDrainLimited) {
            throttleBytesPerSecond = Math.clamp(
                    THROTTLED_RATIO * drainBytesPerSecond,
                    throttleBytesPerSecond * THROTTLE_STEP,
                    throttleBytesPerSecond / THROTTLE_STEP);
        }
    }

    /** Allows one window for each second of writes in the backlog: a short slowdown hardly delays a long catch-up. */
    private int computeWindowsBeforeThrottle(long backlogBytes) {
        long backlogSeconds = (long) (backlogBytes / Math.max(1, writeBytesPerSecond));
        return Math.clamp(backlogSeconds, MIN_WINDOWS_BEFORE_THROTTLE, MAX_WINDOWS_BEFORE_THROTTLE);
    }

    private static double smoothRate(double rate, long count, long elapsedNanos) {
        double sample = (double) count * SECOND / elapsedNanos;
        return rate == 0 ? sample : (rate + sample) / 2;
    }
}
