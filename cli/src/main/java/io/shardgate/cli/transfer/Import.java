package io.shardgate.cli.transfer;

import io.shardgate.cli.text.CliException;
import io.shardgate.server.UserCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Copies a source into a cluster, or compares the two. A result without problems means that the cluster has every key of the source. */
public final class Import implements AutoCloseable {
    /**
     * What an import does beyond copying.
     *
     * @param isComparing nothing is written, and each difference is a problem
     * @param isFollowing the source's changes are copied until it is fenced
     * @param allowsTemporaryFence a fence that a restart or a failover can end is no failure
     * @param deletesMissing the cluster's keys that the source lacks are deleted
     * @param isRestarting the progress of an interrupted run is ignored
     */
    public record Mode(
            boolean isComparing,
            boolean isFollowing,
            boolean allowsTemporaryFence,
            boolean deletesMissing,
            boolean isRestarting) {}

    private final Endpoint cluster;
    private final Mode mode;
    private final TransferReport report = new TransferReport(TransferReport::printNotice);
    private final ServerConnection clusterConnection;
    private final String clusterId;
    private final WriteJournal journal;

    public Import(Endpoint cluster, Mode mode) throws IOException {
        this.cluster = cluster;
        this.mode = mode;
        clusterConnection = new ServerConnection(cluster, 0);
        clusterId = Export.readClusterId(clusterConnection);
        journal = new WriteJournal(UserCache.getDirectory().resolve("unanswered-" + clusterId));
        if (!mode.isComparing()) {
            new ClusterWriter(clusterConnection, journal).cancelJournaledWrites();
        }
    }

    /** The name {@code -} stands for the standard input. */
    public TransferReport.Counts importFile(String name) throws IOException {
        try (FileSource source = new FileSource(name, report)) {
            if (mode.isComparing()) {
                try (ClusterSink<KeyComparer> sink = createComparingSink(0)) {
                    compareKeys(source, sink);
                }
                long keyCount = clusterConnection.castReply(clusterConnection.executeCommand("DBSIZE"), Long.class);
                TransferReport.printNotice("The cluster has " + keyCount + " keys in all");
            } else {
                copyFile(source);
            }
        }
        return report.getCounts();
    }

    public TransferReport.Counts importServer(Endpoint server) throws IOException {
        try (ServerConnection connection = new ServerConnection(server, 0)) {
            ServerSource source = new ServerSource(connection, server.database(), report);
            // A node of a Redis cluster knows nothing of the other nodes' keys.
            boolean hasAllKeys =
                    !source.getInfo().getOrDefault("cluster_enabled", "0").equals("1");
            if (!hasAllKeys && (mode.isFollowing() || mode.deletesMissing())) {
                throw new CliException(
                        "--follow and --delete-missing need a standalone source, but it has cluster_enabled=1");
            } else if (!hasAllKeys) {
                TransferReport.printNotice(
                        "The source is one node of a Redis cluster; repeat the command for each primary");
            }
            if (hasAllKeys && (mode.isComparing() || mode.deletesMissing())) {
                source.includeMissingKeys(new ServerReader(clusterConnection, report));
            }
            printOtherDatabases(source.getInfo(), server.database());
            if (mode.isComparing()) {
                try (ClusterSink<KeyComparer> sink =
                        createComparingSink(source.getReader().getDeadlineToleranceMillis())) {
                    compareKeys(source, sink);
                }
            } else {
                copyServer(server, connection, source);
            }
        }
        return report.getCounts();
    }

    @Override
    public void close() throws IOException {
        clusterConnection.close();
    }

    private void copyServer(Endpoint server, ServerConnection connection, ServerSource source) throws IOException {
        if (mode.isFollowing() && !mode.deletesMissing() && new ServerReader(clusterConnection, report).hasKeys()) {
            throw new CliException(
                    "--follow needs an empty cluster, or --delete-missing, which deletes the keys that the source lacks");
        }
        if (mode.deletesMissing() && !source.getReader().hasKeys()) {
            throw new CliException("the source's database=" + server.database()
                    + " is empty, so --delete-missing would delete every key");
        }
        try (ClusterSink<KeyWriter> sink = createWritingSink()) {
            if (mode.isFollowing()) {
                PermanentFence permanentFence = new PermanentFence(server, connection, mode.allowsTemporaryFence());
                permanentFence.checkServers();
                SourceFence fence = new SourceFence(connection);
                try (ChangeTracker tracker = new ChangeTracker(server)) {
                    copyKeys(new FollowedSource(source, fence, tracker, sink), sink);
                }
                TransferReport.printNotice(permanentFence.fenceServers());
            } else {
                copyKeys(source, sink);
            }
        }
    }

    private void copyFile(FileSource source) throws IOException {
        RecoveryDetector detector = createDetector();
        ProgressFile progressFile = createProgressFile(source, detector);
        Path deadlinePath = progressFile.locateCompanionFile();
        try (LineSink deadlines = LineSink.openFile(deadlinePath, _ -> true, _ -> {})) {
            try {
                try (ClusterSink<KeyWriter> sink = createWritingSink()) {
                    new TransferRun(source, new DeferredDeadlines(sink, deadlines), report, progressFile)
                            .transferKeys(deadlines.resumeFile(progressFile, mode.isRestarting()));
                }
                if (deadlines.flushChanges() > 0) {
                    activateDeadlines(deadlinePath);
                }
            } catch (IOException | RuntimeException e) {
                if (deadlines.flushChanges() > 0) {
                    TransferReport.printNotice(
                            "The keys that were imported with a deadline do not expire until an import"
                                    + " of their lines has reached its end");
                }
                throw e;
            }
            String _ = detector.readVerifiedSequences();
            progressFile.deleteFile();
            Files.delete(deadlinePath);
        }
    }

    private void activateDeadlines(Path deadlinePath) throws IOException {
        try (FileSource source = new FileSource(deadlinePath.toString(), report);
                ClusterSink<DeferredDeadlines.Activator> sink = new ClusterSink<>(
                        cluster,
                        connection -> new DeferredDeadlines.Activator(
                                connection, new ClusterWriter(connection, journal), report))) {
            new TransferRun(source, sink, report, ProgressFile.createDisabled()).transferKeys(null);
        }
    }

    private RecoveryDetector createDetector() throws IOException {
        return new RecoveryDetector(clusterConnection, "import may have lost imported keys");
    }

    private ProgressFile createProgressFile(KeySource source, RecoveryDetector detector) throws IOException {
        String identity = source.readIdentity();
        return new ProgressFile(
                identity == null ? null : "import " + clusterId + " " + identity, detector::readVerifiedSequences);
    }

    private void copyKeys(KeySource source, KeySink sink) throws IOException {
        RecoveryDetector detector = createDetector();
        ProgressFile progressFile = createProgressFile(source, detector);
        new TransferRun(source, sink, report, progressFile)
                .transferKeys(mode.isRestarting() ? null : progressFile.readProgress());
        String _ = detector.readVerifiedSequences();
        progressFile.deleteFile();
    }

    private void compareKeys(KeySource source, ClusterSink<KeyComparer> sink) throws IOException {
        new TransferRun(source, sink, report, ProgressFile.createDisabled()).transferKeys(null);
        sink.getHandlers().forEach(KeyComparer::finishHash);
    }

    private ClusterSink<KeyWriter> createWritingSink() throws IOException {
        return new ClusterSink<>(cluster, connection -> new KeyWriter(new ClusterWriter(connection, journal), report));
    }

    private ClusterSink<KeyComparer> createComparingSink(long deadlineToleranceMillis) throws IOException {
        return new ClusterSink<>(cluster, connection -> new KeyComparer(connection, report, deadlineToleranceMillis));
    }

    private static void printOtherDatabases(Map<String, String> info, int database) {
        info.forEach((name, text) -> {
            if (name.matches("db[0-9]+") && !name.equals("db" + database)) {
                TransferReport.printNotice("Ignoring the source's database " + name.substring(2) + " with "
                        + text.split(",", 2)[0] + "; end the URL in /" + name.substring(2) + " to select it");
            }
        });
    }
}
