package io.shardgate.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The callback of {@link Session#executeCommand}. It runs no code of the application, so any thread may call it at once. */
final class BlockingCallback<T extends @Nullable Object> implements Callback<T> {
    /** An I/O thread that is not blocked fails the call earlier, and with a more specific error. */
    private static final long TIMEOUT_MARGIN_NANOS = MILLISECONDS.toNanos(TimeoutWatchdog.INTERVAL_MILLIS);

    private final CompletableFuture<T> outcome = new CompletableFuture<>();

    @Override
    public void handleResult(T result) {
        outcome.complete(result);
    }

    @Override
    public void handleFailure(ShardgateException failure) {
        outcome.completeExceptionally(failure);
    }

    /** Enforces the timeout of {@code call} itself, because this thread may hold a lock that blocks all other callbacks. */
    T awaitResult(Call<T> call) {
        boolean wasInterrupted = false;
        try {
            while (true) {
                try {
                    return outcome.get(
                            Math.max(0, call.deadlineNanos - System.nanoTime()) + TIMEOUT_MARGIN_NANOS, NANOSECONDS);
                } catch (TimeoutException e) {
                    call.failIfOverdue(System.nanoTime(), TimeoutWatchdog.BLOCKED_REASON);
                } catch (InterruptedException e) {
                    wasInterrupted = true;
                }
            }
        } catch (ExecutionException e) {
            throw ((ShardgateException) Objects.requireNonNull(e.getCause())).recordStackTrace();
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
