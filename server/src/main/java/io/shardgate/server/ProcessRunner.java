package io.shardgate.server;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.zookeeper.util.ServiceUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a server process the JVM's only job: SIGTERM drains it and exits with 0, and any failure exits with 1. */
public final class ProcessRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessRunner.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FATAL_LOG_TIMEOUT = Duration.ofSeconds(3);
    private static final int FAILURE_EXIT_CODE = 1;
    private static final int MAXIMUM_CAUSE_COUNT = 16;

    private ProcessRunner() {}

    /** Throws if {@code starter} does. Otherwise it never returns. */
    public static void runUntilExit(Supplier<? extends ServerProcess> starter) {
        // Netty's allocator would otherwise initialize Flight Recorder's event classes at start-up.
        System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
        Thread.setDefaultUncaughtExceptionHandler((_, cause) -> haltWithFailure(cause));
        // ZooKeeper would call System.exit, for example on a full disk, and the shutdown hook would then exit with 0.
        ServiceUtils.setSystemExitProcedure(
                exitCode -> haltWithFailure(new IllegalStateException("ZooKeeper failed with exitCode=" + exitCode)));
        ServerProcess process = startProcess(starter);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownProcess(process), "shutdown"));
        haltWithFailure(process.getFailure().join());
    }

    private static ServerProcess startProcess(Supplier<? extends ServerProcess> starter) {
        try {
            return starter.get();
        } catch (RuntimeException e) {
            // The caller reports the failure, and then calls System.exit.
            Runtime.getRuntime().addShutdownHook(new Thread(ProcessRunner::exitImmediately, "failed-start"));
            throw e;
        }
    }

    private static void shutDownProcess(ServerProcess process) {
        LOGGER.info("Shutting down");
        Duration timeout = SHUTDOWN_TIMEOUT.plus(process.getExtraDrainTimeout());
        CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> haltWithFailure(
                        new IllegalStateException("shutdown took more than " + timeout.toSeconds() + " s")));
        process.close();
        if (process.getFailure().isDone()) {
            haltWithFailure(process.getFailure().join());
        }
        LOGGER.info("Stopped");
        Runtime.getRuntime().halt(0);
    }

    /** Runs no shutdown hook: after a failure, nothing may be flushed or acknowledged. */
    private static synchronized void haltWithFailure(Throwable cause) {
        try {
            // A hanging disk or a full pipe blocks the logger.
            Thread.ofPlatform()
                    .name("fatal-error")
                    .start(() -> LOGGER.error("Stopping after a fatal error: {}", describeCauses(cause), cause))
                    .join(FATAL_LOG_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            exitImmediately();
        }
    }

    /**
     * Calls the C library's _exit. {@link Runtime#halt} stops the JVM and then runs RocksDB's static destructors, which
     * wait forever for a background thread that calls into Java, for example to log the same failure.
     */
    @SuppressWarnings("restricted")
    private static void exitImmediately() {
        try {
            Linker linker = Linker.nativeLinker();
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("_exit"),
                            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
                    .invokeExact(FAILURE_EXIT_CODE);
        } catch (Throwable e) {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }

    /** Returns {@code failure} and its causes, outermost first. */
    static List<Throwable> listCauses(Throwable failure) {
        List<Throwable> causes = new ArrayList<>();
        for (Throwable cause = failure;
                cause != null && causes.size() < MAXIMUM_CAUSE_COUNT;
                cause = cause.getCause()) {
            causes.add(cause);
        }
        return causes;
    }

    private static String describeCauses(Throwable failure) {
        return String.join(
                "; caused by ",
                listCauses(failure).stream().map(Throwable::toString).toList());
    }
}
