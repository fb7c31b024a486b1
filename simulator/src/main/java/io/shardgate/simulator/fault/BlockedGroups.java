package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.HeartbeatAck;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.NetworkObserver;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Detects the one double fault after which a group may wait for an operator: one member's disk is missing, and another member has
 * restarted without an exclusion of that one in the last appointed term. A group that stops for any other reason fails the run.
 */
final class BlockedGroups implements NetworkObserver {
    private static final long CHECK_INTERVAL_NANOS = 15 * SECOND;

    private static final long EXCLUSION_TIMEOUT_NANOS = SECOND;

    private static final long CONTACT_TIMEOUT_NANOS = SECOND / 2;

    private enum Contact {
        BLANK_FOLLOWER,
        VERIFIED_FOLLOWER,
        COORDINATOR
    }

    private static final class PrimaryHistory {
        final Map<Contact, Long> contactNanos = new EnumMap<>(Contact.class);
        long lastExcusedNanos;
    }

    private final SimulatedCluster cluster;
    private final Set<Integer> recoveredGroupIds = new HashSet<>();
    private final Map<Host, PrimaryHistory> historiesByHost = new HashMap<>();
    private final Map<Host, Heartbeat> heartbeatsByHost = new HashMap<>();

    /** The terms whose primary could have excluded a blank follower for the whole timeout, and has not. */
    private final Map<Integer, Long> overdueTermsByGroupId = new HashMap<>();

    BlockedGroups(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        Heartbeat sender = heartbeatsByHost.get(envelope.sender());
        if (envelope.message() instanceof HeartbeatAck) {
            recordContact(envelope.receiver(), Contact.COORDINATOR);
        } else if (envelope.message() instanceof Ack ack && sender != null && (sender.isBlank() || ack.isVerified())) {
            recordContact(envelope.receiver(), sender.isBlank() ? Contact.BLANK_FOLLOWER : Contact.VERIFIED_FOLLOWER);
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (!(envelope.message() instanceof Heartbeat heartbeat)) {
            return;
        }
        heartbeatsByHost.put(envelope.sender(), heartbeat);
        PrimaryHistory history = getHistory(envelope.sender());
        if (heartbeat.isServing() && heartbeat.excludedPosition() != Membership.NO_POSITION) {
            overdueTermsByGroupId.remove(heartbeat.groupId());
        }
        if (!heartbeat.isServing()
                || heartbeat.excludedPosition() != Membership.NO_POSITION
                || heartbeat.commitStallMillis() > 100
                || !Stream.of(Contact.values()).allMatch(contact -> isRecent(history, contact))) {
            history.lastExcusedNanos = getNowNanos();
        } else if (getNowNanos() - history.lastExcusedNanos > EXCLUSION_TIMEOUT_NANOS) {
            overdueTermsByGroupId.put(heartbeat.groupId(), heartbeat.term());
            cluster.getContext().coverage().countEvent("exclusion.overdue");
        }
    }

    private void recordContact(Host host, Contact contact) {
        PrimaryHistory history = getHistory(host);
        if (!isRecent(history, contact)) {
            history.lastExcusedNanos = getNowNanos();
        }
        history.contactNanos.put(contact, getNowNanos());
    }

    private boolean isRecent(PrimaryHistory history, Contact contact) {
        return getNowNanos() - history.contactNanos.getOrDefault(contact, -CONTACT_TIMEOUT_NANOS)
                < CONTACT_TIMEOUT_NANOS;
    }

    private PrimaryHistory getHistory(Host host) {
        return historiesByHost.computeIfAbsent(host, _ -> new PrimaryHistory());
    }

    private long getNowNanos() {
        return cluster.getContext().scheduler().getNowNanos();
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
                && overdueTermsByGroupId.getOrDefault(missingHost.getGroupId(), -1L) != appointedTerm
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
