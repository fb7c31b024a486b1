package io.shardgate.server;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.AdminMessage.AdminReply;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.transport.AdminClient;
import io.shardgate.transport.security.SecuritySettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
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
    private @Nullable AdminClient client;
    private @Nullable CompletableFuture<ClusterStatus> currentFetch;
    private int addressIndex;

    StatusSource(Supplier<List<String>> addressSource, SecuritySettings security) {
        this.addressSource = addressSource;
        this.security = security;
    }

    /** Concurrent callers share one fetch. It fails with an {@link IOException} if no elected coordinator answers. */
    synchronized CompletableFuture<ClusterStatus> fetchStatus() {
        if (client == null) {
            client = new AdminClient(security);
        }
        if (currentFetch == null || currentFetch.isDone()) {
            AdminClient openClient = client;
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

    private ClusterStatus callElectedCoordinator(AdminClient openClient) throws IOException {
        var request = new AdminRequest(ThreadLocalRandom.current().nextLong() | 1, new AdminCommand.GetStatus());
        List<String> addresses = addressSource.get();
        List<String> failures = new ArrayList<>();
        while (failures.size() < addresses.size()) {
            String address = addresses.get(addressIndex % addresses.size());
            try {
                AdminReply reply = (AdminReply) openClient.sendRequest(address, request, CALL_TIMEOUT);
                if (reply.result() instanceof AdminResult.Status(ClusterStatus status)) {
                    return status;
                }
                failures.add("address=" + address + ": not elected");
            } catch (IOException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
            addressIndex = (addressIndex + 1) % addresses.size();
        }
        throw new IOException("no elected coordinator answered: " + String.join("; ", failures));
    }

    @Override
    public synchronized void close() {
        if (client != null) {
            client.close();
        }
    }
}
