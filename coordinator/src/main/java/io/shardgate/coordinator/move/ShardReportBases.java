package io.shardgate.coordinator.move;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Move;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.MoveProgress;
import io.shardgate.core.topology.ShardRoute;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A primary omits from its shard reports only what this coordinator has received in the primary's term, and no longer needs. The size of a
 * heartbeat therefore does not depend on the group's history. See journal/cost-of-history.md.
 */
final class ShardReportBases {
    private final ClusterState state;

    ShardReportBases(ClusterState state) {
        this.state = state;
    }

    /** Returns the reports of {@code heartbeat} with their lost ranges, or null if it has none or omits what this coordinator lacks. */
    @Nullable
    List<ShardReport> completeReports(Group group, Heartbeat heartbeat) {
        List<ShardReport> reports = heartbeat.shards();
        if (reports == null || heartbeat.shardBaseIndex() == 0) {
            return reports;
        }
        LogPosition base = group.getShardBase();
        List<ShardReport> previousReports = group.getShardReports();
        if (base == null
                || previousReports == null
                || base.term() != heartbeat.term()
                || base.index() < heartbeat.shardBaseIndex()) {
            return null;
        }
        Map<ShardRoute, List<SequenceRange>> knownRanges = new HashMap<>();
        for (ShardReport previous : previousReports) {
            if (!previous.lostRanges().isEmpty()) {
                knownRanges.put(previous.route(), previous.lostRanges());
            }
        }
        return knownRanges.isEmpty()
                ? reports
                : reports.stream()
                        .map(report -> report.lostRanges().isEmpty()
                                ? report.withLostRanges(knownRanges.getOrDefault(report.route(), List.of()))
                                : report)
                        .toList();
    }

    /** Must follow the processing of {@code reports}. A delayed heartbeat lowers the base, because its reports have replaced later ones. */
    void updateBase(Group group, Heartbeat heartbeat, List<ShardReport> reports) {
        boolean isRepetitionNeeded = reports.stream().anyMatch(report -> needsRepetition(group, report));
        group.setShardBase(new LogPosition(
                heartbeat.term(), isRepetitionNeeded ? heartbeat.shardBaseIndex() : heartbeat.commitIndex()));
    }

    /** Returns whether {@code report} has a former shard or an ended move that may yet change the shard map or end a move. */
    private boolean needsRepetition(Group group, ShardReport report) {
        int shardId = report.route().shardId();
        Shard shard = state.isSplit(shardId) ? state.getShard(shardId) : state.findShard(shardId);
        MoveProgress progress = report.move();
        if (progress != null && !Move.isFinal(progress.phase())) {
            return false;
        } else if (report.isServed() || report.isImporting()) {
            return progress != null
                    && shard != null
                    && shard.getMoves().stream()
                            .anyMatch(move ->
                                    move.getPlan().moveId() == progress.plan().moveId());
        }
        return shard == null
                || shard.getRoute().generation() < report.route().generation()
                || shard.getMoves().stream()
                        .anyMatch(move -> move.getPlan().source().groupId() == group.id);
    }
}
