package io.shardgate.server;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.transport.security.SecuritySettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a coordinator process.
 *
 * @param zooKeeperConnectString an existing ensemble; if absent, the coordinators embed one
 */
public record CoordinatorProcessSettings(
        ProcessSettings process,
        Path dataDirectory,
        @Nullable String zooKeeperConnectString,
        PlacementSettings placement,
        boolean awaitsRestore) {
    public CoordinatorProcessSettings(
            ProcessSettings process,
            Path dataDirectory,
            @Nullable String zooKeeperConnectString,
            PlacementSettings placement) {
        this(process, dataDirectory, zooKeeperConnectString, placement, false);
    }

    public CoordinatorProcessSettings {
        process.requireClusterSecretUnlessLoopback();
        process.requireSecretUnlessLoopback(
                process.security().adminSecret(), "administrator secret", SecuritySettings.ADMIN_SECRET_VARIABLE);
        process.checkAdvertisedHost();
        SecuritySettings security = process.security();
        if ((security.adminSecret() == null) != (security.clusterSecret() == null)) {
            throw new IllegalArgumentException(
                    "a coordinator needs both the administrator secret and the cluster secret, or neither");
        }
    }
}
