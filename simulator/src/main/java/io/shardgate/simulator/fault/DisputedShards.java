package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNullElse;

import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.StoreHealth;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.state.GroupSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Acts as the operator of a shard whose stores cannot decide which of them is correct. It changes no store of a shard that has a
 * majority of independent stores, so such a shard fails the run unless its members repair it.
 */
record DisputedShards(SimulatedCluster cluster) {
    private static final long CHECK_INTERVAL_NANOS = 5 * SECOND;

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
                        && (rebuildAlteredMember(members, storeId) || rebuildSecondMember(members, storeId))) {
                    return;
                }
            }
        }
    }

    /** Returns whether a rebuild has begun, which requires exactly two equal stores of which one is a copy. */
    private boolean rebuildAlteredMember(List<StorageHost> members, StoreId storeId) {
        Map<Boolean, List<StorageHost>> membersByAlteration =
                members.stream().collect(Collectors.partitioningBy(host -> hasAlteredStore(host, storeId)));
        if (membersByAlteration.values().stream()
                .noneMatch(hosts -> hosts.size() == 2
                        && hosts.stream().anyMatch(host -> host.getImage().isCopy(storeId)))) {
            return false;
        }
        StorageHost member = members.stream()
                .filter(host -> hasAlteredStore(host, storeId))
                .findFirst()
                .orElseThrow();
        // This stands for the switchover with which an operator selects the source of the copy.
        Fault sourceSelection = cluster.getNetwork()
                .dropMessages(envelope -> envelope.message() instanceof StoreRequest request
                        && request.shardId() == storeId.shardId()
                        && envelope.receiver() instanceof StorageHost source
                        && hasAlteredStore(source, storeId));
        cluster.getContext().scheduler().scheduleAction(CHECK_INTERVAL_NANOS, sourceSelection::endFault);
        rebuildMember(member);
        return true;
    }

    /** Returns whether a rebuild has begun, which requires three equal stores of which exactly one was rebuilt during the dispute. */
    private boolean rebuildSecondMember(List<StorageHost> members, StoreId storeId) {
        List<Long> diskIds =
                members.stream().map(host -> host.getStatus().diskId()).toList();
        boolean areEqual = members.stream()
                        .map(host -> hasAlteredStore(host, storeId))
                        .distinct()
                        .count()
                == 1;
        Optional<StorageHost> member = streamSavedShards(members.getFirst())
                .filter(shard -> areEqual && shard.getStoreId().equals(storeId))
                .flatMap(shard -> Stream.ofNullable(shard.scrubResult()))
                .filter(result -> result.needsSecondRebuild(diskIds))
                .flatMap(result -> members.stream()
                        .filter(host -> result.disputedDiskIds()
                                .contains(host.getStatus().diskId())))
                .findFirst();
        member.ifPresent(this::rebuildMember);
        return member.isPresent();
    }

    private void rebuildMember(StorageHost member) {
        cluster.getContext().recordEvent("operator.rebuildDisputedMember", member);
        member.replaceImage(new DiskImage());
        member.startProcess();
    }

    /** Returns whether the saved state of any host of {@code groupId} has a disputed shard. */
    boolean hasDispute(int groupId) {
        return cluster.getGroupHosts(groupId).stream()
                .flatMap(DisputedShards::streamSavedShards)
                .anyMatch(shard ->
                        shard.scrubResult() != null && shard.scrubResult().isMismatched());
    }

    private static Stream<GroupSnapshot.Shard> streamSavedShards(StorageHost host) {
        return Stream.ofNullable(host.getImage().readStateFile(GroupSnapshot.FILE_NAME))
                .flatMap(content -> GroupSnapshot.decodeSnapshot(content, Integer.MAX_VALUE).shards().stream());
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
