package io.shardgate.storage.shard;

import static io.shardgate.protocol.admission.AdmissionLimits.MAX_QUEUE_WAIT_NANOS;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;

import io.shardgate.core.runtime.Environment;
import java.util.function.Supplier;

/**
 * Cancels an execution on a worker thread that takes too long for its size class, so that it starts again in the next. Time never
 * decides a command's reply: the last class has no limit.
 */
public final class CommandTimer {
    private final Environment environment;
    private final long maxCpuNanos;
    private long startNanos;
    private long startCpuNanos;
    private long nextCheckNanos;

    /** {@code maxCpuNanos} is the limit of the command's size class. */
    public CommandTimer(Environment environment, long maxCpuNanos) {
        this.environment = environment;
        this.maxCpuNanos = maxCpuNanos;
    }

    /** Runs {@code task}, which calls {@link #checkTime}, on the calling thread. */
    <T> T callTask(Supplier<T> task) {
        startCpuNanos = environment.getThreadCpuNanos();
        startNanos = environment.getNanoTime();
        nextCheckNanos = startNanos + TIME_SLICE_NANOS;
        return task.get();
    }

    /** With {@code isDelayingWrites}, the command leaves its class before the writes that wait for it would time out. */
    void checkTime(boolean isDelayingWrites) {
        long nowNanos = environment.getNanoTime();
        if (nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + TIME_SLICE_NANOS;
        environment.reportTaskProgress();
        if (environment.isStopped()
                || environment.getThreadCpuNanos() - startCpuNanos > maxCpuNanos
                || (isDelayingWrites && nowNanos - startNanos > MAX_QUEUE_WAIT_NANOS)) {
            throw new ReadLimitExceededException();
        }
    }
}
