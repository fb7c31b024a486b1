package io.shardgate.cli.transfer;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.file.DurableFiles;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Predicate;

/** Writes a cluster's keys as JSON Lines. A regular file gets its name only once it is complete and durable. */
public final class Export {
    /** The keys to write. {@code fileSuffix} keeps an export from resuming that of another selection. */
    public record Selection(String fileSuffix, Predicate<byte[]> keyFilter) {
        public static final Selection ALL_KEYS = new Selection("", _ -> true);
    }

    private Export() {}

    public static boolean isStandardOutput(String name) {
        return Set.of("-", "/dev/stdout").contains(name);
    }

    /** With {@code isRestarting}, the progress of an interrupted run is ignored. */
    public static TransferReport.Counts exportKeys(
            Endpoint cluster, String name, Selection selection, boolean isRestarting) throws IOException {
        TransferReport report = new TransferReport(TransferReport::printNotice);
        try (ServerConnection connection = new ServerConnection(cluster, 0)) {
            String clusterId = readClusterId(connection);
            ServerSource source = new ServerSource(connection, 0, report);
            RecoveryDetector detector = new RecoveryDetector(connection, "export may have lost exported writes");
            Path path = Path.of(name);
            if (isStandardOutput(name) || (Files.exists(path) && !Files.isRegularFile(path))) {
                try (OutputStream output = isStandardOutput(name)
                        ? new FileOutputStream(FileDescriptor.out)
                        : new FileOutputStream(name)) {
                    new TransferRun(
                                    source,
                                    new LineSink(output, null, selection.keyFilter(), report::addChange),
                                    report,
                                    ProgressFile.createDisabled())
                            .transferKeys(null);
                }
                String _ = detector.readVerifiedSequences();
            } else {
                writeFile(
                        source,
                        report,
                        clusterId,
                        selection,
                        detector,
                        Files.exists(path) ? path.toRealPath() : path.toAbsolutePath(),
                        isRestarting);
            }
        }
        return report.getCounts();
    }

    /** The read waits until the router has its shard map, and with it the ID. */
    static String readClusterId(ServerConnection connection) throws IOException {
        long _ = connection.castReply(connection.executeCommand("EXISTS", ""), Long.class);
        String clusterId = connection.readInfo("shardgate").get("cluster_id");
        if (clusterId == null) {
            throw new CliException("--router names a server that is no Shardgate router");
        }
        return clusterId;
    }

    private static void writeFile(
            ServerSource source,
            TransferReport report,
            String clusterId,
            Selection selection,
            RecoveryDetector detector,
            Path path,
            boolean isRestarting)
            throws IOException {
        // With the cluster's ID in the name, no export of another cluster is continued.
        Path partialPath = Path.of(path + "." + clusterId + selection.fileSuffix() + ".partial");
        // The sequences precede the first read, because any later write may have outdated a line.
        ProgressFile progressFile = new ProgressFile("export " + partialPath, detector::formatInitialSequences);
        try (LineSink sink = LineSink.openFile(partialPath, selection.keyFilter(), report::addChange)) {
            new TransferRun(source, sink, report, progressFile)
                    .transferKeys(sink.resumeFile(progressFile, isRestarting));
            String _ = detector.readVerifiedSequences();
            progressFile.deleteFile();
            DurableFiles.renameFile(partialPath, path);
        }
    }
}
