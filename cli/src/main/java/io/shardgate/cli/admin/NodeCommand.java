package io.shardgate.cli.admin;

import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.Output;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.server.ShardSalvage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Replace a node, check that it can stop, or salvage a shard.")
public final class NodeCommand {
    @Command(
            name = "replace",
            description = "Replace a member of a group or a coordinator, and wait until the new one has the data.")
    void replaceNode(
            @Parameters(paramLabel = "OLD", description = "The failed member, or the ID or address of a coordinator.")
                    String oldNodeId,
            @Option(
                            names = "--with",
                            required = true,
                            paramLabel = "NEW",
                            description = "A running storage node or coordinator with an empty data directory.")
                    String newNodeId,
            @Mixin GroupCommand.PlacementOptions placement,
            @Mixin AdminOptions admin) {
        try (AdminSession session = admin.openSession()) {
            List<String> summaries = new ArrayList<>();
            ProcessReplacement.pairMembers(session.getStatus(), oldNodeId, newNodeId)
                    .forEach((oldId, newId) -> summaries.add(session.executeCommand(
                                    new AdminCommand.ReplaceNode(
                                            oldId, newId, placement.allowsSharedHost, placement.allowsSharedZone),
                                    AdminResult.Done.class)
                            .summary()));
            admin.printSummary(String.join("\n", summaries));
        }
    }

    @Command(
            name = "salvage",
            description =
                    "Rebuild a shard that is damaged on every member, from the data directories of stopped members.")
    void salvageShard(
            @Option(
                            names = "--shard",
                            required = true,
                            paramLabel = "SHARD",
                            description = "The shard without an intact copy.")
                    int shardId,
            @Parameters(
                            paramLabel = "DATA_DIR",
                            arity = "1..*",
                            description = "The first one receives the store. The others may be copies.")
                    List<Path> dataDirectories,
            @Mixin Output output)
            throws IOException {
        ShardSalvage.Result result = ShardSalvage.salvageShard(shardId, dataDirectories);
        output.printSummary("Salvaged shard " + shardId + " at sequence " + result.sequence() + " into "
                + dataDirectories.getFirst()
                + (result.needsRecovery()
                        ? ". It may lack the last writes. Salvage the group's other shards, start its nodes, and run 'group recover'"
                        : "; start its node"));
    }

    @Command(name = "check-stop", description = "Exit with 0 if stopping the node is safe now.")
    void checkStop(
            @Parameters(paramLabel = "NODE_ID", description = "A storage node or coordinator.") String nodeId,
            @Option(
                            names = "--reserve",
                            paramLabel = "DURATION",
                            defaultValue = "0s",
                            description =
                                    "Let no other member of its groups pass the check for this long, or until the node has restarted.")
                    Duration reservation,
            @Mixin AdminOptions admin) {
        if (admin.isLocalRouter(nodeId)) {

            admin.printSummary(nodeId + " can stop: a router has no state");
        } else {
            admin.executeAndPrint(new AdminCommand.CheckStop(nodeId, reservation.toMillis()));
        }
    }
}
