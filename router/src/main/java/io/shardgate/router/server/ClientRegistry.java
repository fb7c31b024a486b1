package io.shardgate.router.server;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The open client connections of all event loops. Thread-safe. */
final class ClientRegistry {
    private final RespServerSettings settings;
    private final Set<RespChannelHandler> handlers = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastClientId = new AtomicLong();
    private volatile boolean isDraining;

    ClientRegistry(RespServerSettings settings) {
        this.settings = settings;
    }

    long generateClientId() {
        return lastClientId.incrementAndGet();
    }

    /** Returns false if the connection limit is reached, or if the server is draining. */
    synchronized boolean addClient(RespChannelHandler handler) {
        return !isDraining && handlers.size() < settings.maxConnectionCount() && handlers.add(handler);
    }

    synchronized void removeClient(RespChannelHandler handler) {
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

    int getConnectionCount() {
        return handlers.size();
    }

    /** Asks every connection to finish its requests, and returns whether all did so within {@code timeoutNanos}. */
    synchronized boolean drainClients(long timeoutNanos) throws InterruptedException {
        isDraining = true;
        handlers.forEach(handler -> handler.requestDrain(timeoutNanos / 2));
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
