package io.shardgate.cli.admin;

import io.shardgate.core.admin.AdminCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "shard", description = "End the dispute of a shard whose stores differ.")
public final class ShardCommand {
    @Command(
            name = "resolve",
            description =
                    "Replace the other stores of a disputed shard by that of one member, and wait until the shard serves.")
    void resolveShard(
            @Option(names = "--shard", required = true, paramLabel = "SHARD", description = "The disputed shard.")
                    int shardId,
            @Option(
                            names = "--keep",
                            required = true,
                            paramLabel = "NODE_ID",
                            description = "The member whose store is correct. 'status' describes each store.")
                    String keptNodeId,
            @Mixin AdminOptions admin) {
        admin.executeAndPrint(new AdminCommand.ResolveShard(shardId, keptNodeId));
    }
}
