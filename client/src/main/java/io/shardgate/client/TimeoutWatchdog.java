package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Enforces the call timeout while an application's callback blocks an I/O thread, and with it that thread's timer. Each
 * check runs on a thread that is free at that time, because the callbacks of the calls that it fails may block too.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer ends with its executor.
final class TimeoutWatchdog {
    static final long INTERVAL_MILLIS = 250;
    static final String BLOCKED_REASON =
            "no result within the call timeout, while an I/O thread of the client was blocked";
    private static final long BLOCKED_CHECK_MILLIS = 5;

    private final DefaultThreadFactory threadFactory = new DefaultThreadFactory("shardgate-client-watchdog", true);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(threadFactory);
    private final ExecutorService checkExecutor = Executors.newCachedThreadPool(threadFactory);

    private final AtomicLong startedCheckCount = new AtomicLong();

    /** Only the timer's thread uses it. */
    private long submittedCheckCount;

    TimeoutWatchdog(List<CallDispatcher> dispatchers) {
        Runnable check = () -> dispatchers.forEach(CallDispatcher::failBlockedCalls);
        timer.scheduleWithFixedDelay(() -> startCheck(check), INTERVAL_MILLIS, INTERVAL_MILLIS, MILLISECONDS);
    }

    /** A check that blocks in a callback gets a successor soon, because many further callbacks may block too. */
    private void startCheck(Runnable check) {
        if (startedCheckCount.get() < submittedCheckCount) {
            return;
        }
        long checkNumber = ++submittedCheckCount;
        Future<?> result = checkExecutor.submit(() -> {
            startedCheckCount.incrementAndGet();
            check.run();
        });
        timer.schedule(
                () -> {
                    if (!result.isDone() && checkNumber == submittedCheckCount) {
                        startCheck(check);
                    }
                },
                BLOCKED_CHECK_MILLIS,
                MILLISECONDS);
    }

    void stopThreads() {
        timer.shutdown();
        checkExecutor.shutdown();
    }
}
