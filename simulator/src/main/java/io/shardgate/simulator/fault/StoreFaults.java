package io.shardgate.simulator.fault;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.protocol.ShardIds;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskObserver;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Damages and alters single stores, and checks that no other store is quarantined. In a group, each shard is damaged on at
 * most one member at a time.
 */
final class StoreFaults implements DiskObserver {
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Set<Integer> alteredShardIds = new HashSet<>();
    private final Set<StoreId> damagedStoreIds = new HashSet<>();

    StoreFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getContext().random();
        cluster.addDiskObserver(this);
    }

    /** Returns the shards that are damaged on the other members of the group of {@code host}. */
    static List<Integer> listDamagedShardIdsOfPeers(SimulatedCluster cluster, StorageHost host) {
        return cluster.getGroupHosts(host.getGroupId()).stream()
                .filter(other -> !other.equals(host))
                .flatMap(other -> other.getImage().listDamagedShardIds().stream())
                .toList();
    }

    boolean damageStore(StorageHost host) {
        List<Integer> excludedShardIds = listDamagedShardIdsOfPeers(cluster, host);
        List<StoreId> storeIds = host.getImage().listStores().stream()
                .filter(storeId -> excludedShardIds.stream()
                        .noneMatch(shardId -> ShardIds.haveCommonSlots(shardId, storeId.shardId())))
                .toList();
        if (!storeIds.isEmpty()) {
            StoreId storeId = random.chooseElement(storeIds);
            damagedStoreIds.add(storeId);
            host.damageStore(storeId);
        }
        return !storeIds.isEmpty();
    }

    boolean alterStore(StorageHost host) {
        List<StoreId> storeIds = host.getImage().listStores();
        if (!storeIds.isEmpty()) {
            StoreId storeId = random.chooseElement(storeIds);

            host.alterStore(storeId, 0);
        }
        return !storeIds.isEmpty();
    }

    @Override
    public void handleAlteration(StoreId storeId) {
        alteredShardIds.add(storeId.shardId());
    }

    /** A move's copy that replaced a damaged one may be too old for the log, and is then quarantined as incomplete. */
    @Override
    public void handleQuarantine(Host host, StoreId storeId, String reason, boolean isDamaged) {
        boolean isExpected = reason.startsWith(Quarantine.DIFFERENT_CONTENT)
                ? ShardIds.streamPath(storeId.shardId()).anyMatch(alteredShardIds::contains)
                : isDamaged || (storeId.moveId() > 0 && damagedStoreIds.contains(storeId));
        // RecoveryOutcomes checks the quarantines that name a forced recovery.
        if (!isExpected && !reason.contains("forced recovery")) {
            throw new InvariantViolation(
                    "IntactStoreStays", host + " quarantined the intact " + storeId + ": " + reason);
        }
    }
}
