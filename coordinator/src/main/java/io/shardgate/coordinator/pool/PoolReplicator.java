package io.shardgate.coordinator.pool;

import io.shardgate.coordinator.metadata.PoolsRecord;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.coordinator.state.ClusterState;
import io.shardgate.coordinator.state.Group;
import io.shardgate.coordinator.state.Node;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.ClockSequences;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.protocol.ClusterIds;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the pool catalogs of the metadata and of all groups, in both directions, and turns a proposal into a pool. Heartbeats
 * drive it, so a new pool is completed by any coordinator, even without its operator or its metadata.
 */
public final class PoolReplicator {
    private static final Logger LOGGER = LoggerFactory.getLogger(PoolReplicator.class);
    /** A restore by release 0.2.0 advanced each generation to the Unix time in seconds. Moves alone never reach this value. */
    private static final long MIN_RESTORED_GENERATION = 1_000_000_000;

    private final CoordinatorContext context;
    private final ClusterState state;

    public PoolReplicator(CoordinatorContext context, ClusterState state) {
        this.context = context;
        this.state = state;
    }

    /** Call it before the heartbeat's shard reports are handled, which may name the shards of a pool that the metadata lacks. */
    public void handleMemberHeartbeat(Group group, Node member) {
        PoolCatalog reported = member.getHeartbeat().pools();
        if (reported == null || !ClusterIds.hasPools(state.getClusterId())) {
            return;
        }
        PoolCatalog merged = state.getPoolCatalog().mergeWith(reported);
        if (!merged.equals(state.getPoolCatalog())) {
            LOGGER.warn("the metadata was behind {}; restored {}", member.getId(), merged);
            state.savePools(state.getPoolsRecord().withCatalog(merged));
        }
        PoolDefinition proposal = merged.proposal();
        if (proposal != null && findAcceptanceBlocker(proposal).isEmpty()) {
            LOGGER.info("every group has stored the proposal; creating {}", proposal);
            long initialSequence = isClusterRestored() || hasGroupRestarted()
                    ? ClockSequences.computeClockSequence(context.getWallClockMillis())
                    : 0;
            saveAndBroadcast(state.getPoolsRecord().withPlacedPool(proposal.withInitialSequence(initialSequence)));
        }
        if (member.equals(group.findServingPrimary())) {
            sendCatalog(List.of(group));
        }
    }

    /** Stores {@code pools}, and then sends them to the groups without waiting for their next heartbeat. */
    void saveAndBroadcast(PoolsRecord pools) {
        state.savePools(pools);
        context.writer.runWhenDurable(() -> sendCatalog(state.getGroups().values()));
    }

    /**
     * Returns why no proposal may be made or sent, or an empty string. The metadata may be old or rebuilt, so the groups must first
     * show that they have no further pool, and that no unknown group serves a shard.
     */
    String findProposalBlocker() {
        for (Group group : state.getGroups().values()) {
            if (!group.isLive()
                    || !group.hasCommittedPools(state.getPoolCatalog().withoutProposal())) {
                return "every group must store a new pool, but groupId=" + group.id + " has not confirmed its pools"
                        + (group.isLive() ? "" : ": " + group.describeProblem());
            }
        }
        return state.getShards().stream()
                .filter(shard -> !shard.isActivated())
                .findFirst()
                .map(shard -> "shardId=" + shard.id + " has no known active owner")
                .orElse("");
    }

    /** Returns why {@code proposal} cannot become a pool yet, or an empty string. */
    String findAcceptanceBlocker(PoolDefinition proposal) {
        String blocker = findProposalBlocker();
        if (!blocker.isEmpty()) {
            return blocker;
        } else if (!state.getGroups().keySet().containsAll(proposal.initialGroupIds())) {
            return "one of its groups " + proposal.initialGroupIds()
                    + " is unknown; start it, or repeat 'pool add' if it was removed";
        }
        for (Group group : state.getGroups().values()) {
            if (!group.hasCommittedPools(state.getPoolCatalog())) {
                return "groupId=" + group.id + " has not stored the new pool";
            }
            // A member that has to create its stores when the shards begin delays its commits meanwhile.
            List<Integer> shardIds = proposal.listInitialShardIds(group.id);
            for (Node member : group.listNodes(node -> node.isVerified() && !node.isLagging())) {
                List<Integer> storedShardIds = member.getStoredShardIds();
                if (storedShardIds == null || !Set.copyOf(storedShardIds).containsAll(shardIds)) {
                    return member.getId() + " is creating the stores of the new pool";
                }
            }
        }
        return "";
    }

    /** Uses the generations, because the groups report those to coordinators that have lost the metadata. */
    private boolean isClusterRestored() {
        return state.getShards().stream().anyMatch(shard -> shard.getRoute().generation() >= MIN_RESTORED_GENERATION);
    }

    /** A restore, like any restart of a whole group, advances the term to the clock. */
    private boolean hasGroupRestarted() {
        return state.getGroups().values().stream()
                        .anyMatch(group -> group.getAllocatedTerm() >= MIN_RESTORED_GENERATION)
                || state.getShards().stream()
                        .flatMap(shard -> state.recoveryRecords.listLostRanges(shard.id).stream())
                        .anyMatch(SequenceRange::isRestart);
    }

    private void sendCatalog(Collection<Group> groups) {
        PoolCatalog durable = state.getDurablePoolCatalog();
        PoolDefinition proposal = durable.proposal();
        boolean maySendProposal = proposal != null
                && proposal.equals(state.getPoolCatalog().proposal())
                && findProposalBlocker().isEmpty();
        PoolCatalog catalog = maySendProposal ? durable : durable.withoutProposal();
        for (Group group : groups) {
            if (!group.hasCommittedPools(catalog)) {
                group.sendToPrimary(new PoolNotice(
                        group.getAllocatedTerm(), catalog, group.getMembership().version()));
            }
        }
    }
}
