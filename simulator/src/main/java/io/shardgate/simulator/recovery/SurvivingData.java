package io.shardgate.simulator.recovery;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.NetworkObserver;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import io.shardgate.storage.log.ControlEntry.RecoveredShard;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ShardWrite;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds on the disks, independently of the nodes' own reports, how much of each shard's history still exists. */
final class SurvivingData implements NetworkObserver {
    private record CommittedEntry(int groupId, long term, long index) {}

    private final Set<CommittedEntry> committedEntries = new HashSet<>();

    @Override
    public void handleSend(Envelope envelope) {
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

    /** Returns the highest sequence of each shard that a store and the committed entries of the same disk reach. */
    Map<Integer, Long> findHeldSequences(List<StorageHost> hosts) {
        Map<Integer, Long> sequencesByShardId = new TreeMap<>();
        for (StorageHost host : hosts) {
            for (StoreId storeId : host.getImage().listStores()) {
                sequencesByShardId.merge(storeId.shardId(), findHeldSequence(host, storeId), Math::max);
            }
        }
        return sequencesByShardId;
    }

    private long findHeldSequence(StorageHost host, StoreId storeId) {
        DiskImage image = host.getImage();
        long sequence = image.getStoreSequence(storeId);
        boolean isBeingDeleted = false;
        for (long index = image.getFirstLogIndex(); index <= image.getLastLogIndex(); index++) {
            LogEntry entry = requireNonNull(image.findLogEntry(index));
            byte[] payload = entry.payload();
            if (!committedEntries.contains(new CommittedEntry(host.getGroupId(), entry.term(), index))) {
                continue;
            }
            if (ShardWrite.isWrite(payload)) {
                if (ShardWrite.isWriteOf(storeId.shardId(), payload)
                        && ShardWrite.readSequence(payload) == sequence + 1) {
                    sequence++;
                }
            } else if (ControlEntry.decodePayload(payload) instanceof RecoveryBegin recovery) {
                for (RecoveredShard kept : recovery.keptShards()) {
                    isBeingDeleted &= !storeId.equals(new StoreId(kept.shardId(), kept.storeMoveId()));
                    if (kept.shardId() == storeId.shardId() && kept.lostRange().first() == sequence + 1) {
                        sequence = kept.lostRange().last() + 1;
                    }
                }
            } else {
                isBeingDeleted |= deletesStore(ControlEntry.decodePayload(payload), storeId);
            }
        }
        // A member that applies the entries also applies the end of the move, so only the store itself can be copied.
        return isBeingDeleted ? image.getStoreSequence(storeId) : sequence;
    }

    private static boolean deletesStore(ControlEntry entry, StoreId storeId) {
        return (entry instanceof MoveOutEnd end
                        && end.shardId() == storeId.shardId()
                        && end.plan().moveId() > storeId.moveId())
                || entry.equals(new MoveInAbort(storeId.shardId(), storeId.moveId()));
    }
}
