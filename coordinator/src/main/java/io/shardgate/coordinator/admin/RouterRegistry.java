package io.shardgate.coordinator.admin;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.admin.ProcessStatus;
import io.shardgate.core.message.MapMessage.RouterHeartbeat;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.RelayedPeer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The routers that this coordinator process has heard from, whether or not it was elected then. */
public final class RouterRegistry {
    private static final long SILENCE_NANOS = SECONDS.toNanos(5);
    private static final long RETENTION_NANOS = HOURS.toNanos(1);

    private final LongSupplier nanoClock;

    /** Ordered by the time of the last heartbeat. */
    private final LinkedHashMap<String, Contact> contactsByRouterId = new LinkedHashMap<>();

    private final Set<Peer> openConnections = new HashSet<>();

    private record Contact(
            Peer connection, long lastHeartbeatNanos, boolean isStopping, String problem, String version) {}

    public RouterRegistry(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    public void handleHeartbeat(Peer sender, RouterHeartbeat heartbeat) {
        openConnections.add(sender);
        contactsByRouterId.putLast(
                heartbeat.routerId(),
                new Contact(
                        sender,
                        nanoClock.getAsLong(),
                        heartbeat.isStopping(),
                        heartbeat.problem(),
                        heartbeat.version()));
        removeExpiredContacts();
    }

    public void handleDisconnect(Peer peer) {
        openConnections.remove(peer);
    }

    List<ProcessStatus> listRouters() {
        removeExpiredContacts();
        return new TreeMap<>(contactsByRouterId)
                .entrySet().stream()
                        .map(entry -> new ProcessStatus(
                                entry.getKey(),
                                isRunning(entry.getValue()),
                                "",
                                entry.getValue().version()))
                        .toList();
    }

    List<String> listProblems() {
        removeExpiredContacts();
        return new TreeMap<>(contactsByRouterId)
                .entrySet().stream()
                        .filter(entry -> !entry.getValue().isStopping())
                        .flatMap(entry -> findProblem(entry.getKey(), entry.getValue()).stream())
                        .toList();
    }

    private Optional<String> findProblem(String routerId, Contact contact) {
        if (!isRunning(contact)) {
            return Optional.of("router " + routerId + " is down; its last heartbeat was "
                    + NANOSECONDS.toSeconds(getSilenceNanos(contact)) + " s ago");
        }
        if (contact.problem().isEmpty() && contact.connection() instanceof RelayedPeer) {
            return Optional.of("router " + routerId + StatusBuilder.RELAY_PROBLEM);
        }
        return contact.problem().isEmpty()
                ? Optional.empty()
                : Optional.of("router " + routerId + ": " + contact.problem());
    }

    private boolean isRunning(Contact contact) {
        return !contact.isStopping()
                && openConnections.contains(contact.connection())
                && getSilenceNanos(contact) < SILENCE_NANOS;
    }

    private long getSilenceNanos(Contact contact) {
        return nanoClock.getAsLong() - contact.lastHeartbeatNanos();
    }

    private void removeExpiredContacts() {
        while (!contactsByRouterId.isEmpty()
                && getSilenceNanos(contactsByRouterId.firstEntry().getValue()) >= RETENTION_NANOS) {
            contactsByRouterId.pollFirstEntry();
        }
    }
}
