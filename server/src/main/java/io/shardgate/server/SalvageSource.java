package io.shardgate.server;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.Tag;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.disk.FileDisk;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the data directory of one stopped member holds of a shard. */
record SalvageSource(Path directory, FileDisk disk, LogStore log, SalvageState state) {
    static final String MEMBER_FILE_NAME = "member";

    private static final int READ_BYTES = 1 << 20;

    /** The components of the member file that name its group. */
    record GroupIdentity(@Tag(2) long clusterId, @Tag(3) int groupId) {}

    /** Equal sequences mean equal rows only in directories with equal values. */
    record History(GroupIdentity group, StoreId storeId, long recoveryTerm) {}

    static SalvageSource readSource(Path directory, FileDisk disk, int shardId) throws IOException {
        SalvageState state = SalvageState.decodeState(
                directory, disk.readStateFile(MEMBER_FILE_NAME), disk.readStateFile(GroupSnapshot.FILE_NAME), shardId);
        requireNoStore(directory, disk, state.history().storeId());
        return new SalvageSource(directory, disk, disk.openLog(), state);
    }

    static void requireNoStore(Path directory, FileDisk disk, StoreId storeId) throws IOException {
        if (disk.listStores().contains(storeId)) {
            throw new IOException("dataDirectory=" + directory + " has a store of shardId=" + storeId.shardId()
                    + "; start its node, and its peers copy that store");
        }
    }

    History history() {
        return state.history();
    }

    /** Returns whether {@code disk} was emptied by the quarantine of its whole node, and has not received a group state since. */
    static boolean isBlankAfterQuarantine(FileDisk disk) {
        byte[] content = disk.readStateFile(GroupSnapshot.FILE_NAME);
        return (content == null
                        || GroupSnapshot.decodeSnapshot(content, FormatLevels.MAX_SUPPORTED)
                                        .index()
                                == 0)
                && disk.listQuarantines().stream().anyMatch(quarantine -> quarantine.storeId() == null);
    }

    /** Returns the last sequence of this member's log that is known to be committed. No write may have been replayed yet. */
    long findCommittedSequence(Map<Path, ShardStore> copiesByPath) {
        return disk.listQuarantines().stream()
                .flatMap(quarantine -> Stream.ofNullable(copiesByPath.get(directory.resolve(quarantine.name()))))
                .mapToLong(ShardStore::getAppliedSequence)
                .reduce(state.shard().sequence(), Math::max);
    }

    /** Applies the logged writes up to {@code lastSequence} that continue {@code copy}. */
    void replayLog(ShardStore copy, long lastSequence) {
        state.skipLostRanges(copy, lastSequence);
        for (long index = log.getFirstIndex();
                index <= log.getLastIndex() && copy.getAppliedSequence() < lastSequence; ) {
            List<LogEntry> entries = log.readEntries(index, READ_BYTES);
            index += entries.size();
            entries.forEach(entry -> state.applyEntry(copy, entry, lastSequence));
        }
    }
}
