package io.shardgate.server;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.codec.RecordCodec;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.state.GroupSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the state files of a member say about a shard. */
record SalvageState(SalvageSource.History history, GroupSnapshot.Shard shard) {
    static SalvageState decodeState(
            Path directory, byte @Nullable [] memberContent, byte @Nullable [] stateContent, int shardId)
            throws IOException {
        if (memberContent == null || stateContent == null) {
            throw new IOException("dataDirectory=" + directory + " lacks the state files of a member");
        }
        GroupSnapshot state = GroupSnapshot.decodeSnapshot(stateContent, FormatLevels.MAX_SUPPORTED);
        GroupSnapshot.Shard shard = state.listStoredShards().stream()
                .filter(stored -> stored.route().shardId() == shardId)
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "the group of dataDirectory=" + directory + " does not hold shardId=" + shardId));
        SalvageSource.GroupIdentity group =
                new RecordCodec<>(SalvageSource.GroupIdentity.class).decodeRecord(memberContent);
        return new SalvageState(new SalvageSource.History(group, shard.getStoreId(), state.recoveryTerm()), shard);
    }

    /** Returns whether a store at {@code sequence} may have a write that is not in this member's history. */
    boolean isSequenceLost(long sequence) {
        return LostRanges.isSequenceLost(shard.lostRanges(), sequence);
    }

    /** Applies {@code entry} if it is a write up to {@code lastSequence} that continues {@code copy}. */
    void applyEntry(ShardStore copy, LogEntry entry, long lastSequence) {
        byte[] payload = entry.payload();
        if (ShardWrite.isWriteOf(history.storeId().shardId(), payload)
                && ShardWrite.readPreviousSequence(payload) == copy.getAppliedSequence()
                && ShardWrite.readSequence(payload) <= lastSequence) {
            copy.applyBatch(ShardWrite.decodePayload(payload).changes(), ShardWrite.readSequence(payload));
            skipLostRanges(copy, lastSequence);
        }
    }

    /** No log entry ends the range of a split, a forced recovery or a pool's creation. The log may still have its lost writes. */
    void skipLostRanges(ShardStore copy, long lastSequence) {
        for (SequenceRange range : shard.lostRanges()) {
            if (range.first() == copy.getAppliedSequence() + 1 && range.last() < lastSequence) {
                copy.applyBatch(List.of(), range.last() + 1);
            }
        }
    }
}
