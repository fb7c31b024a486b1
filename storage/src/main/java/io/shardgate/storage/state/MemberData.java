package io.shardgate.storage.state;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.CorruptionException;
import io.shardgate.core.disk.Disk;
import io.shardgate.core.disk.LogStore;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.Membership;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.protocol.SlotRange;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import java.util.List;
import java.util.Set;

/**
 * The log, replicas and committed state of a member.
 *
 * @param recoveredExcludedPosition the position that the log's last term excluded when the process started, or -1
 */
public record MemberData(
        LocalMember member,
        ReplicatedLog log,
        ReplicaSet replicas,
        GroupState state,
        LogCompactor compactor,
        int recoveredExcludedPosition) {
    private static final int READ_BYTES = 1 << 20;

    /** Recovers the member from its disk, on the calling thread. */
    public static MemberData recoverMember(NodeContext context, GroupState.Listener listener) {
        LocalMember member = new LocalMember(context);
        byte[] content = context.disk().readStateFile(GroupSnapshot.FILE_NAME);
        GroupSnapshot saved = content == null
                ? new GroupSnapshot(
                        0, List.of(), 1, 0, List.of(), List.of(), FormatLevels.MIN_SUPPORTED, PoolCatalog.EMPTY, null)
                : GroupSnapshot.decodeSnapshot(content, context.environment().getMaxFormatLevel());
        LogStore store = openLog(context.disk(), saved);
        if (member.getClusterId() == 0 && store.getLastIndex() > 0) {
            throw new CorruptionException(
                    "the member file is missing, and the log has lastIndex=" + store.getLastIndex());
        }
        ReplicatedLog log =
                new ReplicatedLog(context, store, member.getContinuity(), saved.index(), saved.termStarts());
        if (log.getBudget().isSpaceLow()) {
            // Opening a store writes files. A member that lacks a store must keep its log.
            boolean hasEveryStore = Set.copyOf(context.disk().listStores())
                    .containsAll(saved.listStoredShards().stream()
                            .map(GroupSnapshot.Shard::getStoreId)
                            .toList());
            log.reclaimSpaceBefore(hasEveryStore ? LogCompactor.findFirstKeptIndex(log, saved) : 0);
        }
        ReplicaSet replicas = new ReplicaSet(context);
        GroupState state = new GroupState(context, log, replicas, member, listener);
        state.restoreSnapshot(saved);
        context.disk().setFormatLevelSource(state::getFormatLevel);
        Exclusion exclusion = saved.exclusion();
        long index = saved.replayIndex();
        while (index <= store.getLastIndex()) {
            for (LogEntry entry : store.readEntries(index, READ_BYTES)) {
                log.restoreEntry(index, entry);
                if (index <= saved.index() && ShardWrite.isWrite(entry.payload())) {
                    replayWrite(state, entry.payload(), index);
                } else if (!ShardWrite.isWrite(entry.payload())
                        && ControlEntry.decodePayload(entry.payload()) instanceof CommitSetChange change) {
                    exclusion = new Exclusion(entry.term(), change.excludedPosition());
                }
                index++;
            }
            replicas.listReplicas().forEach(ShardReplica::applyBlocking);
        }
        for (ShardState shard : state.listShards()) {
            if (shard.getPhase().hasStore()) {
                new StoreReplay(shard, shard.getReplica()).finishReplay(saved.index() + 1);
                state.attachReplica(shard);
            }
        }
        member.getContinuity().checkRecoveredLog(log);
        int excludedPosition = exclusion != null && exclusion.term() == log.getLastTerm()
                ? exclusion.position()
                : Membership.NO_POSITION;
        return new MemberData(
                member, log, replicas, state, new LogCompactor(context, log, state, replicas, saved), excludedPosition);
    }

    /** Returns the slots of a shard that the group holds. Until its trim, the store of a child also has rows of other slots. */
    public SlotRange getSlots(int shardId) {
        return state.getSlots(shardId);
    }

    private static LogStore openLog(Disk disk, GroupSnapshot saved) {
        LogStore store = disk.openLog();
        long index = saved.index();
        boolean isContinuous = store.getFirstIndex() == index + 1
                || store.readEntries(index, 1).stream().limit(1).anyMatch(entry -> entry.term() == saved.getTerm());
        if (store.getFirstIndex() > saved.replayIndex() || (!isContinuous && saved.replayIndex() <= index)) {
            throw new CorruptionException("the log holds indexes " + store.getFirstIndex() + ".." + store.getLastIndex()
                    + ", and the group state needs " + saved.replayIndex() + ".." + index);
        } else if (!isContinuous) {
            // A crash interrupted the installation of a snapshot.
            store.resetLog(index + 1);
        }
        return store;
    }

    private static void replayWrite(GroupState state, byte[] payload, long index) {
        ShardState writtenShard = state.findShard(ShardWrite.readShardId(payload));
        // The stores of a split shard's descendants may lack its last writes.
        for (ShardState shard : writtenShard != null && !writtenShard.getRoute().isSplit()
                ? List.of(writtenShard)
                : state.listShards()) {
            if (shard.getPhase().hasStore() && ShardWrite.isWriteOf(shard.getShardId(), payload)) {
                new StoreReplay(shard, shard.getReplica()).replayWrite(payload, index);
            }
        }
    }
}
