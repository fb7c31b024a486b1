package io.shardgate.coordinator.pool;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.List;

/** Checks requested pools, and chooses the groups that create their shards. */
public final class PoolPlacement {
    private static final int IDENTITY_RANDOM_BITS = 20;

    private PoolPlacement() {}

    /** Returns the definitions of the pools that follow those of {@code table}. Their groups are not chosen yet. */
    public static List<PoolDefinition> definePools(
            CoordinatorContext context, PoolTable table, List<PoolSpecification> specifications)
            throws AdminCommandException {
        List<PoolDefinition> pools = new ArrayList<>();
        PoolTable extended = table;
        for (PoolSpecification pool : specifications) {
            // The time lets this proposal outrank one that lost coordinators had sent to only some groups.
            long identity = context.getWallClockMillis() << IDENTITY_RANDOM_BITS
                    | context.createRandomId() % (1 << IDENTITY_RANDOM_BITS);
            pools.add(new PoolDefinition(
                    pool.name(), identity, extended.getRootCount(), pool.shardCount(), List.of(), pool.region(), 0, 0));
            try {
                extended = extended.withPool(pool.name(), pool.shardCount());
            } catch (IllegalArgumentException e) {
                throw new AdminCommandException(requireNonNull(e.getMessage()));
            }
        }
        return pools;
    }

    public static PoolDefinition placePool(ClusterState state, PoolDefinition pool) throws AdminCommandException {
        return pool.withInitialGroups(requireGroups(state, pool.name(), pool.region()).stream()
                .map(group -> group.id)
                .toList());
    }

    /** Checks the file descriptors for {@code pools} and for {@code otherShardCount} further new shards in each group. */
    public static void requireDescriptors(ClusterState state, List<PoolDefinition> pools, int otherShardCount)
            throws AdminCommandException {
        for (Group group : state.getGroups().values()) {
            for (Node node : group.listNodes(_ -> true)) {
                int shardCount = 0;
                for (Group hostedGroup : state.listGroupsOfProcess(node)) {
                    shardCount += otherShardCount
                            + pools.stream()
                                    .mapToInt(pool -> pool.listInitialShardIds(hostedGroup.id)
                                            .size())
                                    .sum();
                }
                if (shardCount > 0) {
                    requireNodeDescriptors(state, List.of(node.getId()), shardCount);
                }
            }
        }
    }

    public static void requireNodeDescriptors(ClusterState state, List<String> nodeIds, int shardCount)
            throws AdminCommandException {
        for (String nodeId : nodeIds) {
            Node node = state.getNodes().get(nodeId);
            String shortage = node == null ? "" : CapacityCheck.findCreationShortage(node, shardCount);
            if (!shortage.isEmpty()) {
                throw new AdminCommandException("a group cannot hold shardCount=" + shardCount + ": " + shortage);
            }
        }
    }

    static List<Group> requireGroups(ClusterState state, String poolName, String region) throws AdminCommandException {
        List<Group> groups = RegionRules.listReceivingGroups(state, region);
        if (groups.isEmpty()) {
            throw new AdminCommandException("pool '" + poolName + "' needs a group that is not draining"
                    + (region.isEmpty() ? "" : " and has all three members in region=" + region));
        }
        return groups;
    }
}
