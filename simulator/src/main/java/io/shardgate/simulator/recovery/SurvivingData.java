package io.shardgate.simulator.recovery;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.simulator.runtime.Scheduler;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.RecoveredShard;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.state.GroupSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds on the disks, independently of the nodes' own reports, how much of each shard's history still exists. */
final class SurvivingData implements NetworkObserver {
    private static final int PEER_COUNT = 2;

    private record CommittedEntry(int groupId, long term, long index) {}

    private record HeldStore(DiskImage image, int shardId) {}

    private final Scheduler scheduler;
    private final Set<CommittedEntry> committedEntries = new HashSet<>();
    private final Map<HeldStore, Long> grantNanosByStore = new HashMap<>();
    private final Map<DiskImage, GroupSnapshot> snapshotsByImage = new HashMap<>();
    private final Map<Host, List<StoreReport>> peerReportsByReceiver = new HashMap<>();

    SurvivingData(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void handleDelivery(Envelope envelope) {
        if (envelope.message() instanceof StoreReport report) {
            List<StoreReport> reports =
                    peerReportsByReceiver.computeIfAbsent(envelope.receiver(), _ -> new ArrayList<>());
            reports.removeIf(previous -> previous.nodeId().equals(report.nodeId()));
            reports.add(report);
            if (reports.size() > PEER_COUNT) {
                reports.removeFirst();
            }
        }
    }

    @Override
    public void handleSend(Envelope envelope) {
        if (envelope.message() instanceof DeletionGrant grant && envelope.receiver() instanceof StorageHost host) {
            grant.owners()
                    .forEach(owner -> grantNanosByStore.put(
                            new HeldStore(host.getImage(), owner.shardId()), scheduler.getNowNanos()));
        }
        if (envelope.message() instanceof FollowReply reply
                && reply.snapshot() != null
                && envelope.receiver() instanceof StorageHost host
                && hasIntactPeers(host)) {
            snapshotsByImage.put(host.getImage(), GroupSnapshot.decodeSnapshot(reply.snapshot(), Integer.MAX_VALUE));
        }
        if (envelope.message() instanceof Append append && envelope.sender() instanceof StorageHost primary) {
            for (long index = append.commitIndex(); ; index--) {
                LogEntry entry = primary.getImage().findLogEntry(index);
                if (entry == null
                        || !committedEntries.add(new CommittedEntry(primary.getGroupId(), entry.term(), index))) {
                    break;
                }
            }
        }
    }

    /**
     * Runs for three seconds after a loss of disks, and returns the sequences that a recovery must keep. They include the copies
     * that have disappeared meanwhile, unless an operator removed the disk, the deletion was granted before the loss was known, or
     * a snapshot that began beside two intact peers replaced that log or store within the same time.
     */
    Map<Integer, Long> awaitRequiredSequences(List<StorageHost> hosts) {
        Map<HeldStore, Long> sequencesAtLoss = findStoreSequences(hosts);
        // A node may act on a grant for one second, and the coordinator needs less to notice the loss.
        long minGrantNanos = scheduler.getNowNanos() - SECOND;
        Map<DiskImage, GroupSnapshot> pendingSnapshots = new HashMap<>(snapshotsByImage);
        pendingSnapshots
                .entrySet()
                .removeIf(entry -> entry.getValue().index() <= entry.getKey().getLastLogIndex());
        Map<HeldStore, Long> retainedSequences = findRetainedSequences(pendingSnapshots);
        scheduler.runFor(SECOND);
        pendingSnapshots
                .entrySet()
                .removeIf(
                        entry -> entry.getValue().index() + 1 != entry.getKey().getFirstLogIndex());
        sequencesAtLoss.keySet().removeIf(store -> pendingSnapshots.containsKey(store.image()));
        retainedSequences.forEach(sequencesAtLoss::putIfAbsent);
        sequencesAtLoss
                .keySet()
                .removeIf(store -> grantNanosByStore.getOrDefault(store, Long.MIN_VALUE) >= minGrantNanos);
        scheduler.runFor(2 * SECOND);
        sequencesAtLoss
                .keySet()
                .removeIf(store ->
                        hosts.stream().noneMatch(host -> host.getImage().equals(store.image())));

        Map<Integer, Long> sequencesByShardId =
                findHeldSequences(hosts.stream().filter(Host::isRunning).toList());
        sequencesAtLoss.forEach((store, sequence) -> sequencesByShardId.merge(store.shardId(), sequence, Math::max));
        return sequencesByShardId;
    }

    /** Returns the highest sequence of each shard that a store and the committed entries of the same disk reach. */
    Map<Integer, Long> findHeldSequences(List<StorageHost> hosts) {
        Map<Integer, Long> sequencesByShardId = new TreeMap<>();
        findStoreSequences(hosts)
                .forEach((store, sequence) -> sequencesByShardId.merge(store.shardId(), sequence, Math::max));
        return sequencesByShardId;
    }

    private boolean hasIntactPeers(StorageHost host) {
        List<StoreReport> reports = peerReportsByReceiver.getOrDefault(host, List.of());
        return reports.size() == PEER_COUNT
                && reports.stream()
                        .allMatch(report ->
                                !report.isBlank() && report.damagedShardIds().isEmpty());
    }

    /** Returns the sequences, without the logged writes, of the stores that {@code snapshots} do not replace. */
    private static Map<HeldStore, Long> findRetainedSequences(Map<DiskImage, GroupSnapshot> snapshots) {
        Map<HeldStore, Long> sequencesByStore = new HashMap<>();
        snapshots.forEach((image, snapshot) -> {
            for (StoreId storeId : image.listStores()) {
                long sequence = image.getStoreSequence(storeId);
                if (snapshot.listStoredShards().stream()
                        .noneMatch(shard -> shard.getStoreId().equals(storeId) && shard.sequence() > sequence)) {
                    sequencesByStore.merge(new HeldStore(image, storeId.shardId()), sequence, Math::max);
                }
            }
        });
        return sequencesByStore;
    }

    private Map<HeldStore, Long> findStoreSequences(List<StorageHost> hosts) {
        Map<HeldStore, Long> sequencesByStore = new HashMap<>();
        for (StorageHost host : hosts) {
            for (StoreId storeId : host.getImage().listStores()) {
                sequencesByStore.merge(
                        new HeldStore(host.getImage(), storeId.shardId()), findHeldSequence(host, storeId), Math::max);
            }
        }
        return sequencesByStore;
    }

    private long findHeldSequence(StorageHost host, StoreId storeId) {
        DiskImage image = host.getImage();
        long sequence = image.getStoreSequence(storeId);
        for (long index = image.getFirstLogIndex(); index <= image.getLastLogIndex(); index++) {
            LogEntry entry = requireNonNull(image.findLogEntry(index));
            byte[] payload = entry.payload();
            if (!committedEntries.contains(new CommittedEntry(host.getGroupId(), entry.term(), index))) {
                continue;
            }
            if (ShardWrite.isWrite(payload)) {
                if (ShardWrite.isWriteOf(storeId.shardId(), payload)
                        && ShardWrite.readPreviousSequence(payload) == sequence) {
                    sequence = ShardWrite.readSequence(payload);
                }
            } else if (ControlEntry.decodePayload(payload) instanceof RecoveryBegin recovery) {
                for (RecoveredShard kept : recovery.keptShards()) {
                    if (kept.shardId() == storeId.shardId() && kept.lostRange().first() == sequence + 1) {
                        sequence = kept.lostRange().last() + 1;
                    }
                }
            }
        }
        return sequence;
    }
}
