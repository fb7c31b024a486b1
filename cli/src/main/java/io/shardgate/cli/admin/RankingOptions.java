package io.shardgate.cli.admin;

import io.shardgate.cli.text.CliException;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.protocol.command.PoolTable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code hot-keys} and {@code large-keys}. */
final class RankingOptions extends RouterSelection {
    private static final int MAX_ROW_COUNT = 100;

    @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
    @Nullable
    Integer shardId;

    @Option(names = "--count", paramLabel = "N", description = "The number of hash tags to show. Default: 10.")
    int rowCount = 10;

    void checkRowCount() {
        if (rowCount < 1 || rowCount > MAX_ROW_COUNT) {
            throw new CliException("--count " + rowCount + " must be from 1 to " + MAX_ROW_COUNT);
        }
    }

    /** Returns the cluster's shards, and throws if {@code --shard} is not one of them. */
    PoolTable loadShards(AdminOptions admin) {
        PoolTable pools = admin.executeCommand(new AdminCommand.GetStatus(), AdminResult.Status.class)
                .status()
                .createPoolTable();
        if (shardId != null && !pools.listShardIds().contains(shardId)) {
            throw new CliException("shard " + shardId + " does not exist; 'status' lists the shards");
        }
        return pools;
    }
}
