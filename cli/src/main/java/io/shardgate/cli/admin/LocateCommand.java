package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.protocol.command.UnknownPoolException;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "locate", description = "Show the pool, slot, shard and group of a key.")
public final class LocateCommand implements Runnable {
    @Parameters(paramLabel = "KEY", description = "The key; it need not exist.")
    private String key;

    @Mixin
    private AdminOptions admin;

    @Override
    public void run() {
        ClusterStatus status = admin.executeCommand(new AdminCommand.GetStatus(), AdminResult.Status.class)
                .status();
        if (status.shardCount() == 0) {
            throw new CliException("the cluster has no shards; run 'cluster init' first");
        }
        int slot = Slots.computeSlot(key.getBytes(StandardCharsets.UTF_8));
        PoolTable pools = status.createPoolTable();
        int shardId;
        try {
            shardId = pools.computeShardId(key.getBytes(StandardCharsets.UTF_8));
        } catch (UnknownPoolException exception) {
            throw new CliException("KEY names an " + exception.getMessage());
        }
        ObjectNode location = Output.createObject()
                .put("slot", slot)
                .put("shard", shardId)
                .put("group", status.getShard(shardId).groupId());
        if (pools.hasPools()) {
            location.put("pool", pools.getPoolOfShard(shardId).name());
        }
        admin.printResult(location, location.toString());
    }
}
