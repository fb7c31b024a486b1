package io.shardgate.transport;

import io.shardgate.core.runtime.WorkerLane;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The parallel lanes of several environments, so that a busy one can use the threads of the idle ones. */
public final class SharedWorkers implements AutoCloseable {
    static final Set<WorkerLane> LANES =
            Set.of(WorkerLane.READ, WorkerLane.BULK_READ, WorkerLane.WRITE, WorkerLane.BACKGROUND);

    private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    final WorkerPools pools;

    public SharedWorkers(String name, int environmentCount) {
        // Further threads than two for each core of a shared lane would only queue in the kernel.
        pools = new WorkerPools(name, Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, environmentCount));
        // The event loops then only read the map of lanes.
        LANES.forEach(pools::getLane);
    }

    /** For the {@link Watchdog}. */
    public List<Watchdog.Task> listRunningTasks() {
        return pools.streamRunningTasks().toList();
    }

    /** Waits for the running tasks. Requires that every environment is closed. */
    @Override
    public void close() {
        try {
            if (!pools.awaitShutdown(CLOSE_TIMEOUT_NANOS)) {
                throw new IllegalStateException("a task of a shared worker did not end within 30 s");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while closing the shared workers", e);
        }
    }
}
