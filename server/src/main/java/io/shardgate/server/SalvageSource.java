package io.shardgate.server;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.FileDisk;
import io.shardgate.disk.store.StoreMerger;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What the data directory of one stopped member holds of a shard. */
record SalvageSource(Path directory, FileDisk disk, LogStore log, History history, GroupSnapshot.Shard shard) {
    private static final int READ_BYTES = 1 << 20;

    /** The components of the member file that name its group. */
    record GroupIdentity(@Tag(2) long clusterId, @Tag(3) int groupId) {}

    /** Equal sequences mean equal rows only in directories with equal values. */
    record History(GroupIdentity group, StoreId storeId, long recoveryTerm) {}

    static SalvageSource readSource(Path directory, FileDisk disk, int shardId) throws IOException {
        byte[] memberContent = disk.readStateFile("member");
        byte[] stateContent = disk.readStateFile(GroupSnapshot.FILE_NAME);
        if (memberContent == null || stateContent == null) {
            throw new IOException("dataDirectory=" + directory + " lacks the state files of a member");
        }
        GroupSnapshot state = GroupSnapshot.decodeSnapshot(stateContent, FormatLevels.MAX_SUPPORTED);
        GroupSnapshot.Shard shard = state.listStoredShards().stream()
                .filter(stored -> stored.route().shardId() == shardId)
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "the group of dataDirectory=" + directory + " does not hold shardId=" + shardId));
        if (disk.listStores().contains(shard.getStoreId())) {
            throw new IOException("dataDirectory=" + directory + " has a store of shardId=" + shardId
                    + "; start its node, and its peers copy that store");
        }
        GroupIdentity group = new RecordCodec<>(GroupIdentity.class).decodeRecord(memberContent);
        return new SalvageSource(
                directory, disk, disk.openLog(), new History(group, shard.getStoreId(), state.recoveryTerm()), shard);
    }

    List<Path> listQuarantines() {
        return disk.listQuarantines().stream()
                .filter(quarantine ->
                        history.storeId().equals(quarantine.storeId()) && !quarantine.hasDifferentContent())
                .map(quarantine -> directory.resolve(quarantine.name()))
                .toList();
    }

    /** Omits the copies from before a forced recovery, which may be of another history. */
    List<ShardStore> listCopies(StoreMerger merger) {
        return listQuarantines().stream()
                .flatMap(path -> merger.findCopy(path).stream())
                .filter(copy -> !new LostRanges(shard.lostRanges()).hasLossAfter(copy.getAppliedSequence()))
                .toList();
    }

    /** Returns the last sequence that this member is known to have committed. No write may have been replayed yet. */
    long findCommittedSequence(StoreMerger merger) {
        return listCopies(merger).stream()
                .mapToLong(ShardStore::getAppliedSequence)
                .reduce(shard.sequence(), Math::max);
    }

    /** Applies the logged writes up to {@code lastSequence} that continue {@code copy}. */
    void replayLog(ShardStore copy, long lastSequence) {
        for (long index = log.getFirstIndex();
                index <= log.getLastIndex() && copy.getAppliedSequence() < lastSequence; ) {
            List<LogEntry> entries = log.readEntries(index, READ_BYTES);
            index += entries.size();
            for (LogEntry entry : entries) {
                byte[] payload = entry.payload();
                if (ShardWrite.isWriteOf(history.storeId().shardId(), payload)
                        && ShardWrite.readPreviousSequence(payload) == copy.getAppliedSequence()
                        && ShardWrite.readSequence(payload) <= lastSequence) {
                    copy.applyBatch(ShardWrite.decodePayload(payload).changes(), ShardWrite.readSequence(payload));
                }
            }
        }
    }
}
