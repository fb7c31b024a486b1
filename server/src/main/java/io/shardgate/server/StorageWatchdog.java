package io.shardgate.server;

import io.shardgate.disk.FileDisk;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.SharedWorkers;
import io.shardgate.transport.Watchdog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fails a storage process whose start-up, event loop or worker lane hangs. The next start finds any damage behind that. */
final class StorageWatchdog implements AutoCloseable {
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(1);

    /** Half of the watchdog's timeout. */
    private static final Duration MIN_HUNG_CALL_DURATION = Duration.ofSeconds(30);

    private static final String OPENING_NAME = "the start-up";

    private final Watchdog watchdog = new Watchdog(this::handleHang);
    private final Consumer<Throwable> failureHandler;
    private final List<FileDisk> disks = new CopyOnWriteArrayList<>();
    private final Map<String, Supplier<Watchdog.Task>> startUpsByName = new ConcurrentHashMap<>();

    /** Watches the calling thread, which opens the disks, until {@link #finishOpening}. */
    StorageWatchdog(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        List<Thread> threads = List.of(Thread.currentThread());
        startUpsByName.put(OPENING_NAME, () -> new Watchdog.Task(OPENING_NAME, threads, disks.size()));
        watchdog.addTaskSource(
                () -> startUpsByName.values().stream().map(Supplier::get).toList());
        watchdog.startChecks();
    }

    void watchDisk(FileDisk disk) {
        disks.add(disk);
        // The disks share this counter.
        watchdog.setBackgroundProgressCounter(disk::getBackgroundWriteBytes);
    }

    void watchWorkers(SharedWorkers workers) {
        watchdog.addTaskSource(workers::listRunningTasks);
    }

    void finishOpening() {
        startUpsByName.remove(OPENING_NAME);
    }

    /** Watches the start-up that the calling thread runs, and whose recovery runs on {@code environment}. */
    void watchStartUp(String nodeId, FileDisk disk, NettyEnvironment environment) {
        List<Thread> threads =
                List.of(environment.callAsync(Thread::currentThread).join(), Thread.currentThread());
        String name = formatStartUpName(nodeId);
        startUpsByName.put(name, () -> new Watchdog.Task(name, threads, disk.getOperationCount()));
    }

    /** Call it after a failed start-up too. */
    void finishStartUp(String nodeId) {
        startUpsByName.remove(formatStartUpName(nodeId));
    }

    void watchEnvironment(NettyEnvironment environment) {
        watchdog.watchEnvironment(environment);
    }

    @Override
    public void close() {
        watchdog.close();
    }

    private static String formatStartUpName(String nodeId) {
        return nodeId + ": " + OPENING_NAME;
    }

    private void handleHang(Watchdog.Task task, RuntimeException failure) {
        // If the whole device hangs, so does this write, and no store is marked.
        CompletableFuture.runAsync(
                        () -> disks.forEach(
                                disk -> disk.recordHang(task.threads().getFirst(), MIN_HUNG_CALL_DURATION)),
                        Thread.ofPlatform().daemon().name("hang-marker")::start)
                .orTimeout(MARKER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(cause -> {
                    failure.addSuppressed(cause);
                    return null;
                })
                .join();
        failureHandler.accept(failure);
        if (!startUpsByName.isEmpty()) {
            // The thread that would act on the failure is part of the start-up, so the uncaught exception ends the
            // process.
            throw failure;
        }
    }
}
