package io.shardgate.cli.admin;

import io.shardgate.cli.text.Output;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.protocol.ShardIds;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "split", description = "Halve a shard's slots within its group, and wait until both children serve.")
public final class SplitCommand implements Runnable {
    @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard to split.")
    private int shardId;

    @Mixin
    private AdminOptions admin;

    @Override
    public void run() {
        String summary = admin.executeCommand(new AdminCommand.SplitShard(shardId), AdminResult.Done.class)
                .summary();
        ObjectNode json = Output.createObject().put("summary", summary).put("shard", shardId);
        ShardIds.listChildIds(shardId).forEach(json.putArray("children")::add);
        admin.printResult(json, summary);
    }
}
