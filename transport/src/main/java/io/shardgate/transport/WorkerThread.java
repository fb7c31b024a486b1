package io.shardgate.transport;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A thread of a worker lane, which shows the {@link Watchdog} the task that it runs. */
final class WorkerThread extends Thread {
    /** Increases at the start and at the end of each task, so it is odd while one runs. */
    private final AtomicLong transitionCount = new AtomicLong();

    private WorkerThread(Runnable loop, String name) {
        super(loop, name);
        setDaemon(true);
    }

    /** Creates a pool that adds each of its threads to {@code threads}, which is thread-safe. */
    static ExecutorService createPool(
            String namePrefix, int threadCount, boolean hasLowPriority, List<WorkerThread> threads) {
        AtomicInteger nextNumber = new AtomicInteger();
        ThreadFactory factory = loop -> {
            WorkerThread thread = new WorkerThread(
                    () -> {
                        if (hasLowPriority) {
                            ThreadScheduling.lowerPriority();
                        }
                        loop.run();
                    },
                    namePrefix + nextNumber.getAndIncrement());
            threads.add(thread);
            return thread;
        };
        return new ThreadPoolExecutor(
                threadCount, threadCount, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory) {
            @Override
            protected void beforeExecute(Thread thread, Runnable task) {
                countTransition();
            }

            @Override
            protected void afterExecute(Runnable task, @Nullable Throwable failure) {
                countTransition();
            }
        };
    }

    /** Makes the rest of the calling thread's task count as a new one. */
    static void reportProgress() {
        countTransition();
        countTransition();
    }

    Optional<Watchdog.Task> findRunningTask() {
        long count = transitionCount.get();
        return count % 2 == 0
                ? Optional.empty()
                : Optional.of(new Watchdog.Task("thread " + getName(), List.of(this), count));
    }

    private static void countTransition() {
        AtomicLong count = ((WorkerThread) currentThread()).transitionCount;
        count.setRelease(count.getPlain() + 1);
    }
}
