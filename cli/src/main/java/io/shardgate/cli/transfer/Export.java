package io.shardgate.cli.transfer;

import io.shardgate.cli.text.CliException;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.core.file.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Writes a cluster's keys as JSON Lines. A regular file gets its name only once it is complete and durable. */
public final class Export {
    private static final int BUFFER_BYTES = 256 << 10;

    private Export() {}

    public static boolean isStandardOutput(String name) {
        return Set.of("-", "/dev/stdout").contains(name);
    }

    /** With {@code isRestarting}, the progress of an interrupted run is ignored. */
    public static TransferReport.Counts exportKeys(Endpoint cluster, String name, boolean isRestarting)
            throws IOException {
        TransferReport report = new TransferReport(TransferReport::printNotice);
        try (ServerConnection connection = new ServerConnection(cluster, 0)) {
            String clusterId = readClusterId(connection);
            ServerSource source = new ServerSource(connection, 0, report);
            Path path = Path.of(name);
            if (isStandardOutput(name) || (Files.exists(path) && !Files.isRegularFile(path))) {
                try (OutputStream output = isStandardOutput(name)
                        ? new FileOutputStream(FileDescriptor.out)
                        : new FileOutputStream(name)) {
                    new TransferRun(source, new LineSink(output, null, report), report, new ProgressFile(null))
                            .transferKeys(null);
                }
            } else {
                writeFile(
                        source,
                        report,
                        clusterId,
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
            ServerSource source, TransferReport report, String clusterId, Path path, boolean isRestarting)
            throws IOException {
        // With the cluster's ID in the name, no export of another cluster is continued.
        Path partialPath = Path.of(path + "." + clusterId + ".partial");
        ProgressFile progressFile = new ProgressFile("export " + partialPath);
        try (FileChannel channel = FileChannel.open(partialPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (channel.tryLock() == null) {
                throw new CliException("another export is writing file=" + partialPath);
            }
            ProgressFile.Progress saved = isRestarting ? null : progressFile.readProgress();
            if (saved == null || saved.outputBytes() > channel.size()) {
                saved = null;
                progressFile.deleteFile();
            }
            long outputBytes = saved == null ? 0 : saved.outputBytes();
            channel.truncate(outputBytes).position(outputBytes);
            new TransferRun(
                            source,
                            new LineSink(Channels.newOutputStream(channel), channel, report),
                            report,
                            progressFile)
                    .transferKeys(saved);
            progressFile.deleteFile();
            DurableFiles.renameFile(partialPath, path);
        }
    }

    private static final class LineSink implements KeySink {
        private final OutputStream output;
        private final @Nullable FileChannel file;
        private final TransferReport report;
        private byte @Nullable [] lastKey;

        LineSink(OutputStream output, @Nullable FileChannel file, TransferReport report) {
            this.output = new BufferedOutputStream(output, BUFFER_BYTES);
            this.file = file;
            this.report = report;
        }

        /** A key that was deleted during the export needs a line only if its first parts are in the file. */
        @Override
        public void acceptChange(KeyChange change, long lineNumber) throws IOException {
            if (!(change instanceof KeyChange.Deletion) || Arrays.equals(change.key(), lastKey)) {
                output.write(JsonMapper.shared().writeValueAsBytes(KeyJson.formatChange(change)));
                output.write('\n');
                lastKey = change.key();
                report.addChange(change);
            }
        }

        @Override
        public long flushChanges() throws IOException {
            output.flush();
            if (file == null) {
                return 0;
            }
            file.force(false);
            return file.position();
        }
    }
}
