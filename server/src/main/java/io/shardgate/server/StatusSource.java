package io.shardgate.server;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.ElectedCoordinatorClient;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the elected coordinator for the status, so that every coordinator can serve the status page. Unlike a redirect,
 * this works through a tunnel or a load balancer, and an open page outlasts an election.
 */
final class StatusSource implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final Supplier<List<String>> addressSource;
    private final SecuritySettings security;
    private @Nullable ElectedCoordinatorClient client;
    private @Nullable CompletableFuture<ClusterStatus> currentFetch;

    StatusSource(Supplier<List<String>> addressSource, SecuritySettings security) {
        this.addressSource = addressSource;
        this.security = security;
    }

    /** Concurrent callers share one fetch. It fails with an {@link IOException} if no elected coordinator answers. */
    synchronized CompletableFuture<ClusterStatus> fetchStatus() {
        if (client == null) {
            client = new ElectedCoordinatorClient(new AdminClient(security), addressSource, CALL_TIMEOUT);
        }
        if (currentFetch == null || currentFetch.isDone()) {
            ElectedCoordinatorClient openClient = client;
            CompletableFuture<ClusterStatus> fetch = new CompletableFuture<>();
            currentFetch = fetch;
            Thread.startVirtualThread(() -> {
                try {
                    fetch.complete(callElectedCoordinator(openClient));
                } catch (IOException | RuntimeException e) {
                    fetch.completeExceptionally(e);
                }
            });
        }
        return currentFetch;
    }

    private static ClusterStatus callElectedCoordinator(ElectedCoordinatorClient openClient) throws IOException {
        try {
            AdminResult result =
                    openClient.sendRequest(ElectedCoordinatorClient.createRequest(new AdminCommand.GetStatus()));
            return ((AdminResult.Status) result).status();
        } catch (IOException e) {
            throw new IOException("no elected coordinator answered: " + e.getMessage(), e);
        }
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }
}
