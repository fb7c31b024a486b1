package io.shardgate.transport;

import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * A background task starts only while the {@link BackgroundBudget} has no debt. It waits before it takes any lock, and then runs at
 * normal priority, so pacing causes no priority inversion. Thread-safe.
 */
final class BackgroundPacer {
    private final BackgroundBudget budget;
    private final LongSupplier threadCpuClock;

    /** Fair, so that a sequence of short tasks cannot starve another task. */
    private final ReentrantLock startLock = new ReentrantLock(true);

    BackgroundPacer(BackgroundBudget budget, LongSupplier threadCpuClock) {
        this.budget = budget;
        this.threadCpuClock = threadCpuClock;
    }

    <T> T callTask(Callable<T> task) throws Exception {
        waitForBalance();
        long startCpuNanos = threadCpuClock.getAsLong();
        T result = task.call();
        budget.chargeTask(threadCpuClock.getAsLong() - startCpuNanos, System.nanoTime());
        return result;
    }

    private void waitForBalance() {
        startLock.lock();
        try {
            long delayNanos = budget.computeDelayNanos(System.nanoTime());
            while (delayNanos > 0) {
                LockSupport.parkNanos(delayNanos);
                delayNanos = budget.computeDelayNanos(System.nanoTime());
            }
        } finally {
            startLock.unlock();
        }
    }
}
