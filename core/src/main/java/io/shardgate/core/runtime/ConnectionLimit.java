package io.shardgate.core.runtime;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds one port's unauthenticated connections. At the limit, the oldest one of the host that has the most gives way, so a
 * new connection is never refused. Thread-safe.
 */
public final class ConnectionLimit<T> {
    private final int maxConnectionCount;

    /** In the order of arrival. */
    private final Map<T, String> hostsByConnection = new LinkedHashMap<>();

    private final Map<String, Integer> countsByHost = new HashMap<>();

    public ConnectionLimit(int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    /** Returns the displaced connection, which the caller must close. */
    public synchronized @Nullable T addConnection(T connection, String host) {
        T displaced = hostsByConnection.size() >= maxConnectionCount ? displaceConnection() : null;
        hostsByConnection.put(connection, host);
        countsByHost.merge(host, 1, Integer::sum);
        return displaced;
    }

    /** Removes and returns the connection that must give way, or null if there is none. */
    public synchronized @Nullable T displaceConnection() {
        if (hostsByConnection.isEmpty()) {
            return null;
        }
        Integer highestCount = Collections.max(countsByHost.values());
        T displaced = hostsByConnection.entrySet().stream()
                .filter(entry -> highestCount.equals(countsByHost.get(entry.getValue())))
                .findFirst()
                .orElseThrow()
                .getKey();
        removeConnection(displaced);
        return displaced;
    }

    /** Returns whether {@code connection} was still counted. */
    public synchronized boolean removeConnection(T connection) {
        String host = hostsByConnection.remove(connection);
        if (host != null) {
            countsByHost.computeIfPresent(host, (_, count) -> count == 1 ? null : count - 1);
        }
        return host != null;
    }
}
