package io.shardgate.server;

import io.shardgate.core.file.ContinuityDirectory;
import io.shardgate.core.topology.Location;
import io.shardgate.transport.HostPort;
import io.shardgate.transport.IoBackend;
import io.shardgate.transport.TransportSettings;
import io.shardgate.transport.security.Secret;
import io.shardgate.transport.security.SecuritySettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that every server process has.
 *
 * @param listenAddress the first of the process's consecutive ports
 * @param advertisedAddress how other processes reach {@code listenAddress}
 * @param memoryBytes the memory of the whole process, from which its caches and limits derive
 * @param batchInterval the longest time for which a router holds a request in order to batch it (journal/request-batching.md)
 */
public record ProcessSettings(
        String nodeId,
        HostPort listenAddress,
        HostPort advertisedAddress,
        List<String> coordinatorAddresses,
        long memoryBytes,
        SecuritySettings security,
        IoBackend ioBackend,
        Duration batchInterval,
        Location location,
        boolean areLinkFaultsEnabled,
        ContinuityDirectory continuityDirectory) {
    public static final long MINIMUM_MEMORY_BYTES = 64L << 20;

    private static final Duration MAXIMUM_BATCH_INTERVAL = Duration.ofMillis(5);
    private static final int HTTP_PORT_OFFSET = 1;
    private static final long MINIMUM_SEND_BUFFER_LIMIT_BYTES = 96L << 20;

    public ProcessSettings {
        if (nodeId.isBlank() || nodeId.chars().anyMatch(Character::isISOControl)) {
            throw new IllegalArgumentException("the node ID must not be blank or contain control characters");
        }
        if (listenAddress.port() == 0 || advertisedAddress.port() == 0) {
            throw new IllegalArgumentException(
                    "listenAddress=" + listenAddress + " and advertisedAddress=" + advertisedAddress + " need a port");
        }
        if (coordinatorAddresses.isEmpty()) {
            throw new IllegalArgumentException("at least one coordinator address is required");
        }
        if (memoryBytes < MINIMUM_MEMORY_BYTES) {
            throw new IllegalArgumentException("memoryBytes=" + memoryBytes + " is below " + MINIMUM_MEMORY_BYTES);
        }
        if (batchInterval.compareTo(MAXIMUM_BATCH_INTERVAL) > 0) {
            throw new IllegalArgumentException("batchInterval=" + batchInterval.toMillis() + " ms must be at most "
                    + MAXIMUM_BATCH_INTERVAL.toMillis() + " ms");
        }
        coordinatorAddresses = coordinatorAddresses.stream()
                .map(address -> HostPort.parseAddress(address).toString())
                .toList();
    }

    HostPort getHttpAddress() {
        return listenAddress.addPortOffset(HTTP_PORT_OFFSET);
    }

    TransportSettings createTransportSettings() {
        return new TransportSettings(security, ioBackend, Math.max(MINIMUM_SEND_BUFFER_LIMIT_BYTES, memoryBytes / 8));
    }

    /** Throws if the process would be reachable from other machines without {@code secret}. */
    void requireSecretUnlessLoopback(@Nullable Secret secret, String secretName, String variableName) {
        if (secret == null && !listenAddress.resolveAddress().getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("listenAddress=" + listenAddress + " is not a loopback address, so the "
                    + secretName + " is required; give its file or set " + variableName);
        }
    }

    void requireClusterSecretUnlessLoopback() {
        requireSecretUnlessLoopback(
                security.clusterSecret(), "cluster secret", SecuritySettings.CLUSTER_SECRET_VARIABLE);
    }

    /** Throws for an advertised address such as 0.0.0.0, which names a different machine on each peer, or one that the certificate lacks. */
    void checkAdvertisedHost() {
        if (advertisedAddress.host().matches("[0.:]+")) {
            throw new IllegalArgumentException("advertisedAddress=" + advertisedAddress
                    + " is a wildcard; advertise the address that other processes connect to");
        }
        if (security.tls() != null) {
            security.tls().checkHostName(advertisedAddress.host());
        }
    }
}
