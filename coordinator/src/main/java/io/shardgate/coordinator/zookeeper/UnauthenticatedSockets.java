package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.runtime.ConnectionLimit;
import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the number and the age of one port's connections that have not authenticated. Thread-safe. */
final class UnauthenticatedSockets {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnauthenticatedSockets.class);
    static final int MAX_SOCKET_COUNT = 128;
    static final long TIMEOUT_SECONDS = 5;

    private final ConnectionLimit<Socket> limit = new ConnectionLimit<>(MAX_SOCKET_COUNT);

    /** ZooKeeper resolves a name of the peer before the authentication, and closing the socket does not end that lookup. */
    private final Semaphore threadPermits = new Semaphore(2 * MAX_SOCKET_COUNT);

    /** An exceptional completion closes the socket. */
    private final Map<Socket, CompletableFuture<Void>> outcomesBySocket = new ConcurrentHashMap<>();

    /** Runs {@code authentication}, which reads from {@code socket}, on a new thread. */
    void startAuthentication(Socket socket, Runnable authentication) {
        if (!threadPermits.tryAcquire()) {
            closeSocket(socket);
            return;
        }
        addSocket(socket);
        // A name lookup would block the carrier of a virtual thread.
        Thread.ofPlatform().daemon().name("peer-authentication").start(() -> {
            try {
                authentication.run();
            } finally {
                removeSocket(socket);
                threadPermits.release();
            }
        });
    }

    /** No other thread may use {@code socket} yet. */
    void addSocket(Socket socket) {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        outcomesBySocket.put(socket, outcome);
        Socket displaced = limit.addConnection(socket, socket.getInetAddress().getHostAddress());
        var _ = outcome.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).whenComplete((_, failure) -> {
            outcomesBySocket.remove(socket);
            limit.removeConnection(socket);
            if (failure != null) {
                // Closing a TLS socket waits for its handshake's current step.
                Thread.startVirtualThread(() -> closeSocket(socket));
            }
        });
        CompletableFuture<Void> displacedOutcome = displaced == null ? null : outcomesBySocket.get(displaced);
        if (displacedOutcome != null) {
            displacedOutcome.cancel(false);
        }
    }

    void removeSocket(Socket socket) {
        CompletableFuture<Void> outcome = outcomesBySocket.get(socket);
        if (outcome != null) {
            outcome.complete(null);
        }
    }

    private static void closeSocket(Socket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOGGER.debug("closing an unauthenticated socket failed", e);
        } catch (NullPointerException _) {
            // ZooKeeper's UnifiedSocket briefly has no delegate while another thread switches it to TLS.
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                    .execute(() -> closeSocket(socket));
        }
    }
}
