package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Enforces the call timeout while an application's callback blocks an I/O thread, and with it that thread's timer. Each
 * check runs on a thread that is free at that time, because the callbacks of the calls that it fails may block too.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer ends with its executor.
final class TimeoutWatchdog {
    static final long INTERVAL_MILLIS = 250;

    private final DefaultThreadFactory threadFactory = new DefaultThreadFactory("shardgate-client-watchdog", true);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(threadFactory);
    private final ExecutorService checkExecutor = Executors.newCachedThreadPool(threadFactory);

    TimeoutWatchdog(List<CallDispatcher> dispatchers) {
        Runnable check = () -> dispatchers.forEach(CallDispatcher::failBlockedCalls);
        timer.scheduleWithFixedDelay(
                () -> checkExecutor.execute(check), INTERVAL_MILLIS, INTERVAL_MILLIS, MILLISECONDS);
    }

    void stopThreads() {
        timer.shutdown();
        checkExecutor.shutdown();
    }
}
