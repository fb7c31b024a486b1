package io.shardgate.server;

import io.shardgate.disk.FileDisk;
import io.shardgate.transport.NettyEnvironment;
import io.shardgate.transport.Watchdog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fails a storage process whose start-up, event loop or worker lane hangs. The next start finds any damage behind that. */
final class StorageWatchdog implements AutoCloseable {
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(1);

    /** Half of the watchdog's timeout. */
    private static final Duration MIN_HUNG_CALL_DURATION = Duration.ofSeconds(30);

    private final Watchdog watchdog = new Watchdog(this::handleHang);
    private final Consumer<Throwable> failureHandler;
    private final Thread startingThread = Thread.currentThread();
    private volatile @Nullable FileDisk disk;
    private volatile @Nullable Thread recoveryThread;
    private volatile boolean isStarting = true;

    /** Watches the start-up that the calling thread runs. */
    StorageWatchdog(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        watchdog.addTaskSource(this::listStartUpTasks);
        watchdog.startChecks();
    }

    void watchDisk(FileDisk openDisk) {
        disk = openDisk;
        watchdog.setBackgroundProgressCounter(openDisk::getBackgroundWriteBytes);
    }

    /** The start-up continues on the calling thread, while the first one waits. */
    void beginRecovery() {
        recoveryThread = Thread.currentThread();
    }

    void finishStartUp(List<NettyEnvironment> environments) {
        environments.forEach(watchdog::watchEnvironment);
        isStarting = false;
    }

    @Override
    public void close() {
        watchdog.close();
    }

    private List<Watchdog.Task> listStartUpTasks() {
        FileDisk openDisk = disk;
        Thread thread = recoveryThread;
        List<Thread> threads = thread == null ? List.of(startingThread) : List.of(thread, startingThread);
        return isStarting
                ? List.of(
                        new Watchdog.Task("the start-up", threads, openDisk == null ? 0 : openDisk.getOperationCount()))
                : List.of();
    }

    private void handleHang(Watchdog.Task task, RuntimeException failure) {
        FileDisk openDisk = disk;
        if (openDisk != null) {
            // If the whole device hangs, so does this write, and no store is marked.
            CompletableFuture.runAsync(
                            () -> openDisk.recordHang(task.threads().getFirst(), MIN_HUNG_CALL_DURATION),
                            action -> Thread.ofPlatform()
                                    .daemon()
                                    .name("hang-marker")
                                    .start(action))
                    .orTimeout(MARKER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(cause -> {
                        failure.addSuppressed(cause);
                        return null;
                    })
                    .join();
        }
        failureHandler.accept(failure);
        if (isStarting) {
            // The thread that would act on the failure is part of the start-up, so the uncaught exception ends the
            // process.
            throw failure;
        }
    }
}
