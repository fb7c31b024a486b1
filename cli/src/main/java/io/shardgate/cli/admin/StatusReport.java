package io.shardgate.cli.admin;

import static io.shardgate.server.StatusJson.convertEmptyToNull;
import static io.shardgate.server.StatusJson.getRoleName;

import io.shardgate.cli.session.MoveReport;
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
import io.shardgate.core.admin.TransactionStatus;
import io.shardgate.core.topology.NodeCapacity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Renders the cluster's status as tables. */
final class StatusReport {
    private static final int MAX_TERM_CHANGE_COUNT = 10;
    private static final int MAX_TRANSACTION_COUNT = 20;

    private StatusReport() {}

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
        if (!status.unresolvedTransactions().isEmpty()) {
            sections.add(formatTransactions(status.unresolvedTransactions()));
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
                "Balancer %s: the busiest group has %.2f times the mean load%s%s; automatic splits are %s",
                balancer.isEnabled() ? "on" : "off",
                balancer.imbalance(),
                balancer.isEnabled() ? "; " + balancer.lastDecision() : "",
                balancer.pinnedShardIds().isEmpty() ? "" : "; pinned shards: " + balancer.pinnedShardIds(),
                balancer.isSplitEnabled() ? "on" : "off");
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

    private static String formatTransactions(List<TransactionStatus> transactions) {
        Table table = new Table("UNRESOLVED TRANSACTION", "SHARD", "AGE", "STATE", "HOME KEY", "PARTICIPANT KEYS");
        transactions.stream()
                .limit(MAX_TRANSACTION_COUNT)
                .forEach(transaction -> table.addRow(
                        transaction.attemptId(),
                        transaction.shardId(),
                        transaction.ageMillis() / 1_000 + " s",
                        transaction.isCommitted() ? "committed" : "locked",
                        transaction.homeKey(),
                        String.join(" ", transaction.participantKeys())));
        return table + (transactions.size() > MAX_TRANSACTION_COUNT ? "\n--json lists " + transactions.size() : "");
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
                    (shard.isServed() ? "served" : shard.isBlocked() ? "no writes" : "unavailable")
                            + (pinnedIds.contains(shard.shardId()) ? ", pinned" : ""));
        }
        return table.toString();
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
}
