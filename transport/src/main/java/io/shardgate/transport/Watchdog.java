package io.shardgate.transport;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds tasks that make no progress, from a thread of its own. A task is charged for each interval in which its threads
 * were blocked, or else for the CPU time that they used. A paused or starved process, and a task that may be waiting for a busy
 * disk, are therefore charged little or nothing. See journal/watchdog.md.
 */
public final class Watchdog implements AutoCloseable {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** A task that runs slowly, or is blocked beside progressing background work, gets this many timeouts. */
    static final int SLOW_TASK_FACTOR = 10;

    /**
     * A running task. The first of {@code threads} does its work.
     *
     * @param name unique among the running tasks
     * @param progressCount changes whenever the task has made progress, or another one has taken its name
     */
    public record Task(String name, List<Thread> threads, long progressCount) {}

    private record Observation(long progressCount, long cpuNanos, long chargedNanos) {}

    private final List<Supplier<List<Task>>> taskSources = new CopyOnWriteArrayList<>();
    private final BiConsumer<Task, RuntimeException> hangListener;
    private final ToLongFunction<Thread> cpuTimeReader;
    private final Thread checkThread =
            Thread.ofPlatform().daemon().name("watchdog").unstarted(this::runChecks);
    private volatile LongSupplier backgroundProgressCounter = () -> 0;
    private Map<String, Observation> observationsByName = Map.of();
    private long backgroundProgressCount;

    /** {@code hangListener} runs once, on the watchdog's thread. The exception has the stack trace of the task. */
    public Watchdog(BiConsumer<Task, RuntimeException> hangListener) {
        this(hangListener, thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
    }

    Watchdog(BiConsumer<Task, RuntimeException> hangListener, ToLongFunction<Thread> cpuTimeReader) {
        this.hangListener = hangListener;
        this.cpuTimeReader = cpuTimeReader;
    }

    /** {@code source} runs on the watchdog's thread, and must not block. */
    public void addTaskSource(Supplier<List<Task>> source) {
        taskSources.add(source);
    }

    /** Watches the event loop and the worker lanes of {@code environment}, until that stops. */
    public void watchEnvironment(NettyEnvironment environment) {
        Thread loopThread = environment.callAsync(Thread::currentThread).join();
        AtomicLong probeCount = new AtomicLong();
        addTaskSource(() -> {
            Task loop = new Task("event loop " + loopThread.getName(), List.of(loopThread), probeCount.get());
            environment.execute(probeCount::incrementAndGet);
            return environment.isStopped()
                    ? List.of()
                    : Stream.concat(environment.getWorkerPools().streamRunningTasks(), Stream.of(loop))
                            .toList();
        });
    }

    /** {@code counter} changes while work progresses that a task may wait for, such as a compaction. It must not block. */
    public void setBackgroundProgressCounter(LongSupplier counter) {
        backgroundProgressCounter = counter;
    }

    public void startChecks() {
        checkThread.start();
    }

    @Override
    public void close() {
        checkThread.interrupt();
    }

    private void runChecks() {
        try {
            long startNanos;
            do {
                startNanos = System.nanoTime();
                Thread.sleep(CHECK_INTERVAL);
            } while (checkTasks(System.nanoTime() - startNanos));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns false after it has reported a hang. {@code elapsedNanos} is the time since the previous check. */
    boolean checkTasks(long elapsedNanos) {
        long previousBackgroundCount = backgroundProgressCount;
        backgroundProgressCount = backgroundProgressCounter.getAsLong();
        // A late check shows that the process was paused or starved, so its other threads could not run either.
        long intervalNanos = elapsedNanos > CHECK_INTERVAL.toNanos() * 3 / 2 ? 0 : elapsedNanos;
        Map<String, Observation> previousObservations = observationsByName;
        observationsByName = new HashMap<>();
        for (Task task :
                taskSources.stream().flatMap(source -> source.get().stream()).toList()) {
            long cpuNanos = task.threads().stream().mapToLong(cpuTimeReader).sum();
            Observation previous = previousObservations.get(task.name());
            long chargedNanos = 0;
            if (previous != null && previous.progressCount() == task.progressCount()) {
                boolean isBlocked =
                        cpuNanos == previous.cpuNanos() && backgroundProgressCount == previousBackgroundCount;
                chargedNanos = previous.chargedNanos()
                        + Math.max(
                                cpuNanos - previous.cpuNanos(),
                                isBlocked ? intervalNanos : intervalNanos / SLOW_TASK_FACTOR);
            }
            if (chargedNanos >= TIMEOUT.toNanos()) {
                RuntimeException failure = new IllegalStateException(task.name() + " has made no progress for at least "
                        + TIMEOUT.toSeconds() + " s; the stack trace shows where it hangs");
                failure.setStackTrace(task.threads().getFirst().getStackTrace());
                hangListener.accept(task, failure);
                return false;
            }
            observationsByName.put(task.name(), new Observation(task.progressCount(), cpuNanos, chargedNanos));
        }
        return true;
    }
}
