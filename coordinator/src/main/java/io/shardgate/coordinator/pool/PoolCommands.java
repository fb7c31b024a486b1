package io.shardgate.coordinator.pool;

import io.shardgate.coordinator.balance.MoveScheduler;
import io.shardgate.coordinator.metadata.RequestLog;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.CapacityCheck;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.RegionRules;
import io.shardgate.coordinator.state.Shard;
import io.shardgate.core.admin.AdminCommand.BindPool;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.AdminResult.Done;
import io.shardgate.core.admin.AdminResult.Pending;
import io.shardgate.core.admin.ClusterStatus.PoolStatus;
import io.shardgate.core.admin.PoolSpecification;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The subcommands of {@code pool}, and the status of pools. Each command may be executed any number of times. */
public final class PoolCommands {
    private static final Logger LOGGER = LoggerFactory.getLogger(PoolCommands.class);

    private final CoordinatorContext context;
    private final ClusterState state;
    private final PoolReplicator replicator;
    private final MoveScheduler scheduler;

    public PoolCommands(
            CoordinatorContext context, ClusterState state, PoolReplicator replicator, MoveScheduler scheduler) {
        this.context = context;
        this.state = state;
        this.replicator = replicator;
        this.scheduler = scheduler;
    }

    public AdminResult addPool(PoolSpecification requested) throws AdminCommandException {
        requirePlacedShards();
        PoolCatalog catalog = state.getPoolCatalog();
        PoolDefinition existing = findPool(requested.name());
        PoolDefinition proposal = catalog.proposal();
        if (existing != null) {
            requireSamePool(existing, requested);
            return state.listShards(existing).stream().allMatch(Shard::isActivated)
                    ? new Done("Pool " + existing.name() + " has the shards " + existing.firstShardId() + " to "
                            + (existing.firstShardId() + existing.shardCount() - 1))
                    : new Pending("the shards of pool '" + existing.name() + "' are not served yet");
        } else if (proposal != null && proposal.initialGroupIds().stream().noneMatch(state::isRemoved)) {
            if (proposal.name().equals(requested.name())) {
                requireSamePool(proposal, requested);
            }
            return new Pending(describeProposal(proposal));
        }
        PoolDefinition unplaced = PoolPlacement.definePools(context, state.createPoolTable(), List.of(requested))
                .getFirst();
        String blocker = replicator.findProposalBlocker();
        if (!blocker.isEmpty()) {
            return new Pending(blocker);
        }
        PoolDefinition pool = PoolPlacement.placePool(state, unplaced);
        PoolPlacement.requireDescriptors(state, List.of(pool), 0);
        LOGGER.info("proposing {}", pool);
        replicator.saveAndBroadcast(state.getPoolsRecord().withCatalog(new PoolCatalog(catalog.pools(), pool)));
        return new Pending(describeProposal(pool));
    }

    public AdminResult bindPool(long requestId, BindPool command) throws AdminCommandException {
        requirePlacedShards();
        PoolDefinition pool = findPool(command.name());
        if (pool == null) {
            throw new AdminCommandException(
                    command.name().equals(PoolTable.DEFAULT_POOL_NAME)
                            ? "the default pool cannot be bound; keep regional data in a named pool"
                            : "pool '" + command.name() + "' does not exist; the named pools are "
                                    + state.getPoolCatalog().pools().stream()
                                            .map(PoolDefinition::name)
                                            .toList());
        } else if (state.requestLog.findOperation(requestId) == null) {
            if (!command.region().isEmpty()) {
                checkBinding(pool, command.region());
            }
            state.requestLog.startOperation(requestId, new RequestLog.Binding(pool.name()));
            saveBinding(pool, command.region());
            return new Pending("the groups are storing the binding");
        } else if (!pool.region().equals(command.region())) {
            throw new AdminCommandException("a later command has changed the binding of pool '" + pool.name() + "'");
        }
        return describeBindingProgress(pool);
    }

    public List<PoolStatus> listStatuses() {
        if (!state.isInitialized()) {
            return List.of();
        }
        return Stream.concat(
                        Stream.of(new PoolStatus(
                                PoolTable.DEFAULT_POOL_NAME,
                                0,
                                ClusterIds.getDefaultShardCount(state.getClusterId()),
                                null,
                                0)),
                        state.getPoolCatalog().pools().stream()
                                .map(pool -> new PoolStatus(
                                        pool.name(),
                                        pool.firstShardId(),
                                        pool.shardCount(),
                                        pool.region().isEmpty() ? null : pool.region(),
                                        listMisplacedShards(pool).size())))
                .toList();
    }

    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        PoolDefinition proposal = state.getPoolCatalog().proposal();
        if (proposal != null) {
            problems.add(describeProposal(proposal));
        }
        for (PoolDefinition pool : state.getPoolCatalog().pools()) {
            List<Shard> misplaced = listMisplacedShards(pool);
            if (!misplaced.isEmpty()) {
                problems.add(describeMisplacedShards(pool, misplaced));
            }
        }
        for (Group group : state.getGroups().values()) {
            String refusal = group.isDraining() ? RegionRules.findDrainRefusal(state, group) : "";
            if (!refusal.isEmpty()) {
                problems.add("the drain of group " + group.id + " waits: " + refusal);
            }
        }
        return problems;
    }

    private void checkBinding(PoolDefinition pool, String region) throws AdminCommandException {
        List<Group> targets = PoolPlacement.requireGroups(state, pool.name(), region);
        List<Group> outsideGroups = state.getGroups().values().stream()
                .filter(group -> !group.isInRegion(region))
                .toList();
        List<Shard> leavingShards = state.listShards(pool).stream()
                .filter(shard -> outsideGroups.stream().anyMatch(shard::isInOrEntering))
                .toList();
        List<Integer> pinnedIds = leavingShards.stream()
                .map(shard -> shard.id)
                .filter(state.shardPins::isPinned)
                .toList();
        if (!pinnedIds.isEmpty()) {
            throw new AdminCommandException("pool '" + pool.name() + "' has the pinned shards " + pinnedIds
                    + " outside region=" + region + "; first use 'move' or 'balancer unpin' on them");
        }
        String shortage = CapacityCheck.findTotalShortage(state, leavingShards, _ -> targets);
        if (!shortage.isEmpty()) {
            throw new AdminCommandException(
                    "pool '" + pool.name() + "' does not fit into region=" + region + ": " + shortage);
        }
    }

    private void saveBinding(PoolDefinition pool, String region) {
        LOGGER.info("pool '{}' changes from region='{}' to region='{}'", pool.name(), pool.region(), region);
        // The time lets this binding outrank one that the metadata has lost and that only a stopped group stores.
        PoolDefinition bound =
                pool.withBinding(region, Math.max(pool.bindingVersion() + 1, context.getWallClockMillis()));
        PoolCatalog catalog = state.getPoolCatalog();
        List<PoolDefinition> pools = catalog.pools().stream()
                .map(other -> other.equals(pool) ? bound : other)
                .toList();
        replicator.saveAndBroadcast(state.getPoolsRecord().withCatalog(new PoolCatalog(pools, catalog.proposal())));
        scheduler.requestEvacuationStep();
    }

    private AdminResult describeBindingProgress(PoolDefinition pool) {
        List<Shard> misplaced = listMisplacedShards(pool);
        if (!misplaced.isEmpty()) {
            return new Pending(describeMisplacedShards(pool, misplaced));
        }
        List<Shard> shards = state.listShards(pool);
        for (Group group : state.getGroups().values()) {
            if (group.isServing()
                    && !group.hasCommittedPools(state.getPoolCatalog().withoutProposal())) {
                return new Pending("groupId=" + group.id + " has not stored the binding");
            } else if (!group.isInRegion(pool.region())
                    && shards.stream().anyMatch(shard -> !Collections.disjoint(shard.getMoves(), group.getMoves()))) {
                return new Pending("groupId=" + group.id + " still takes part in a move of pool '" + pool.name() + "'");
            }
        }
        if (pool.region().isEmpty()) {
            return new Done("Pool " + pool.name() + " is not bound to a region");
        }
        return shards.stream().allMatch(Shard::isActivated)
                ? new Done("Pool " + pool.name() + " is bound to region " + pool.region()
                        + ", which holds all of its shards")
                : new Pending("a shard of pool '" + pool.name() + "' has no known active owner");
    }

    private String describeMisplacedShards(PoolDefinition pool, List<Shard> misplaced) {
        return "pool '" + pool.name() + "' has " + misplaced.size() + " shards left to move to region=" + pool.region()
                + (misplaced.stream().allMatch(shard -> shard.getMoves().isEmpty())
                        ? "; " + scheduler.describeEvacuationDelay(misplaced.getFirst())
                        : "");
    }

    private String describeProposal(PoolDefinition proposal) {
        return "pool '" + proposal.name() + "' is being added: " + replicator.findAcceptanceBlocker(proposal);
    }

    private List<Shard> listMisplacedShards(PoolDefinition pool) {
        return state.listShards(pool).stream()
                .filter(shard -> RegionRules.isMisplaced(state, shard))
                .toList();
    }

    private @Nullable PoolDefinition findPool(String name) {
        return state.getPoolCatalog().pools().stream()
                .filter(pool -> pool.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    private void requirePlacedShards() throws AdminCommandException {
        if (!state.getRecord().hasPlacedShards()) {
            throw new AdminCommandException(
                    "the cluster has no shards yet; run 'group add' and 'cluster init --pool' first");
        }
    }

    private static void requireSamePool(PoolDefinition existing, PoolSpecification requested)
            throws AdminCommandException {
        if (existing.shardCount() != requested.shardCount()) {
            throw new AdminCommandException("pool '" + existing.name() + "' already exists with shardCount="
                    + existing.shardCount() + ", which cannot change");
        } else if (!requested.region().isEmpty() && !requested.region().equals(existing.region())) {
            throw new AdminCommandException("pool '" + existing.name() + "' already exists, and is not bound to region="
                    + requested.region() + "; use 'pool bind'");
        }
    }
}
