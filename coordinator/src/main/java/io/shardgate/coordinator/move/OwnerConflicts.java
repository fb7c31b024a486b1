package io.shardgate.coordinator.move;

import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.coordinator.state.ShardHistory;
import io.shardgate.core.message.ControlMessage.ShardReport;
import io.shardgate.core.topology.ShardRoute;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides between two groups that serve one shard after a restore. The undone moves have the higher generations. */
final class OwnerConflicts {
    private static final Logger LOGGER = LoggerFactory.getLogger(OwnerConflicts.class);

    private final ClusterState state;
    private final Set<ShardRoute> loggedRoutes = new HashSet<>();
    /** The routes that only their own group vouches for. Any other owner keeps a shard that it has used, whatever the clocks say. */
    private final Set<ShardRoute> unprovenRoutes = new HashSet<>();

    OwnerConflicts(ClusterState state) {
        this.state = state;
    }

    /** Returns false if {@code report} is of an abandoned history. If the known owner's is, the reporter replaces that owner. */
    boolean admitReport(Shard shard, ShardReport report) {
        if (!report.isServed() || report.route().groupId() == shard.getRoute().groupId()) {
            return true;
        }
        ShardHistory known = state.getHistory(shard);
        ShardHistory reported = new ShardHistory(report.lostRanges(), report.sequence());
        boolean hasHigherGroupId = shard.getRoute().groupId() > report.route().groupId();
        if (unprovenRoutes.contains(shard.getRoute()) && known.isAbandonedBy(reported, hasHigherGroupId)) {
            logAbandonedRoute(shard.getRoute());
            state.replaceShardRoute(report.route());
            state.recoveryRecords.recordLostRanges(shard.id, report.lostRanges());
        } else if (reported.hasDivergedFrom(known)) {
            logAbandonedRoute(report.route());
            return false;
        } else if (shard.getMoves().isEmpty()) {
            unprovenRoutes.add(report.route());
        }
        return true;
    }

    private void logAbandonedRoute(ShardRoute route) {
        if (loggedRoutes.add(route)) {
            LOGGER.error(
                    "ignoring groupId={} as the owner of shardId={}, because a restore has undone its copy",
                    route.groupId(),
                    route.shardId());
        }
    }
}
