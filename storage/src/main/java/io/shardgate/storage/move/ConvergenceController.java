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

    private static final int MIN_WINDOWS_BEFORE_THROTTLE = 5;
    private static final int MAX_WINDOWS_BEFORE_THROTTLE = 100;
    private static final int WINDOWS_BEFORE_RELEASE = 10;

    private final DoubleConsumer limitSetter;
    private long windowStartNanos;
    private long windowAppendedSequence = -1;
    private long windowImportedSequence;
    private double writesPerSecond;
    private double drainedPerSecond;
    private double admittedPerSecond;
    private double unthrottledPerSecond;
    private int divergingWindowCount;
    private int recoveredWindowCount;

    /** {@code limitSetter} gets the admitted writes per second, or 0 for no limit. */
    ConvergenceController(DoubleConsumer limitSetter) {
        this.limitSetter = limitSetter;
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
            // A target that drains nothing has failed, and no throttle would help.
            adjustThrottle(isSaturated && drainedCount > 0, appendedSequence - importedSequence);
        }
        windowStartNanos = nowNanos;
        windowAppendedSequence = appendedSequence;
        windowImportedSequence = importedSequence;
    }

    private void adjustThrottle(boolean isDrainLimited, long backlogWriteCount) {
        boolean isDiverging = writesPerSecond > CONVERGING_RATIO * drainedPerSecond;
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
