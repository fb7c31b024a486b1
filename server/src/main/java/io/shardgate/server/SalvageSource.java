package io.shardgate.server;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the data directory of one stopped member holds of a shard. */
record SalvageSource(Path directory, FileDisk disk, LogStore log, History history, GroupSnapshot.Shard shard) {
    static final String MEMBER_FILE_NAME = "member";

    private static final int READ_BYTES = 1 << 20;

    /** The components of the member file that name its group. */
    record GroupIdentity(@Tag(2) long clusterId, @Tag(3) int groupId) {}

    /** Equal sequences mean equal rows only in directories with equal values. */
    record History(GroupIdentity group, StoreId storeId, long recoveryTerm) {}

    static SalvageSource readSource(Path directory, FileDisk disk, int shardId) throws IOException {
        byte[] memberContent = disk.readStateFile(MEMBER_FILE_NAME);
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

    /** Returns whether {@code disk} was emptied by the quarantine of its whole node, and has not received a group state since. */
    static boolean isBlankAfterQuarantine(FileDisk disk) {
        return disk.readStateFile(GroupSnapshot.FILE_NAME) == null
                && disk.listQuarantines().stream().anyMatch(quarantine -> quarantine.storeId() == null);
    }

    /** Returns whether a store at {@code sequence} may have a write that is not in this member's history. */
    boolean isSequenceLost(long sequence) {
        return LostRanges.isSequenceLost(shard.lostRanges(), sequence);
    }

    /** Returns the last sequence of this member's log that is known to be committed. No write may have been replayed yet. */
    long findCommittedSequence(Map<Path, ShardStore> copiesByPath) {
        return disk.listQuarantines().stream()
                .flatMap(quarantine -> Stream.ofNullable(copiesByPath.get(directory.resolve(quarantine.name()))))
                .mapToLong(ShardStore::getAppliedSequence)
                .reduce(shard.sequence(), Math::max);
    }

    /** Applies the logged writes up to {@code lastSequence} that continue {@code copy}. */
    void replayLog(ShardStore copy, long lastSequence) {
        skipLostRanges(copy, lastSequence);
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
                    skipLostRanges(copy, lastSequence);
                }
            }
        }
    }

    /** No log entry ends the range of a split, a forced recovery or a pool's creation. The log may still have its lost writes. */
    private void skipLostRanges(ShardStore copy, long lastSequence) {
        for (SequenceRange range : shard.lostRanges()) {
            if (range.first() == copy.getAppliedSequence() + 1 && range.last() < lastSequence) {
                copy.applyBatch(List.of(), range.last() + 1);
            }
        }
    }
}
