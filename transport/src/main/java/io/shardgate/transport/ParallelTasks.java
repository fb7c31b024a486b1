package io.shardgate.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A group of tasks of a few microseconds each. The calling thread runs them too, and never sleeps, so a helper that wakes up late only finds
 * none left. A parallel stream would park the caller, whose wake-up takes as long as several tasks.
 */
final class ParallelTasks {
    static final int HELPER_COUNT = Integer.getInteger("x.helpers", 3);

    /** A helper that has taken longer has lost its core. */
    private static final int MAX_SPIN_COUNT = 2_000;

    private final int taskCount;
    private final IntConsumer task;
    private final AtomicInteger startedCount = new AtomicInteger();
    private final AtomicInteger finishedCount = new AtomicInteger();
    private volatile @Nullable Throwable failure;

    private ParallelTasks(int taskCount, IntConsumer task) {
        this.taskCount = taskCount;
        this.task = task;
    }

    static void runTasks(int taskCount, IntConsumer task, Executor helpers) {
        ParallelTasks tasks = new ParallelTasks(taskCount, task);
        for (int index = 0; index < HELPER_COUNT; index++) {
            helpers.execute(tasks::runRemainingTasks);
        }
        tasks.runRemainingTasks();
        for (int spinCount = 0; tasks.finishedCount.get() < taskCount; spinCount++) {
            if (spinCount < MAX_SPIN_COUNT) {
                Thread.onSpinWait();
            } else {
                Thread.yield();
            }
        }
        if (tasks.failure != null) {
            throw new IllegalStateException("a parallel task has failed", tasks.failure);
        }
    }

    private void runRemainingTasks() {
        int runCount = 0;
        for (int index = startedCount.getAndIncrement(); index < taskCount; index = startedCount.getAndIncrement()) {
            runCount++;
            try {
                task.accept(index);
            } catch (Throwable e) {
                failure = e;
            }
        }
        finishedCount.addAndGet(runCount);
    }
}
