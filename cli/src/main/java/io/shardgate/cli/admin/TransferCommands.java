package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.Units;
import io.shardgate.cli.transfer.Endpoint;
import io.shardgate.cli.transfer.Export;
import io.shardgate.cli.transfer.Import;
import io.shardgate.cli.transfer.TransferReport;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.transport.security.TlsContext;
import io.shardgate.transport.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands {@code import} and {@code export}. Each exits with 1 if it has reported a problem. */
public final class TransferCommands {
    private TransferCommands() {}

    static final class TransferOptions {
        /** Outlasts a failover, and a router's wait before it reports a shard as down. */
        private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

        private final long startNanos = System.nanoTime();

        @Option(names = "--restart", description = "Begin again instead of resuming an interrupted run.")
        private boolean isRestarting;

        @Mixin
        private RouterSelection routers;

        @Mixin
        private AdminOptions admin;

        Endpoint createEndpoint() throws IOException {
            return new Endpoint("cluster", routers.createSettings(admin), 0, admin.getTimeout(DEFAULT_TIMEOUT));
        }

        /** Returns the exit code. */
        int printCounts(String verb, TransferReport.Counts counts, String problemName, boolean usesStandardError) {
            Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
            String text = verb + " " + counts.keyCount() + " keys with " + Units.formatSize(counts.byteCount()) + " in "
                    + Units.formatDuration(duration)
                    + (counts.expiredCount() == 0 ? "" : "; " + counts.expiredCount() + " others had expired")
                    + (counts.problemCount() == 0 ? "" : "; " + counts.problemCount() + " " + problemName);
            if (usesStandardError) {
                System.err.println(text);
            } else {
                admin.printResult(
                        Output.createObject()
                                .put("keyCount", counts.keyCount())
                                .put("byteCount", counts.byteCount())
                                .put("expiredCount", counts.expiredCount())
                                .put("problemCount", counts.problemCount())
                                .put("durationMillis", duration.toMillis()),
                        text);
            }
            return counts.problemCount() == 0 ? 0 : 1;
        }
    }

    @Command(
            name = "import",
            description = "Copy keys from JSON Lines or from a Redis server, replacing those of the same name.")
    public static final class ImportCommand implements Callable<Integer> {
        private static final String PASSWORD_VARIABLE = "REDISCLI_AUTH";

        @Parameters(
                paramLabel = "SOURCE",
                description =
                        "A file, - for the standard input, or redis[s]://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE]. Default password: variable "
                                + PASSWORD_VARIABLE + ".")
        private String source;

        @Option(names = "--compare", description = "Write nothing, and report each key that differs in the cluster.")
        private boolean isComparing;

        @Option(names = "--follow", description = "Also copy a server's changes, until it is set to refuse writes.")
        private boolean isFollowing;

        @Option(
                names = "--allow-temporary-fence",
                description =
                        "With --follow: succeed although a restart or a failover can let the source accept writes again.")
        private boolean allowsTemporaryFence;

        @Option(names = "--delete-missing", description = "Delete every key of the cluster that the server lacks.")
        private boolean deletesMissing;

        @Option(
                names = "--source-tls-ca",
                paramLabel = "FILE",
                description = "Trust these PEM certificates for a rediss:// source.")
        private @Nullable Path sourceCaFile;

        @Mixin
        private TransferOptions options;

        @Override
        public Integer call() throws IOException {
            boolean isServer = Endpoint.isUrl(source);
            if (isComparing && (isFollowing || deletesMissing)) {
                throw new CliException("--compare excludes --follow and --delete-missing");
            } else if (allowsTemporaryFence && !isFollowing) {
                throw new CliException("--allow-temporary-fence needs --follow");
            } else if (!isServer && (isFollowing || deletesMissing || sourceCaFile != null)) {
                throw new CliException("--follow, --delete-missing and --source-tls-ca need a redis:// source");
            }
            Endpoint cluster = options.createEndpoint();
            try (Import run = new Import(
                    cluster,
                    new Import.Mode(
                            isComparing, isFollowing, allowsTemporaryFence, deletesMissing, options.isRestarting))) {
                TransferReport.Counts counts =
                        isServer ? run.importServer(parseSource(cluster.timeout())) : run.importFile(source);
                return isComparing
                        ? options.printCounts("Matched", counts, "differences or problems", false)
                        : options.printCounts("Imported", counts, "problems", false);
            }
        }

        private Endpoint parseSource(Duration timeout) throws IOException {
            return Endpoint.parseUrl(
                    source,
                    System.getenv(PASSWORD_VARIABLE),
                    sourceCaFile == null
                            ? null
                            : new TlsContext(new TlsSettings(null, null, sourceCaFile)).getJdkClientContext(),
                    timeout);
        }
    }

    @Command(name = "export", description = "Write every key as JSON Lines. Each key is read at its own time.")
    public static final class ExportCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "The file to write or replace, or - for the standard output.")
        private String file;

        @Option(
                names = "--shard",
                paramLabel = "N",
                description = "Write only the keys of this shard's pool and slots. Needs the coordinators.")
        private @Nullable Integer shardId;

        @Mixin
        private TransferOptions options;

        @Override
        public Integer call() throws IOException {
            return options.printCounts(
                    "Exported",
                    Export.exportKeys(
                            options.createEndpoint(),
                            file,
                            shardId == null ? Export.Selection.ALL_KEYS : selectShard(shardId),
                            options.isRestarting),
                    "problems",
                    Export.isStandardOutput(file));
        }

        /** A restored cluster may have the shard's ancestor or its descendants instead. */
        private Export.Selection selectShard(int selectedId) {
            PoolTable pools = options.admin
                    .executeCommand(new AdminCommand.GetStatus(), AdminResult.Status.class)
                    .status()
                    .createPoolTable();
            if (selectedId < 0
                    || pools.listShardIds().stream().noneMatch(id -> ShardIds.haveCommonSlots(id, selectedId))) {
                throw new CliException("shard " + selectedId + " does not exist; 'status' lists the shards");
            }
            SlotRange slots = pools.getSlots(selectedId);
            return new Export.Selection(
                    ".shard-" + selectedId,
                    key -> ShardIds.haveCommonSlots(pools.computeShardId(key), selectedId)
                            && slots.containsSlot(Slots.computeSlot(key)));
        }
    }
}
