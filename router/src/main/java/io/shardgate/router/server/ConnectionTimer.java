package io.shardgate.router.server;

import io.shardgate.transport.NettyEnvironment;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A timer that can be cancelled, so that it does not keep the memory of a closed connection. */
final class ConnectionTimer {
    private final NettyEnvironment environment;
    private final Runnable expiryListener;
    private @Nullable Future<?> future;

    /** {@code expiryListener} runs after each task. */
    ConnectionTimer(NettyEnvironment environment, Runnable expiryListener) {
        this.environment = environment;
        this.expiryListener = expiryListener;
    }

    boolean isSet() {
        return future != null;
    }

    /** Replaces the scheduled task, if there is one. */
    void scheduleTask(long delayNanos, Runnable task) {
        cancelTask();
        Runnable expiry = () -> {
            future = null;
            environment.runGuarded(task);
            expiryListener.run();
        };
        future = environment.getEventLoop().schedule(expiry, delayNanos, TimeUnit.NANOSECONDS);
    }

    void cancelTask() {
        if (future != null) {
            future.cancel(false);
            future = null;
        }
    }
}
