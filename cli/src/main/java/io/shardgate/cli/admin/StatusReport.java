package io.shardgate.cli.admin;

import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.Table;
import io.shardgate.cli.text.Units;
import io.shardgate.core.admin.BalancerStatus;
import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.admin.ClusterStatus.GroupStatus;
import io.shardgate.core.admin.ClusterStatus.NodeStatus;
import io.shardgate.core.admin.ClusterStatus.ShardStatus;
import io.shardgate.core.admin.ClusterStatus.TermChange;
import io.shardgate.core.admin.MoveStatus;
import io.shardgate.core.admin.PlacementStatus;
import io.shardgate.core.admin.ProcessStatus;
import io.shardgate.core.topology.NodeCapacity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Renders the cluster's status as JSON and as tables. */
final class StatusReport {
    private static final int MAX_TERM_CHANGE_COUNT = 10;

    private StatusReport() {}

    static ObjectNode toJson(ClusterStatus status) {
        ObjectNode json = Output.createObject()
                .put("clusterId", Long.toHexString(status.clusterId()))
                .put("coordinator", status.coordinatorId())
                .put("ready", status.isReady())
                .put("formatLevel", status.formatLevel())
                .put("routerConnectionCount", status.subscribedRouterCount());
        status.problems().forEach(json.putArray("problems")::add);
        json.putArray("routers")
                .addAll(status.routers().stream().map(StatusReport::toJson).toList());
        json.putArray("coordinators")
                .addAll(status.coordinators().stream()
                        .map(coordinator -> toJson(coordinator).put("address", coordinator.address()))
                        .toList());
        json.putArray("groups")
                .addAll(status.groups().stream().map(StatusReport::toJson).toList());
        json.putArray("pools")
                .addAll(status.pools().stream().map(PoolReport::toJson).toList());
        json.putArray("nodes")
                .addAll(status.nodes().stream().map(StatusReport::toJson).toList());
        Set<Integer> pinnedIds = Set.copyOf(status.balancer().pinnedShardIds());
        json.putArray("shards")
                .addAll(status.shards().stream()
                        .map(shard -> toJson(shard).put("pinned", pinnedIds.contains(shard.shardId())))
                        .toList());
        json.putArray("termChanges")
                .addAll(status.termChanges().stream().map(StatusReport::toJson).toList());
        json.setAll(MoveReport.toJson(status.moves()));
        status.placement().spareIds().forEach(json.putArray("spares")::add);
        ObjectNode placement = json.putObject("placement")
                .put("primarySpread", status.placement().primarySpread());
        status.placement().recentActions().forEach(placement.putArray("recentActions")::add);
        return json.set("balancer", toJson(status.balancer()));
    }

    private static ObjectNode toJson(ProcessStatus process) {
        return Output.createObject().put("id", process.id()).put("running", process.isRunning());
    }

    private static String formatProcesses(ClusterStatus status) {
        List<String> coordinators = status.coordinators().stream()
                .map(coordinator ->
                        coordinator.id() + " at " + coordinator.address() + (coordinator.isRunning() ? "" : " (down)"))
                .toList();
        return "Coordinators: %s\nRouters: %d running"
                .formatted(
                        Table.escapeControlCharacters(String.join(", ", coordinators)),
                        status.routers().stream()
                                .filter(ProcessStatus::isRunning)
                                .count());
    }

    static ObjectNode toJson(BalancerStatus balancer) {
        ObjectNode json = Output.createObject()
                .put("enabled", balancer.isEnabled())
                .put("imbalance", balancer.imbalance())
                .put("runningMoveCount", balancer.runningMoveCount())
                .put("lastDecision", balancer.lastDecision());
        balancer.pinnedShardIds().forEach(json.putArray("pinnedShards")::add);
        return json;
    }

    static String formatStatus(ClusterStatus status) {
        List<String> sections = new ArrayList<>(List.of(
                "Cluster %x: %s, %d groups, %d shards, %d router connections; format level %d; elected coordinator %s\n%s"
                        .formatted(
                                status.clusterId(),
                                status.shardCount() == 0 ? "not initialized" : status.isReady() ? "ready" : "NOT READY",
                                status.groups().size(),
                                status.shardCount(),
                                status.subscribedRouterCount(),
                                status.formatLevel(),
                                Table.escapeControlCharacters(status.coordinatorId()),
                                formatBalancer(status.balancer())),
                formatProcesses(status),
                formatGroups(status.groups()),
                formatNodes(status.nodes(), status.placement().spareIds()),
                formatShards(status.shards(), Set.copyOf(status.balancer().pinnedShardIds()))));
        if (status.pools().size() > 1) {
            sections.add(PoolReport.formatPools(status));
        }
        if (!status.termChanges().isEmpty()) {
            sections.add(formatTermChanges(status.termChanges()));
        }
        List<MoveStatus> runningMoves =
                status.moves().stream().filter(move -> !move.hasEnded()).toList();
        sections.add(runningMoves.isEmpty() ? "No move is running." : MoveReport.formatList(runningMoves));
        sections.addAll(formatPlacement(status.placement()));
        sections.addAll(RebuildReport.formatRebuilds(status.nodes()));
        status.problems().forEach(problem -> sections.add("Problem: " + Table.escapeControlCharacters(problem)));
        return String.join("\n\n", sections);
    }

    static String formatBalancer(BalancerStatus balancer) {
        return String.format(
                Locale.ROOT,
                "Balancer %s: the busiest group has %.2f times the mean load%s%s",
                balancer.isEnabled() ? "on" : "off",
                balancer.imbalance(),
                balancer.isEnabled() ? "; " + balancer.lastDecision() : "",
                balancer.pinnedShardIds().isEmpty() ? "" : "; pinned shards: " + balancer.pinnedShardIds());
    }

    private static ObjectNode toJson(GroupStatus group) {
        ObjectNode json = Output.createObject()
                .put("id", group.groupId())
                .put("term", group.term())
                .put("primary", group.primary())
                .put("syncFollower", group.syncFollower())
                .put("asyncFollower", group.asyncFollower())
                .put("healthy", group.isHealthy())
                .put("serving", group.isServing())
                .put("draining", group.isDraining())
                .put("region", group.region())
                .put("shardCount", group.shardCount())
                .put("problem", group.problem());
        group.memberIds().forEach(json.putArray("members")::add);
        return json;
    }

    private static ObjectNode toJson(NodeStatus node) {
        NodeCapacity capacity = node.capacity();
        return Output.createObject()
                .put("id", node.nodeId())
                .put("address", node.address())
                .put("zone", convertEmptyToNull(node.location().zone()))
                .put("region", convertEmptyToNull(node.location().region()))
                .put("maxFormatLevel", node.maxFormatLevel())
                .put("group", node.groupId())
                .put("role", getRoleName(node))
                .put("running", node.isRunning())
                .put("verified", node.isVerified())
                .put("silenceMillis", node.silenceMillis())
                .put("term", node.term())
                .put("lastIndex", node.lastIndex())
                .put("commitIndex", node.commitIndex())
                .put("lagEntries", node.lagEntryCount())
                .put("lagMillis", node.lagMillis())
                .put("unappliedEntries", node.unappliedEntryCount())
                .put("diskFreeBytes", capacity == null ? null : capacity.freeBytes())
                .put("diskSizeBytes", capacity == null ? null : capacity.totalBytes())
                .put("openDescriptors", capacity == null ? null : capacity.openDescriptorCount())
                .put("descriptorLimit", capacity == null ? null : capacity.descriptorLimit())
                .put("problem", node.problem())
                .set("rebuild", RebuildReport.toJson(node.rebuild()));
    }

    private static ObjectNode toJson(TermChange change) {
        return Output.createObject()
                .put("group", change.groupId())
                .put("term", change.term())
                .put("time", Instant.ofEpochMilli(change.timeMillis()).toString())
                .put("reason", change.reason());
    }

    private static ObjectNode toJson(ShardStatus shard) {
        return Output.createObject()
                .put("id", shard.shardId())
                .put("pool", shard.pool())
                .put("group", shard.groupId())
                .put("generation", shard.generation())
                .put("firstSlot", shard.firstSlot())
                .put("lastSlot", shard.lastSlot())
                .put("served", shard.isServed())
                .put("sequence", shard.sequence())
                .put("sizeBytes", shard.sizeBytes())
                .put("readsPerSecond", Math.round(shard.readsPerSecond()))
                .put("writesPerSecond", Math.round(shard.writesPerSecond()));
    }

    private static String formatGroups(List<GroupStatus> groups) {
        Table table = new Table("GROUP", "TERM", "PRIMARY", "SYNC FOLLOWER", "ASYNC FOLLOWER", "SHARDS", "STATE");
        for (GroupStatus group : groups) {
            table.addRow(
                    group.groupId(),
                    group.term(),
                    group.primary(),
                    group.syncFollower(),
                    group.asyncFollower(),
                    group.shardCount(),
                    (group.isDraining() ? "draining, " : "") + (group.isHealthy() ? "healthy" : group.problem()));
        }
        return table.toString();
    }

    private static String formatTermChanges(List<TermChange> changes) {
        Table table = new Table("TIME", "GROUP", "NEW TERM", "REASON");
        changes.reversed().stream()
                .limit(MAX_TERM_CHANGE_COUNT)
                .forEach(change -> table.addRow(
                        Instant.ofEpochMilli(change.timeMillis()), change.groupId(), change.term(), change.reason()));
        return table.toString();
    }

    private static String formatNodes(List<NodeStatus> nodes, List<String> spareIds) {
        Table table =
                new Table("NODE", "ADDRESS", "LOCATION", "GROUP", "ROLE", "LAG", "UNAPPLIED", "DISK FREE", "STATE");
        for (NodeStatus node : nodes) {
            String state = node.isRunning() ? (node.isVerified() ? "verified" : "unverified") : "down";
            NodeCapacity capacity = node.capacity();
            table.addRow(
                    node.nodeId(),
                    node.address(),
                    convertEmptyToNull(node.location().formatName()),
                    node.groupId() < 0 ? null : node.groupId(),
                    spareIds.contains(node.nodeId()) ? "spare" : getRoleName(node),
                    node.lagEntryCount(),
                    node.unappliedEntryCount(),
                    capacity == null
                            ? null
                            : Units.formatSize(capacity.freeBytes()) + " of " + Units.formatSize(capacity.totalBytes()),
                    node.problem().isEmpty() ? state : node.problem());
        }
        return table.toString();
    }

    private static String formatShards(List<ShardStatus> shards, Set<Integer> pinnedIds) {
        Table table = new Table("SHARD", "SLOTS", "GROUP", "GENERATION", "SIZE", "READS/S", "WRITES/S", "STATE");
        for (ShardStatus shard : shards) {
            table.addRow(
                    shard.shardId(),
                    shard.firstSlot() + "-" + shard.lastSlot(),
                    shard.groupId() < 0 ? null : shard.groupId(),
                    shard.generation(),
                    Units.formatSize(shard.sizeBytes()),
                    Math.round(shard.readsPerSecond()),
                    Math.round(shard.writesPerSecond()),
                    (shard.isServed() ? "served" : "unavailable")
                            + (pinnedIds.contains(shard.shardId()) ? ", pinned" : ""));
        }
        return table.toString();
    }

    private static String getRoleName(NodeStatus node) {
        return switch (node.role()) {
            case PRIMARY -> "primary";
            case SYNC_FOLLOWER -> "syncFollower";
            case ASYNC_FOLLOWER -> "asyncFollower";
            case NONE -> "none";
        };
    }

    private static List<String> formatPlacement(PlacementStatus placement) {
        List<String> lines = new ArrayList<>();
        if (!placement.primarySpread().isEmpty()) {
            lines.add("Primaries by zone: " + placement.primarySpread());
        }
        placement.recentActions().forEach(action -> lines.add("Automatic action at " + action));
        lines.replaceAll(Table::escapeControlCharacters);
        return lines.isEmpty() ? List.of() : List.of(String.join("\n", lines));
    }

    private static @Nullable String convertEmptyToNull(String text) {
        return text.isEmpty() ? null : text;
    }
}
