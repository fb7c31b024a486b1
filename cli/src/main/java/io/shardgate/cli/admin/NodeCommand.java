package io.shardgate.cli.admin;

import io.shardgate.core.admin.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Replace a node, or check that it can stop.")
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
        admin.executeAndPrint(new AdminCommand.ReplaceNode(
                oldNodeId, newNodeId, placement.allowsSharedHost, placement.allowsSharedZone));
    }

    @Command(name = "check-stop", description = "Exit with 0 if stopping the node is safe now.")
    void checkStop(
            @Parameters(paramLabel = "NODE_ID", description = "A storage node or coordinator.") String nodeId,
            @Mixin AdminOptions admin) {
        if (admin.isLocalRouter(nodeId)) {

            admin.printSummary(nodeId + " can stop: a router has no state");
        } else {
            admin.executeAndPrint(new AdminCommand.CheckStop(nodeId));
        }
    }
}
