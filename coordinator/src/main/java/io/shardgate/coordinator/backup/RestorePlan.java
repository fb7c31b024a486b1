package io.shardgate.coordinator.backup;

import io.shardgate.backup.format.PointName;
import io.shardgate.coordinator.metadata.ClusterRecord;
import io.shardgate.coordinator.metadata.FormatRecord;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.PoolsRecord;
import io.shardgate.coordinator.metadata.RestoreRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.coordinator.pool.PoolPlacement;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.topology.ClockSequences;
import io.shardgate.core.topology.Member;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.ShardIds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The metadata of the cluster that a restore creates: the archive's shards and pools, on the present groups without their history. */
final class RestorePlan {
    private RestorePlan() {}

    static List<StoredMetadata.Entry> createEntries(
            CoordinatorContext context, ClusterState state, long requestId, AdminCommand.RestoreArchive command)
            throws AdminCommandException {
        RestoreSource source = command.source();
        if (state.getGroups().isEmpty()) {
            throw new AdminCommandException("the cluster has no group; run 'group add' first");
        } else if (PointName.parseName(source.pointName())
                .filter(name -> name.kind() != PointName.Kind.INCOMPLETE)
                .isEmpty()) {
            throw new AdminCommandException("point=" + source.pointName() + " cannot be restored");
        }
        int shardCount = ClusterIds.getDefaultShardCount(source.clusterId());
        long clusterId = ClusterIds.createClusterId(
                shardCount, ClusterIds.hasPools(source.clusterId()), context.createRandomId());
        PoolsRecord pools = PoolsRecord.EMPTY;
        for (PoolDefinition pool : command.pools()) {
            pools = pools.withPlacedPool(PoolPlacement.placePool(state, pool));
        }
        PoolPlacement.requireDescriptors(
                state,
                pools.catalog().pools(),
                Math.ceilDiv(shardCount, state.getGroups().size()));

        List<StoredMetadata.Entry> entries =
                new ArrayList<>(List.of(new FormatRecord(context.writer.getFormatLevel()), pools));
        entries.add(ClusterRecord.UNINITIALIZED
                .withClusterId(clusterId)
                .withPlacement(List.copyOf(state.getGroups().keySet()))
                .withBalancer(state.getRecord().isBalancerEnabled())
                .withAutomaticSplits(!state.isInitialized() || state.getRecord().isSplitEnabled()));
        entries.add(new RestoreRecord(
                clusterId,
                source,
                requestId,
                computeClockSequence(context.getWallClockMillis(), command.newestPointMillis()),
                listDiscardedIds(state),
                false));
        for (Group group : state.getGroups().values()) {
            List<Member> members = group.getMembership().members().stream()
                    .map(member -> new Member(member.nodeId(), member.address(), member.location()))
                    .toList();
            entries.add(GroupRecord.createInitial(group.id, new Membership(1, members, context.createRandomId())));
        }
        // The route of a child implies the splits of its ancestors.
        List<Integer> groupIds = List.copyOf(state.getGroups().keySet());
        List<Integer> childIds = command.shardIds().stream()
                .filter(shardId -> !ShardIds.isRoot(shardId))
                .toList();
        for (int index = 0; index < childIds.size(); index++) {
            int childId = childIds.get(index);
            List<Integer> allowedGroupIds = pools.catalog().pools().stream()
                    .filter(pool -> pool.containsShard(childId))
                    .map(PoolDefinition::initialGroupIds)
                    .findFirst()
                    .orElse(groupIds);
            entries.add(new StoredMetadata.ShardRecord(
                    new ShardRoute(childId, 1, allowedGroupIds.get(index % allowedGroupIds.size()))));
        }
        return entries;
    }

    /** A clock that is behind the archive would give the sequences that the archived cluster used at that time. */
    private static long computeClockSequence(long wallClockMillis, long newestPointMillis) {
        long clockSequence = ClockSequences.computeClockSequence(wallClockMillis);
        return wallClockMillis >= newestPointMillis
                ? clockSequence
                : ClockSequences.computeNextSequence(
                        ClockSequences.computeClockSequence(newestPointMillis) + ClockSequences.SKIPPED_SEQUENCE_COUNT,
                        clockSequence);
    }

    private static List<Long> listDiscardedIds(ClusterState state) {
        return Stream.concat(
                        Stream.ofNullable(state.restore.findRecord())
                                .flatMap(earlier -> earlier.discardedClusterIds().stream()),
                        Stream.of(state.getClusterId()).filter(clusterId -> clusterId != 0))
                .toList();
    }
}
