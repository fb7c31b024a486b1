package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RepairMessage.ShardDispute;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Follows the runbook for a disputed shard: it rebuilds the members with an altered store, and then further ones until two of the dispute's disks
 * are replaced. DisputeChecker has failed the run before if the faults do not justify the dispute.
 */
final class DisputedShards implements NetworkObserver {
    private static final long CHECK_INTERVAL_NANOS = 5 * SECOND;

    private final SimulatedCluster cluster;
    private final Map<Host, List<ShardDispute>> disputesByHost = new HashMap<>();

    DisputedShards(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof StoreReport report) {
            disputesByHost.put(envelope.sender(), report.disputes());
        }
    }

    void scheduleResolutions() {
        cluster.getContext().scheduler().scheduleAction(CHECK_INTERVAL_NANOS, () -> {
            cluster.listStorageHosts().stream()
                    .map(StorageHost::getGroupId)
                    .distinct()
                    .forEach(this::resolveDisputes);
            scheduleResolutions();
        });
    }

    private void resolveDisputes(int groupId) {
        StorageHost primary = cluster.findPrimary(groupId);
        Membership membership = primary == null ? null : primary.getStatus().membership();
        List<StorageHost> members = cluster.getGroupHosts(groupId).stream()
                .filter(host -> host.isVerified() && membership != null && membership.hasMember(host.getNodeId()))
                .toList();
        if (members.size() != 3) {
            return;
        }
        for (StoreId storeId : members.getFirst().getImage().listStores()) {
            if (members.stream()
                    .allMatch(host -> getHealth(host).mismatchedShardIds().contains(storeId.shardId()))) {
                members.forEach(host -> archiveQuarantines(host.getImage()));
                if (members.stream().allMatch(DisputedShards::isIntact)
                        && (rebuildAlteredMember(members, storeId) || rebuildRemainingMember(members, storeId))) {
                    return;
                }
            }
        }
    }

    /** Returns whether a rebuild has begun, which requires different stores. */
    private boolean rebuildAlteredMember(List<StorageHost> members, StoreId storeId) {
        List<StorageHost> alteredMembers =
                members.stream().filter(host -> hasAlteredStore(host, storeId)).toList();
        if (alteredMembers.isEmpty() || alteredMembers.equals(members)) {
            return false;
        }
        // This stands for the switchover with which an operator selects the source of the copy.
        Fault sourceSelection = cluster.getNetwork()
                .dropMessages(envelope -> envelope.message() instanceof StoreRequest request
                        && request.shardId() == storeId.shardId()
                        && envelope.receiver() instanceof StorageHost source
                        && hasAlteredStore(source, storeId));
        cluster.getContext().scheduler().scheduleAction(CHECK_INTERVAL_NANOS, sourceSelection::endFault);
        rebuildMember(alteredMembers.getFirst());
        return true;
    }

    /** Returns whether a rebuild has begun, which requires two members on the disks with which the dispute began. */
    private boolean rebuildRemainingMember(List<StorageHost> members, StoreId storeId) {
        List<Long> diskIds = disputesByHost.getOrDefault(members.getFirst(), List.of()).stream()
                .filter(dispute -> dispute.shardId() == storeId.shardId())
                .flatMap(dispute -> dispute.diskIds().stream())
                .toList();
        List<StorageHost> remainingMembers = members.stream()
                .filter(host -> diskIds.contains(host.getStatus().diskId()))
                .toList();
        if (remainingMembers.size() < 2) {
            return false;
        }
        rebuildMember(remainingMembers.getFirst());
        return true;
    }

    private void rebuildMember(StorageHost member) {
        cluster.getContext().recordEvent("operator.rebuildDisputedMember", member);
        member.replaceImage(new DiskImage());
        member.startProcess();
    }

    /** Returns whether the primary of {@code groupId} reports a disputed shard now. */
    boolean hasOpenDispute(int groupId) {
        StorageHost primary = cluster.findPrimary(groupId);
        return primary != null && !getHealth(primary).mismatchedShardIds().isEmpty();
    }

    private static void archiveQuarantines(DiskImage image) {
        image.listQuarantines().stream()
                .filter(Quarantine::hasDifferentContent)
                .forEach(quarantine -> image.deleteQuarantine(quarantine.name()));
    }

    private static boolean hasAlteredStore(StorageHost host, StoreId storeId) {
        return host.getImage().listAlteredStores().contains(storeId);
    }

    private static boolean isIntact(StorageHost host) {
        return !host.getImage().hasUndetectedDamage()
                && getHealth(host).damagedStores().isEmpty();
    }

    private static StoreHealth getHealth(StorageHost host) {
        return requireNonNullElse(host.getStatus().storeHealth(), StoreHealth.INTACT);
    }
}
