package io.shardgate.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * An external ZooKeeper loses no acknowledged write during one connection, because a server closes its connections when it restarts or loses its
 * leader. A candidate creates its election node after {@link #watchConnection}, and each write lists the election nodes as witnesses. A candidate that
 * is listed, and still has that connection, therefore continues the metadata epoch.
 */
final class ConnectionWitness implements Watcher {
    /** No process creates this node, so its watch reports only changes of the connection. */
    private static final String WATCHED_PATH = "/shardgate/connection";

    private @Nullable ZooKeeper watchedClient;
    private volatile boolean hasDisconnected;

    void watchConnection(ZooKeeper client) throws InterruptedException {
        watchedClient = client;
        hasDisconnected = false;
        try {
            client.exists(WATCHED_PATH, this);
        } catch (KeeperException e) {
            hasDisconnected = true;
        }
    }

    @Override
    public void process(WatchedEvent event) {
        hasDisconnected = true;
    }

    boolean hasDisconnected() {
        return hasDisconnected;
    }

    /** Returns whether the candidate of {@code electionPath} cannot continue {@code stored}, while another of {@code candidateNames} may. */
    boolean mustYield(MetadataEpoch stored, String electionPath, Set<String> candidateNames) {
        List<String> listedNames = candidateNames.stream()
                .filter(name -> stored.witnessIds().contains(computeWitnessId(name)))
                .toList();
        boolean isListed = listedNames.stream().anyMatch(name -> electionPath.endsWith("/" + name));
        return isListed ? hasDisconnected && listedNames.size() > 1 : !listedNames.isEmpty();
    }

    /** Only the candidate of {@code electionPath} answers, so the quorum size is 1. */
    EpochWitnesses createEpochWitnesses(ZooKeeper client, String electionPath, Supplier<Set<String>> candidateNames) {
        boolean isWatched = client.equals(watchedClient);
        return new EpochWitnesses(
                () -> candidateNames.get().stream().collect(toMap(name -> name, ConnectionWitness::computeWitnessId)),
                (name, callback) -> {
                    boolean isOwnNode = isWatched && electionPath.endsWith("/" + name);
                    // ZooKeeper delivers a success after every earlier event of the watch, but a failure before its
                    // own.
                    client.sync(
                            electionPath,
                            (resultCode, _, _) -> callback.accept(
                                    resultCode == KeeperException.Code.OK.intValue() && isOwnNode && !hasDisconnected
                                            ? computeWitnessId(name)
                                            : 0),
                            null);
                });
    }

    /** The name of an election node contains a random UUID. */
    static long computeWitnessId(String candidateName) {
        return UUID.nameUUIDFromBytes(candidateName.getBytes(UTF_8)).getMostSignificantBits();
    }
}
