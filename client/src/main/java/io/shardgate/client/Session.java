package io.shardgate.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of calls, usually one player's. A read sees everything that the session's calls wrote or read before it
 * began, and every write that was acknowledged before the session first used that shard. Concurrent calls have no
 * order. Thread-safe; it holds no connection and needs no closing.
 */
public final class Session {
    private final ShardgateClient client;

    /** Guarded by its own monitor. */
    private final SessionEntries entries;

    Session(ShardgateClient client, SessionEntries entries) {
        this.client = client;
        this.entries = entries;
    }

    /**
     * Runs a command and waits, for at most the call timeout. An interrupt does not end the wait.
     *
     * @throws NotAppliedException if the command failed and changed nothing
     * @throws OutcomeUnknownException if a write may have been applied
     */
    public <T extends @Nullable Object> T executeCommand(Command<T> command) {
        client.checkBlockingAllowed("executeCommand");
        BlockingCallback<T> callback = new BlockingCallback<>();
        return callback.awaitResult(client.submitCall(entries, command, callback));
    }

    /** Starts a command. The future completes on an I/O thread, and cancelling it does not cancel the command. */
    public <T extends @Nullable Object> CompletableFuture<T> submitCommand(Command<T> command) {
        CallFuture<T> future = new CallFuture<>(client);
        submitCommand(command, future);
        return future;
    }

    /** Starts a command without allocating a future. */
    public <T extends @Nullable Object> void submitCommand(Command<T> command, Callback<T> callback) {
        client.submitCall(entries, command, callback);
    }

    /** Returns a token that covers every completed call, for {@link ShardgateClient#resumeSession} or {@code SESSION}. */
    public String exportToken() {
        synchronized (entries) {
            return entries.exportToken(client.getClusterId()).toString();
        }
    }
}
