package io.shardgate.coordinator.zookeeper;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.apache.zookeeper.server.ServerCnxn;

/**
 * Bounds the number and the age of the client port's connections that have not authenticated, so that they cannot use up
 * ZooKeeper's limit for one address. It polls, because ZooKeeper's connection factories have no hook for a new connection.
 */
final class UnauthenticatedClients implements AutoCloseable {
    /** The rest of ZooKeeper's limit of 60 is room for the connections that arrive between two checks. */
    private static final int MAX_UNAUTHENTICATED_COUNT = 8;

    private static final long CHECK_INTERVAL_MILLIS = 50;

    private final Iterable<ServerCnxn> connections;
    private final boolean requiresSasl;
    private final Map<ServerCnxn, Long> firstSeenNanos = new LinkedHashMap<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("zookeeper-unauthenticated").factory());

    /** {@code connections} is a live view. Without {@code requiresSasl}, opening a session is the authentication. */
    UnauthenticatedClients(Iterable<ServerCnxn> connections, boolean requiresSasl) {
        this.connections = connections;
        this.requiresSasl = requiresSasl;
        var _ = executor.scheduleWithFixedDelay(
                this::closeExcessConnections, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void closeExcessConnections() {
        long nowNanos = System.nanoTime();
        Set<ServerCnxn> unauthenticated = StreamSupport.stream(connections.spliterator(), false)
                .filter(connection -> !isAuthenticated(connection))
                .collect(Collectors.toSet());
        firstSeenNanos.keySet().retainAll(unauthenticated);
        unauthenticated.forEach(connection -> firstSeenNanos.putIfAbsent(connection, nowNanos));
        int excessCount = firstSeenNanos.size() - MAX_UNAUTHENTICATED_COUNT;
        for (Map.Entry<ServerCnxn, Long> entry : firstSeenNanos.entrySet()) {
            if (excessCount-- > 0
                    || nowNanos - entry.getValue() > TimeUnit.SECONDS.toNanos(UnauthenticatedSockets.TIMEOUT_SECONDS)) {
                entry.getKey().close(ServerCnxn.DisconnectReason.CONNECTION_EXPIRED);
            }
        }
    }

    private boolean isAuthenticated(ServerCnxn connection) {
        return requiresSasl
                ? connection.getAuthInfo().stream()
                        .anyMatch(id -> id.getScheme().equals("sasl"))
                : connection.getSessionId() != 0;
    }

    @Override
    public void close() {
        executor.shutdown();
    }
}
