package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Host;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Detects the one double fault after which a group may wait for an operator: one member's disk is missing, and another member has
 * restarted without an exclusion of that one in the last appointed term. A group that stops for any other reason fails the run.
 */
final class BlockedGroups {
    private static final long CHECK_INTERVAL_NANOS = 15 * SECOND;

    private final SimulatedCluster cluster;
    private final Set<Integer> recoveredGroupIds = new HashSet<>();

    BlockedGroups(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Two current disks remain, so the clients still require every acknowledged write and token after the recovery. */
    void scheduleRecoveries() {
        cluster.getContext().scheduler().scheduleAction(CHECK_INTERVAL_NANOS, () -> {
            for (StorageHost host : cluster.listStorageHosts()) {
                if (host.isRunning()
                        && host.getStatus().isBlank()
                        && isBlockedWithout(host)
                        && recoveredGroupIds.add(host.getGroupId())) {
                    AdminCommand command = new AdminCommand.RecoverGroup(host.getGroupId());
                    cluster.getAdmin()
                            .sendCommand(
                                    command,
                                    60 * SECOND,
                                    result -> cluster.getAdmin().recordResult(command, result));
                }
            }
            scheduleRecoveries();
        });
    }

    boolean isBlockedWithout(StorageHost missingHost) {
        List<Heartbeat> statuses = cluster.getGroupHosts(missingHost.getGroupId()).stream()
                .filter(Host::isRunning)
                .filter(host -> !host.equals(missingHost))
                .map(StorageHost::getStatus)
                .toList();
        Membership membership = statuses.stream()
                .flatMap(status -> Stream.ofNullable(status.membership()))
                .max(Comparator.comparingLong(Membership::version))
                .orElse(null);
        if (membership == null || !membership.hasMember(missingHost.getNodeId())) {
            return false;
        }
        List<Heartbeat> survivors = statuses.stream()
                .filter(status -> membership.hasMember(status.nodeId()))
                .toList();
        long term = survivors.stream().mapToLong(Heartbeat::term).max().orElse(0);
        long appointedTerm = readAppointedTerm(missingHost.getGroupId());
        int position = membership.findPosition(missingHost.getNodeId());
        return survivors.stream().noneMatch(status -> status.isServing() && status.term() == term)
                && !survivors.stream().allMatch(Heartbeat::isLogVerified)
                && !survivors.stream()
                        .allMatch(
                                status -> status.lastTerm() == appointedTerm && status.excludedPosition() == position);
    }

    private long readAppointedTerm(int groupId) {
        return StoredMetadata.decodeEntries(cluster.getMetadata().copyContents()).groups().stream()
                .filter(group -> group.groupId() == groupId)
                .findFirst()
                .orElseThrow()
                .appointedTerm();
    }
}
