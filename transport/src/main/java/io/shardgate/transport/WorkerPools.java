package io.shardgate.transport;

import io.shardgate.core.runtime.WorkerLane;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The threads of the worker lanes and of name resolution. Each starts on first use, and sleeps without spinning. */
final class WorkerPools {
    private static final int READ_THREAD_COUNT = 8;
    private static final int BACKGROUND_THREAD_COUNT = 2;

    private final String name;
    private final int threadFactor;
    private final Map<WorkerLane, ExecutorService> lanes = new EnumMap<>(WorkerLane.class);
    private final List<WorkerThread> threads = new CopyOnWriteArrayList<>();
    private @Nullable ExecutorService resolverPool;

    private volatile @Nullable SharedWorkers shared;

    /** {@code threadFactor} multiplies the threads of the parallel lanes. */
    WorkerPools(String name, int threadFactor) {
        this.name = name;
        this.threadFactor = threadFactor;
    }

    void shareWorkers(SharedWorkers workers) {
        shared = workers;
    }

    ExecutorService getLane(WorkerLane lane) {
        return getOwner(lane).getOwnLane(lane);
    }

    private WorkerPools getOwner(WorkerLane lane) {
        SharedWorkers workers = shared;
        return workers != null && SharedWorkers.LANES.contains(lane) ? workers.pools : this;
    }

    private ExecutorService getOwnLane(WorkerLane lane) {
        ExecutorService pool = lanes.get(lane);
        if (pool == null) {
            String purpose = lane.name().toLowerCase(Locale.ROOT);
            pool = lane == WorkerLane.ARCHIVE
                    ? createUnboundedPool(purpose)
                    : WorkerThread.createPool(
                            getNamePrefix(purpose), getThreadCount(lane), lane == WorkerLane.BULK_READ, threads);
            lanes.put(lane, pool);
        }
        return pool;
    }

    /** A pool starts another thread for each task until it has all of them. */
    void startThreads(WorkerLane lane) {
        for (int index = 0; index < getOwner(lane).getThreadCount(lane); index++) {
            getLane(lane).execute(() -> {});
        }
    }

    private int getThreadCount(WorkerLane lane) {
        if (lane == WorkerLane.BACKGROUND) {
            return BACKGROUND_THREAD_COUNT * threadFactor;
        }
        return lane.isSerial() ? 1 : READ_THREAD_COUNT * threadFactor;
    }

    /** Returns a pool with a thread for each pending lookup, so that one slow host name delays no other. */
    ExecutorService getResolverPool() {
        if (resolverPool == null) {
            resolverPool = createUnboundedPool("resolver");
        }
        return resolverPool;
    }

    /** Waits for the lanes' tasks, without interrupting them: an interrupt closes a FileChannel. */
    boolean awaitShutdown(long timeoutNanos) throws InterruptedException {
        if (resolverPool != null) {
            resolverPool.shutdown();
        }
        lanes.values().forEach(ExecutorService::shutdown);
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        for (Map.Entry<WorkerLane, ExecutorService> lane : lanes.entrySet()) {
            if (lane.getKey() != WorkerLane.ARCHIVE
                    && !lane.getValue().awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                return false;
            }
        }
        return true;
    }

    /** Callable from any thread. */
    Stream<Watchdog.Task> streamRunningTasks() {
        return threads.stream().flatMap(thread -> thread.findRunningTask().stream());
    }

    /** For tasks that may hang, and whose callers limit their number. */
    private ExecutorService createUnboundedPool(String purpose) {
        return Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name(getNamePrefix(purpose), 0).factory());
    }

    private String getNamePrefix(String purpose) {
        return purpose + "-" + name + "-";
    }
}
