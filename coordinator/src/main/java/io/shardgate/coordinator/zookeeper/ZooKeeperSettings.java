package io.shardgate.coordinator.zookeeper;

import io.shardgate.core.file.ContinuityDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a coordinator's metadata store.
 *
 * @param listenPort the coordinator's own port P; the store listens on P+2 to P+5
 * @param advertisedAddress this coordinator's entry in {@code coordinatorAddresses}
 * @param coordinatorAddresses the {@code host:port} of every coordinator, in any order
 * @param externalConnectString an existing ensemble to use in place of the embedded one
 */
public record ZooKeeperSettings(
        Path dataDirectory,
        String listenHost,
        int listenPort,
        String advertisedAddress,
        List<String> coordinatorAddresses,
        @Nullable String externalConnectString,
        @Nullable String clusterSecret,
        @Nullable TlsKeys tls,
        ContinuityDirectory continuityDirectory) {
    /** PEM text; the key is unencrypted PKCS #8. */
    public record TlsKeys(String certificateChain, String privateKey, String trustedCertificates) {
        @Override
        public String toString() {
            return "<redacted>";
        }
    }

    public ZooKeeperSettings {
        coordinatorAddresses = List.copyOf(new TreeSet<>(coordinatorAddresses));
        if (externalConnectString == null && !coordinatorAddresses.contains(advertisedAddress)) {
            throw new IllegalArgumentException("the coordinator addresses " + coordinatorAddresses
                    + " must include this coordinator's advertised address " + advertisedAddress);
        } else if (externalConnectString == null && coordinatorAddresses.size() % 2 == 0) {
            throw new IllegalArgumentException(
                    "the number of coordinators must be odd, such as 1 or 3, but is " + coordinatorAddresses.size());
        }
    }

    /** Uses the default continuity directory. */
    public ZooKeeperSettings(
            Path dataDirectory,
            String listenHost,
            int listenPort,
            String advertisedAddress,
            List<String> coordinatorAddresses,
            @Nullable String externalConnectString,
            @Nullable String clusterSecret,
            @Nullable TlsKeys tls) {
        this(
                dataDirectory,
                listenHost,
                listenPort,
                advertisedAddress,
                coordinatorAddresses,
                externalConnectString,
                clusterSecret,
                tls,
                ContinuityDirectory.DEFAULT);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "ZooKeeperSettings[" + advertisedAddress + " of " + coordinatorAddresses + "]";
    }
}
