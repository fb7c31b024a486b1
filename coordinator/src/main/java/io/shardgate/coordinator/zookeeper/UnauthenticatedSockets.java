package io.shardgate.coordinator.zookeeper;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the number and the age of one port's connections that have not authenticated. At the limit it closes the oldest
 * one of the host that has the most, so a new connection is never refused. Thread-safe.
 */
final class UnauthenticatedSockets {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnauthenticatedSockets.class);
    static final int MAX_SOCKET_COUNT = 128;
    private static final long TIMEOUT_SECONDS = 5;

    /** In the order of arrival. An exceptional completion closes the socket. */
    private final Map<Socket, CompletableFuture<Void>> outcomesBySocket = new LinkedHashMap<>();

    /** Runs {@code authentication}, which reads from {@code socket}, on a new thread. */
    void startAuthentication(Socket socket, Runnable authentication) {
        addSocket(socket);
        // A name lookup would block the carrier of a virtual thread.
        Thread.ofPlatform().daemon().name("peer-authentication").start(() -> {
            try {
                authentication.run();
            } finally {
                removeSocket(socket);
            }
        });
    }

    synchronized void addSocket(Socket socket) {
        if (outcomesBySocket.size() >= MAX_SOCKET_COUNT) {
            Map<InetAddress, Long> countsByHost = outcomesBySocket.keySet().stream()
                    .collect(Collectors.groupingBy(Socket::getInetAddress, Collectors.counting()));
            var evicted = Collections.max(
                    outcomesBySocket.entrySet(),
                    Comparator.comparingLong(
                            entry -> countsByHost.getOrDefault(entry.getKey().getInetAddress(), 0L)));
            evicted.getValue().cancel(false);
            outcomesBySocket.remove(evicted.getKey());
        }
        CompletableFuture<Void> outcome = new CompletableFuture<Void>().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        outcomesBySocket.put(socket, outcome);
        var _ = outcome.whenComplete((_, failure) -> {
            if (failure != null) {
                // Closing a TLS socket waits for its handshake's current step.
                Thread.startVirtualThread(() -> closeSocket(socket));
            }
        });
    }

    synchronized void removeSocket(Socket socket) {
        CompletableFuture<Void> outcome = outcomesBySocket.remove(socket);
        if (outcome != null) {
            outcome.complete(null);
        }
    }

    private static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOGGER.debug("closing {} failed", socket, e);
        }
    }
}
