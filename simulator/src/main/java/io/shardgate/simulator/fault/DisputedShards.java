package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the runbook for a disputed shard: it runs {@code shard resolve}, and keeps an unaltered store if one exists. DisputeChecker has failed the
 * run before if the faults do not justify the dispute.
 */
final class DisputedShards {
    private static final long CHECK_INTERVAL_NANOS = 5 * SECOND;

    private final SimulatedCluster cluster;
    private final Set<Integer> resolvingShardIds = new HashSet<>();

    DisputedShards(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void scheduleResolutions() {
        cluster.getContext().scheduler().scheduleAction(CHECK_INTERVAL_NANOS, () -> {
            cluster.listStorageHosts().stream()
                    .map(StorageHost::getGroupId)
                    .distinct()
                    .forEach(groupId -> listDisputes(cluster.findPrimary(groupId))
                            .forEach(dispute -> resolveDispute(groupId, dispute.shardId())));
            scheduleResolutions();
        });
    }

    /** Returns whether the primary of {@code groupId} reports a disputed shard now. */
    boolean hasOpenDispute(int groupId) {
        return !listDisputes(cluster.findPrimary(groupId)).isEmpty();
    }

    private void resolveDispute(int groupId, int shardId) {
        StorageHost keptHost = cluster.getGroupHosts(groupId).stream()
                .filter(host -> host.isVerified() && isMember(host))
                .min(Comparator.comparing(host ->
                        host.getImage().listAlteredStores().stream().anyMatch(storeId -> storeId.shardId() == shardId)))
                .orElse(null);
        if (keptHost != null && resolvingShardIds.add(shardId)) {
            AdminCommand command = new AdminCommand.ResolveShard(shardId, keptHost.getNodeId());
            cluster.getAdmin().sendCommand(command, 60 * SECOND, result -> {
                resolvingShardIds.remove(shardId);
                cluster.getAdmin().recordResult(command, result);
            });
        }
    }

    private boolean isMember(StorageHost host) {
        StorageHost primary = requireNonNull(cluster.findPrimary(host.getGroupId()));
        return requireNonNull(primary.getStatus().membership()).hasMember(host.getNodeId());
    }

    private static List<ShardDispute> listDisputes(@Nullable StorageHost host) {
        StoreHealth health = host == null ? null : host.getStatus().storeHealth();
        return health == null ? List.of() : health.disputes();
    }
}
