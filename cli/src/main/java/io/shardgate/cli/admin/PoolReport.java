package io.shardgate.cli.admin;

import io.shardgate.cli.text.Table;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.PoolStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Renders the pools of the cluster's status. */
final class PoolReport {
    private PoolReport() {}

    static String formatPools(ClusterStatus status) {
        Map<Integer, String> regionsByGroupId = status.groups().stream()
                .collect(Collectors.toMap(
                        GroupStatus::groupId, group -> Objects.requireNonNullElse(group.region(), "none")));
        Table table = new Table("POOL", "SHARDS", "BOUND TO", "SHARDS BY REGION", "SIZE", "READS/S", "WRITES/S");
        for (PoolStatus pool : status.pools()) {
            List<ShardStatus> shards = status.shards().stream()
                    .filter(shard -> shard.pool().equals(pool.name()))
                    .toList();
            Map<String, Integer> countsByRegion = new TreeMap<>();
            shards.forEach(shard ->
                    countsByRegion.merge(regionsByGroupId.getOrDefault(shard.groupId(), "none"), 1, Integer::sum));
            table.addRow(
                    pool.name(),
                    pool.firstShardId() + "-" + (pool.firstShardId() + pool.shardCount() - 1)
                            + (shards.size() > pool.shardCount() ? ", split into " + shards.size() : ""),
                    pool.region(),
                    countsByRegion.entrySet().stream().map(Object::toString).collect(Collectors.joining(", ")),
                    Units.formatSize(
                            shards.stream().mapToLong(ShardStatus::sizeBytes).sum()),
                    Math.round(shards.stream()
                            .mapToDouble(ShardStatus::readsPerSecond)
                            .sum()),
                    Math.round(shards.stream()
                            .mapToDouble(ShardStatus::writesPerSecond)
                            .sum()));
        }
        return table.toString();
    }
}
