package io.shardgate.storage.shard;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_WAIT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.core.row.TimeLimitExceededException;
import io.shardgate.core.runtime.Environment;
import java.util.function.Supplier;

/**
 * Limits the time of one execution of a command on a worker thread. Only CPU time counts against the command: one that is late
 * because of a pause, a busy machine or a slow disk has merely expired, and may succeed when it is sent again.
 */
public final class CommandTimer {
    /** A write continues after its router's timeout, so that a retry finds its stored reply. This is far below the watchdog's. */
    private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

    private static final long MAX_TIMEOUT_MILLIS = 30_000;

    /** The part of the timeout that is left for the transfer of the request and of the error. */
    private static final int TRANSFER_TIME_DIVISOR = 4;

    private final Environment environment;
    private final long timeoutMillis;
    private final long deadlineNanos;
    private final long maxCpuNanos;
    private long taskStartNanos;
    private long startCpuNanos;
    private long nextCheckNanos;
    private boolean hasFailedCommand;
    private boolean isExpired;

    /**
     * Creates a timer whose timeout runs from {@code startNanos}.
     *
     * @param timeoutMillis 0 for the default
     * @param maxCpuNanos the limit of the command's size class
     */
    public CommandTimer(Environment environment, long startNanos, long timeoutMillis, long maxCpuNanos) {
        this.environment = environment;
        this.timeoutMillis = timeoutMillis > 0 ? Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS) : DEFAULT_TIMEOUT_MILLIS;
        this.deadlineNanos = startNanos + MILLISECONDS.toNanos(this.timeoutMillis);
        this.maxCpuNanos = maxCpuNanos;
    }

    /** Returns whether the execution was cancelled without a reply because its timeout had passed. */
    public boolean isExpired() {
        return isExpired;
    }

    /** Runs {@code task}, which calls {@link #checkTime}, on the calling thread. */
    <T> T callTask(Supplier<T> task) {
        startCpuNanos = environment.getThreadCpuNanos();
        taskStartNanos = environment.getNanoTime();
        nextCheckNanos = taskStartNanos + TIME_SLICE_NANOS;
        try {
            return task.get();
        } catch (TimeLimitExceededException e) {
            // It was thrown outside the command's steps, so there is no reply.
            throw expireCommand();
        }
    }

    /** With {@code isDelayingWrites}, the command expires before the writes that wait for it would time out. */
    void checkTime(boolean isDelayingWrites) {
        long nowNanos = environment.getNanoTime();
        if (hasFailedCommand || nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + TIME_SLICE_NANOS;
        long cpuNanos = environment.getThreadCpuNanos() - startCpuNanos;
        long timeoutNanos = MILLISECONDS.toNanos(timeoutMillis);
        long remainingNanos = deadlineNanos - nowNanos;
        if (remainingNanos < timeoutNanos / TRANSFER_TIME_DIVISOR && cpuNanos > timeoutNanos / 2) {
            hasFailedCommand = true;
            throw new TimeLimitExceededException("TOOLARGE the command cannot finish within timeoutMillis="
                    + timeoutMillis + ", and was stopped after cpuMillis=" + NANOSECONDS.toMillis(cpuNanos)
                    + "; split the command");
        } else if (remainingNanos < 0 || (isDelayingWrites && nowNanos - taskStartNanos > MAX_QUEUE_WAIT_NANOS)) {
            throw expireCommand();
        } else if (cpuNanos > maxCpuNanos) {
            throw new ReadLimitExceededException();
        }
    }

    private ReadLimitExceededException expireCommand() {
        isExpired = true;
        return new ReadLimitExceededException();
    }
}
