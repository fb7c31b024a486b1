package io.shardgate.storage.request.queue;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.runtime.Environment;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** An event loop that a test runs one iteration at a time. Every timer is due in the next iteration. */
final class ManualEventLoop {
    final ArrayDeque<Runnable> timers = new ArrayDeque<>();
    long nowNanos;

    private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();

    void runIteration(int durationMillis) {
        for (int remainingCount = timers.size(); remainingCount > 0; remainingCount--) {
            timers.remove().run();
        }
        while (!deferredTasks.isEmpty()) {
            deferredTasks.remove().run();
        }
        nowNanos += TimeUnit.MILLISECONDS.toNanos(durationMillis);
    }

    Environment createEnvironment() {
        return (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getNanoTime" -> nowNanos;
                    case "deferTask" -> deferredTasks.add((Runnable) requireNonNull(arguments)[0]);
                    case "scheduleTask" -> timers.add((Runnable) requireNonNull(arguments)[1]);
                    default -> throw new AssertionError("unexpected call of method=" + method.getName());
                });
    }
}
