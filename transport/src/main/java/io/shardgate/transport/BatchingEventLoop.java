package io.shardgate.transport;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * An event loop whose iteration has four phases: read every ready channel, run timers and worker callbacks, run the
 * deferred tasks, and flush each connection once.
 */
final class BatchingEventLoop extends SingleThreadIoEventLoop {
    /** Limits how long tasks that defer further tasks can postpone the flush and the next read. */
    private static final int MAXIMUM_DEFERRAL_DEPTH = 16;

    private static final long UTILIZATION_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    static {
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
    private final ArrayDeque<Connection> unflushedConnections = new ArrayDeque<>();
    private final Consumer<Runnable> taskRunner;
    private final IoHandlerContext ioContext = new TimedIoContext();
    private final RequestBatcher requestBatcher = new RequestBatcher(this);
    private long windowStartNanos = System.nanoTime();
    private long windowIdleNanos;
    private long retainedBytes;
    private long oversizedBytes;
    private volatile double utilization;
    private volatile long iterationStartNanos = System.nanoTime();

    /** {@code taskRunner} runs each deferred task, and must not throw. */
    BatchingEventLoop(String threadName, IoBackend ioBackend, Consumer<Runnable> taskRunner) {
        super(null, new DefaultThreadFactory(threadName, true), ioBackend.createIoHandlerFactory());
        this.taskRunner = taskRunner;
    }

    void deferTask(Runnable task) {
        deferredTasks.add(task);
    }

    void scheduleFlush(Connection connection) {
        unflushedConnections.add(connection);
    }

    /** Counts the heap of the unsent {@link LargeMessage}s of all connections, and returns the new total. */
    long addRetainedBytes(long deltaBytes) {
        retainedBytes += deltaBytes;
        return retainedBytes;
    }

    /** Like {@link #addRetainedBytes}, for the messages that have a limit of their own. */
    long addOversizedBytes(long deltaBytes) {
        oversizedBytes += deltaBytes;
        return oversizedBytes;
    }

    RequestBatcher getRequestBatcher() {
        return requestBatcher;
    }

    double getUtilization() {
        return utilization;
    }

    /** Returns the time since the current iteration began, its wait for events included. Callable from any thread. */
    long getIterationAgeNanos() {
        return System.nanoTime() - iterationStartNanos;
    }

    @Override
    protected int runIo() {
        long startNanos = System.nanoTime();
        iterationStartNanos = startNanos;
        int eventCount = ioHandler().run(ioContext);
        long endNanos = System.nanoTime();
        windowIdleNanos += endNanos - startNanos;
        long windowNanos = endNanos - windowStartNanos;
        if (windowNanos >= UTILIZATION_WINDOW_NANOS) {
            utilization = Math.clamp(1 - (double) windowIdleNanos / windowNanos, 0, 1);

            windowStartNanos = endNanos;
            windowIdleNanos = 0;
        }
        return eventCount;
    }

    @Override
    protected void afterRunningAllTasks() {
        for (int depth = 0; depth < MAXIMUM_DEFERRAL_DEPTH && !deferredTasks.isEmpty(); depth++) {
            for (int remainingCount = deferredTasks.size(); remainingCount > 0; remainingCount--) {
                taskRunner.accept(deferredTasks.remove());
            }
        }
        requestBatcher.endIteration();
        flushConnections();
        super.afterRunningAllTasks();
    }

    void flushConnections() {
        for (int remainingCount = unflushedConnections.size(); remainingCount > 0; remainingCount--) {
            unflushedConnections.remove().flushOutput();
        }
    }

    /** Subtracts the time in channel handlers from the time in the I/O handler, which leaves the idle time. */
    private final class TimedIoContext implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return deferredTasks.isEmpty() && unflushedConnections.isEmpty() && !hasTasks() && !hasScheduledTasks();
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return BatchingEventLoop.this.delayNanos(currentTimeNanos);
        }

        @Override
        public long deadlineNanos() {
            return nextScheduledTaskDeadlineNanos();
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
            windowIdleNanos -= activeNanos;
        }
    }
}
