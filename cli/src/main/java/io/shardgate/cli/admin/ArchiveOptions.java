package io.shardgate.cli.admin;

import io.shardgate.backup.backend.ObjectStores;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.cli.text.CliException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that select one cluster's archive. */
final class ArchiveOptions {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "URL",
            description = "The archive, as given to 'backup start'.")
    private String url;

    @Option(names = "--cluster-id", paramLabel = "ID", description = "The cluster, if several have used the archive.")
    private String clusterId = "";

    String getUrl() {
        return url;
    }

    /** Opens the archive of the running cluster with {@code runningClusterId}. */
    ClusterArchive openArchiveOf(long runningClusterId) throws IOException {
        if (!clusterId.isEmpty() && !Long.toHexString(runningClusterId).equalsIgnoreCase(clusterId)) {
            throw new CliException("--cluster-id=" + clusterId + " is not the named cluster, which has clusterId="
                    + Long.toHexString(runningClusterId));
        }
        return ClusterArchive.openArchive(new ObjectStores(), url, runningClusterId);
    }

    ClusterArchive openArchive() throws IOException {
        ObjectStore.Factory stores = new ObjectStores();
        ObjectStore store = stores.openStore(url);
        List<Long> allIds = ClusterArchive.listClusterIds(store);
        List<Long> matchingIds = allIds.stream()
                .filter(id -> clusterId.isEmpty() || Long.toHexString(id).equalsIgnoreCase(clusterId))
                .toList();
        if (matchingIds.size() == 1) {
            return ClusterArchive.openArchive(stores, url, matchingIds.getFirst());
        } else if (allIds.isEmpty()) {
            throw new CliException("url=" + url + " has no backup: it lacks an object in clusters/");
        }
        StringBuilder message = new StringBuilder("choose one of the archive's clusters with --cluster-id:");
        for (long id : allIds) {
            message.append("\n  ")
                    .append(Long.toHexString(id))
                    .append(": ")
                    .append(RestoreWindow.fromPoints(new ClusterArchive(store, id).listPoints())
                            .formatText());
        }
        throw new CliException(message.toString());
    }
}
