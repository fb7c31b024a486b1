package io.shardgate.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The future of a call, or a stage that depends on it. It refuses to block an I/O thread, which has to complete it. */
final class CallFuture<T extends @Nullable Object> extends CompletableFuture<T> implements Callback<T> {
    private final ShardgateClient client;

    CallFuture(ShardgateClient client) {
        this.client = client;
    }

    @Override
    public void handleResult(T result) {
        complete(result);
    }

    @Override
    public void handleFailure(ShardgateException failure) {
        completeExceptionally(failure);
    }

    @Override
    public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
        return new CallFuture<>(client);
    }

    @Override
    public T join() {
        checkWaitAllowed();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkWaitAllowed();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkWaitAllowed();
        return super.get(timeout, unit);
    }

    private void checkWaitAllowed() {
        if (!isDone()) {
            client.checkBlockingAllowed("waiting for a call's future");
        }
    }
}
