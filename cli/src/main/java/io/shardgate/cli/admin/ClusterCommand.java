package io.shardgate.cli.admin;

import io.shardgate.cli.local.AddGroupCommand;
import io.shardgate.cli.local.ClusterUpCommand;
import io.shardgate.cli.local.DirectoryOption;
import io.shardgate.cli.local.IncompleteBackupOption;
import io.shardgate.cli.local.LocalCluster;
import io.shardgate.cli.local.NodeStartCheck;
import io.shardgate.cli.process.PoolConverter;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.text.Table;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.server.restore.BackupManifest;
import io.shardgate.server.restore.DirectoryRestore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Run a local cluster, or initialize, upgrade or restore a deployed one.",
        subcommands = {ClusterUpCommand.class, AddGroupCommand.class})
public final class ClusterCommand {
    @Command(name = "start-node", description = "Start one stopped process of a local cluster.")
    void startNode(
            @Parameters(paramLabel = "NODE_ID", description = "An ID from cluster.json.") String nodeId,
            @Mixin DirectoryOption directory,
            @Mixin Output output)
            throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(directory.getPath());
        long pid = cluster.startNode(nodeId);
        Optional<String> refusal = NodeStartCheck.awaitAdmission(cluster, cluster.getNode(nodeId));
        output.printResult(
                Output.createObject().put("id", nodeId).put("pid", pid).put("problem", refusal.orElse("")),
                "Started " + nodeId + " with pid " + pid
                        + refusal.map(reason ->
                                        ", but it cannot join a group now: " + Table.escapeControlCharacters(reason))
                                .orElse(""));
    }

    @Command(name = "down", description = "Stop all processes of a local cluster, and keep the data.")
    void stopCluster(@Mixin DirectoryOption directory, @Mixin Output output) throws IOException {
        int stoppedCount = LocalCluster.openCluster(directory.getPath()).stopCluster();
        output.printResult(
                Output.createObject().put("stoppedProcessCount", stoppedCount),
                "Stopped " + stoppedCount + " processes");
    }

    @Command(
            name = "upgrade",
            description =
                    "Raise the format level once every process runs the new release. Earlier releases then cannot start.")
    void upgradeCluster(@Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.UpgradeCluster());
    }

    @Command(
            name = "restore",
            description =
                    "Verify copied storage directories, and make them members of a new cluster on empty coordinators. Run it on each storage host.")
    void restoreCluster(
            @Option(
                            names = "--manifest",
                            required = true,
                            paramLabel = "FILE",
                            description = "The manifest from 'backup inspect'.")
                    Path manifestFile,
            @Option(
                            names = "--data-dir",
                            required = true,
                            paramLabel = "D",
                            description = "The copied directory of a stopped storage node. May be repeated.")
                    List<Path> dataDirectories,
            @Mixin IncompleteBackupOption incompleteBackup,
            @Mixin AdminOptions admin)
            throws IOException {
        ProgressLine.TERMINAL.showText("Verifying the backup");
        DirectoryRestore restore = DirectoryRestore.verifyBackup(
                BackupManifest.readFile(manifestFile), dataDirectories, List.of(), incompleteBackup.isAllowed());
        long clusterId = admin.executeCommand(restore.createCommand(), AdminResult.Restored.class)
                .clusterId();
        restore.assignClusterId(clusterId);
        admin.printSummary(
                "Restored " + dataDirectories + " into clusterId=" + clusterId + "; now start their storage nodes");
    }

    @Command(name = "check-trades", description = "List the trades that forced recoveries have left half done.")
    void checkTrades(@Mixin AdminOptions admin) {
        TradeReport trades = TradeReport.checkTrades(admin);
        admin.printResult(trades.addJson(Output.createObject()), trades.formatText());
        if (!trades.problem().isEmpty()) {
            throw new CliException("the list is incomplete: " + trades.problem());
        }
    }

    @Command(name = "init", description = "Fix the shard count, and spread the shards over the groups added so far.")
    void initializeCluster(
            @Option(
                            names = "--shards",
                            required = true,
                            paramLabel = "N",
                            description = "Shards of the default pool, from 1 to 16384.")
                    int shardCount,
            @Option(
                            names = "--pool",
                            paramLabel = PoolConverter.LABEL,
                            converter = PoolConverter.class,
                            description = PoolConverter.DESCRIPTION)
                    @Nullable
                    List<PoolSpecification> pools,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.InitCluster(shardCount, Objects.requireNonNullElse(pools, List.of())));
    }
}
