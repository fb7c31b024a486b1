package io.shardgate.storage.move;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static io.shardgate.storage.runtime.NodeContext.SECOND;

import java.util.function.DoubleConsumer;

/** Measures a move's write and drain rates, and throttles the shard in steps while its backlog does not shrink. */
final class ConvergenceController {
    private static final long WINDOW_NANOS = 100 * MILLISECOND;
    /** A move converges too slowly if writes arrive at more than this fraction of the drain rate. */
    private static final double CONVERGING_RATIO = 0.8;

    private static final double THROTTLED_RATIO = 0.6;
    private static final double THROTTLE_STEP = 0.8;
    /** The throttle ends when the earlier write rate is below this fraction of the drain rate. */
    private static final double RECOVERED_RATIO = 0.7;

    /** Below this fraction of the write rate, a drain would need a throttle that refuses over three quarters of the writes. */
    private static final double MIN_DRAIN_RATIO = 0.4;

    /** A throttle has no effect if writes still arrive at more than this multiple of its limit. */
    private static final double INEFFECTIVE_RATIO = 0.9 / THROTTLED_RATIO;

    private static final int MAX_UNTHROTTLED_SECONDS = 60;
    private static final int TREND_WINDOWS = 50;
    private static final int MAX_INEFFECTIVE_WINDOWS = 30;
    private static final int MIN_WINDOWS_BEFORE_THROTTLE = 5;
    private static final int MAX_WINDOWS_BEFORE_THROTTLE = 100;
    private static final int WINDOWS_BEFORE_RELEASE = 10;

    private final DoubleConsumer limitSetter;
    private final boolean isThrottleOptional;
    private long windowStartNanos;
    private long windowAppendedSequence = -1;
    private long windowImportedSequence;
    private double writesPerSecond;
    private double drainedPerSecond;

    /** The trend of the backlog. The two rates above are too noisy to show a slow convergence. */
    private double shrinkPerSecond;

    private double admittedPerSecond;
    private double unthrottledPerSecond;
    private int divergingWindowCount;
    private int recoveredWindowCount;
    private int ineffectiveWindowCount;

    /**
     * {@code limitSetter} gets the admitted writes per second, or 0 for no limit. With {@code isThrottleOptional}, there is no
     * throttle if the catch-up ends soon without one, or if the drain is below {@link #MIN_DRAIN_RATIO}.
     */
    ConvergenceController(DoubleConsumer limitSetter, boolean isThrottleOptional) {
        this.limitSetter = limitSetter;
        this.isThrottleOptional = isThrottleOptional;
    }

    /** Returns whether the writes that cannot be refused any longer keep the backlog from shrinking. */
    boolean isThrottleIneffective() {
        return ineffectiveWindowCount >= MAX_INEFFECTIVE_WINDOWS;
    }

    double getWritesPerSecond() {
        return writesPerSecond;
    }

    double getDrainedPerSecond() {
        return drainedPerSecond;
    }

    /** Returns the throttle's limit, or 0. */
    double getAdmittedPerSecond() {
        return admittedPerSecond;
    }

    void updateRates(long nowNanos, long appendedSequence, long importedSequence, boolean isSaturated) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (windowAppendedSequence >= 0) {
            if (elapsedNanos < WINDOW_NANOS) {
                return;
            }
            writesPerSecond = smoothRate(writesPerSecond, appendedSequence - windowAppendedSequence, elapsedNanos);
            long drainedCount = importedSequence - windowImportedSequence;
            drainedPerSecond = smoothRate(drainedPerSecond, drainedCount, elapsedNanos);
            shrinkPerSecond += (drainedPerSecond - writesPerSecond - shrinkPerSecond) / TREND_WINDOWS;
            // A target that drains nothing has failed, and no throttle would help.
            adjustThrottle(
                    isSaturated && drainedCount > 0 && !isDrainBelowFloor(), appendedSequence - importedSequence);
            boolean isIneffective = admittedPerSecond > 0 && writesPerSecond > INEFFECTIVE_RATIO * admittedPerSecond;
            ineffectiveWindowCount = Math.max(0, ineffectiveWindowCount + (isIneffective ? 1 : -1));
        }
        windowStartNanos = nowNanos;
        windowAppendedSequence = appendedSequence;
        windowImportedSequence = importedSequence;
    }

    private boolean isDrainBelowFloor() {
        return isThrottleOptional
                && drainedPerSecond
                        < MIN_DRAIN_RATIO * (admittedPerSecond > 0 ? unthrottledPerSecond : writesPerSecond);
    }

    private void adjustThrottle(boolean isDrainLimited, long backlogWriteCount) {
        boolean endsSoon = isThrottleOptional
                && backlogWriteCount
                        < MAX_UNTHROTTLED_SECONDS * Math.max(shrinkPerSecond, drainedPerSecond - writesPerSecond);
        boolean isDiverging = !endsSoon && writesPerSecond > CONVERGING_RATIO * drainedPerSecond;
        divergingWindowCount = isDrainLimited ? Math.max(0, divergingWindowCount + (isDiverging ? 1 : -1)) : 0;
        boolean isRecovered = !isDrainLimited || unthrottledPerSecond < RECOVERED_RATIO * drainedPerSecond;
        recoveredWindowCount = admittedPerSecond > 0 && isRecovered ? recoveredWindowCount + 1 : 0;
        if (recoveredWindowCount >= WINDOWS_BEFORE_RELEASE) {
            admittedPerSecond = 0;
            divergingWindowCount = 0;
        } else if (admittedPerSecond == 0 && divergingWindowCount >= computeWindowsBeforeThrottle(backlogWriteCount)) {
            unthrottledPerSecond = writesPerSecond;
            admittedPerSecond = writesPerSecond * THROTTLE_STEP;
        } else if (admittedPerSecond > 0 && isDrainLimited) {
            admittedPerSecond = Math.clamp(
                    THROTTLED_RATIO * drainedPerSecond,
                    admittedPerSecond * THROTTLE_STEP,
                    admittedPerSecond / THROTTLE_STEP);
        }
        limitSetter.accept(admittedPerSecond);
    }

    /** Allows one window for each second of writes in the backlog: a short slowdown hardly delays a long catch-up. */
    private int computeWindowsBeforeThrottle(long backlogWriteCount) {
        long backlogSeconds = (long) (backlogWriteCount / Math.max(1, writesPerSecond));
        return Math.clamp(backlogSeconds, MIN_WINDOWS_BEFORE_THROTTLE, MAX_WINDOWS_BEFORE_THROTTLE);
    }

    private static double smoothRate(double rate, long count, long elapsedNanos) {
        double sample = (double) count * SECOND / elapsedNanos;
        return rate == 0 ? sample : (rate + sample) / 2;
    }
}
