package io.shardgate.router.server;

import io.shardgate.core.runtime.ConnectionLimit;
import io.shardgate.router.diagnosis.ClientInfo;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The open client connections of all event loops. Thread-safe. */
final class ClientRegistry {
    private final RespServerSettings settings;
    private final Set<RespChannelHandler> handlers = ConcurrentHashMap.newKeySet();
    private final ConnectionLimit<RespChannelHandler> unauthenticatedHandlers =
            new ConnectionLimit<>(Integer.MAX_VALUE);
    private final AtomicLong lastClientId = new AtomicLong();
    private volatile boolean isDraining;

    ClientRegistry(RespServerSettings settings) {
        this.settings = settings;
    }

    long generateClientId() {
        return lastClientId.incrementAndGet();
    }

    /**
     * Returns false if the server is draining, or if authenticated connections have reached the limit. At the limit, a new
     * connection replaces the oldest unauthenticated one of the host that has the most.
     */
    synchronized boolean addClient(RespChannelHandler handler) {
        if (isDraining) {
            return false;
        } else if (handlers.size() >= settings.maxConnectionCount()) {
            RespChannelHandler displaced = unauthenticatedHandlers.displaceConnection();
            if (displaced == null) {
                return false;
            }
            displaced.closeUnlessAuthenticated();
        }
        return handlers.add(handler);
    }

    synchronized void addUnauthenticatedClient(RespChannelHandler handler) {
        String address = handler.getInfo().getAddress();
        var _ = unauthenticatedHandlers.addConnection(handler, address.substring(0, address.lastIndexOf(':') + 1));
    }

    synchronized void removeUnauthenticatedClient(RespChannelHandler handler) {
        unauthenticatedHandlers.removeConnection(handler);
    }

    synchronized void removeClient(RespChannelHandler handler) {
        unauthenticatedHandlers.removeConnection(handler);
        if (handlers.remove(handler) && isDraining) {
            notifyAll();
        }
    }

    /** Replaces the handler of a connection that has migrated. Returns false if the server is draining. */
    synchronized boolean replaceClient(RespChannelHandler previous, RespChannelHandler next) {
        handlers.remove(previous);
        handlers.add(next);
        return !isDraining;
    }

    List<ClientInfo> listClients() {
        return handlers.stream().map(RespChannelHandler::getInfo).toList();
    }

    /** Excludes {@link #replaceClient}, so that a migrating connection sees the mark on its new event loop. */
    synchronized int killClients(Predicate<ClientInfo> filter) {
        List<RespChannelHandler> matches = handlers.stream()
                .filter(handler -> filter.test(handler.getInfo()))
                .toList();
        matches.forEach(RespChannelHandler::requestKill);
        return matches.size();
    }

    int getConnectionCount() {
        return handlers.size();
    }

    /** Asks every connection to finish its requests, and returns whether all did so within {@code timeoutNanos}. */
    synchronized boolean drainClients(long idleTimeoutNanos, long timeoutNanos) throws InterruptedException {
        isDraining = true;
        handlers.forEach(handler -> handler.requestDrain(Math.min(idleTimeoutNanos, timeoutNanos / 2)));
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        while (!handlers.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return handlers.isEmpty();
    }

    void closeClients() {
        handlers.forEach(RespChannelHandler::closeImmediately);
    }
}
