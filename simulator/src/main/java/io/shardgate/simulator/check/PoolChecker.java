package io.shardgate.simulator.check;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.AdminMessage.AdminRequest;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.PoolNotice;
import io.shardgate.core.message.MapMessage.MapUpdate;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Checks that all groups agree on the pools, and that a bound pool has stores only in the regions that an operator has named. */
public final class PoolChecker implements NetworkObserver, DiskObserver {
    private final List<PoolDefinition> pools = new ArrayList<>();

    private record GroupPool(int groupId, long poolIdentity) {}

    private final Map<GroupPool, Long> initialSequences = new HashMap<>();

    /** An empty region permits all. */
    private final Map<String, Set<String>> regionsByPoolName = new HashMap<>();

    @Override
    public void handleSend(Envelope envelope) {
        switch (envelope.message()) {
            case Heartbeat heartbeat -> checkHeartbeat(heartbeat);
            case Appoint appointment -> checkCatalog(appointment.pools());
            case PoolNotice notice -> checkCatalog(notice.pools());
            case MapUpdate update -> checkCatalog(update.pools());
            case AdminRequest request -> recordCommand(request.command());
            default -> {}
        }
    }

    @Override
    public void handleStoreState(Host host, int shardId, long sequence, long digest) {
        for (PoolDefinition pool : pools) {
            Set<String> regions = regionsByPoolName.getOrDefault(pool.name(), Set.of());
            if (sequence > 0
                    && pool.containsShard(shardId)
                    && !regions.contains("")
                    && !regions.contains(host.getLocation().region())) {
                throw new InvariantViolation(
                        "PoolStaysInRegion", host + " stores shardId=" + shardId + " outside regions=" + regions);
            }
        }
    }

    private void recordCommand(AdminCommand command) {
        switch (command) {
            case AdminCommand.InitCluster init ->
                init.pools().forEach(pool -> permitRegion(pool.name(), pool.region()));
            case AdminCommand.AddPool add ->
                permitRegion(add.pool().name(), add.pool().region());
            case AdminCommand.RestoreArchive restore ->
                restore.pools().forEach(pool -> permitRegion(pool.name(), pool.region()));
            case AdminCommand.BindPool bind -> permitRegion(bind.name(), bind.region());
            default -> {}
        }
    }

    private void permitRegion(String poolName, String region) {
        regionsByPoolName.computeIfAbsent(poolName, _ -> new TreeSet<>()).add(region);
    }

    private void checkHeartbeat(Heartbeat heartbeat) {
        PoolCatalog catalog = Objects.requireNonNullElse(heartbeat.pools(), PoolCatalog.EMPTY);
        checkCatalog(catalog);
        for (PoolDefinition pool : catalog.pools()) {
            long expected = initialSequences.computeIfAbsent(
                    new GroupPool(heartbeat.groupId(), pool.identity()), _ -> pool.initialSequence());
            if (pool.initialSequence() != expected) {
                throw new InvariantViolation(
                        "SinglePoolPerIndex",
                        heartbeat.nodeId() + " has " + pool + ", but its group has initialSequence=" + expected);
            }
        }
    }

    private void checkCatalog(PoolCatalog catalog) {
        for (int index = 0; index < catalog.pools().size(); index++) {
            // Old metadata accepts a proposal again with a later initial sequence, and each group uses the one in its
            // own log.
            PoolDefinition pool = catalog.pools().get(index).withBinding("", 0).withInitialSequence(0);
            if (index == pools.size()) {
                pools.add(pool);
            } else if (!pools.get(index).equals(pool)) {
                throw new InvariantViolation("SinglePoolPerIndex", pool + " has the index of " + pools.get(index));
            }
        }
    }
}
