package io.shardgate.storage.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.MoveInAbort;
import io.shardgate.storage.log.ControlEntry.MoveOutEnd;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ShardWrite;
import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shards as they will be once further entries of the log have taken effect. It changes neither the state nor a store. */
public final class LogProjection {
    /** A store that has reached {@code sequence} at {@code lastUseIndex}, and that the next entry deletes. */
    public record MovedStore(StoreId storeId, long sequence, long lastUseIndex) {}

    private final int groupId;
    private final TreeMap<Integer, ShardState> shardsById = new TreeMap<>();
    private PoolCatalog pools;
    private long index;
    private long recoveryTerm;
    private @Nullable MovedStore movedStore;
    private boolean hasDeletedStore;

    public LogProjection(MemberData data) {
        groupId = data.member().getGroupId();
        pools = data.state().getPools();
        index = data.state().getCommitIndex();
        recoveryTerm = data.state().getRecoveryTerm();
        data.state()
                .listShards()
                .forEach(shard -> shardsById.put(shard.getShardId(), new ShardState(shard.createSnapshot())));
    }

    /** Returns the index of the last entry that the projection includes. */
    public long getIndex() {
        return index;
    }

    /** The returned shards have no replicas. */
    public Collection<ShardState> listShards() {
        return shardsById.values();
    }

    /** Returns the last sequence that the log writes to {@code storeId}, or -1 if the log does not use that store. */
    public long getLoggedSequence(StoreId storeId) {
        ShardState shard = shardsById.get(storeId.shardId());
        return shard != null && shard.phase.hasStore() && shard.getStoreId().equals(storeId) ? shard.sequence : -1;
    }

    /** Returns whether {@code storeId} was copied for a forced recovery that is not in the log yet. */
    public boolean isAwaitingRecovery(StoreId storeId) {
        return -storeId.moveId() > recoveryTerm;
    }

    /**
     * Returns null unless the projected entries delete {@code storeId} at the end of its move. Only the first deletion counts,
     * because reaching a later one would delete a store that a forced recovery may need too.
     */
    public @Nullable MovedStore findMovedStore(StoreId storeId) {
        return movedStore != null && movedStore.storeId().equals(storeId) ? movedStore : null;
    }

    public void applyEntry(LogEntry entry) {
        byte[] payload = entry.payload();
        index++;
        if (ShardWrite.isWrite(payload)) {
            ShardTransitions.applyWrite(
                    requireNonNull(shardsById.get(ShardWrite.readShardId(payload))), payload, index);
            return;
        }
        ControlEntry control = ControlEntry.decodePayload(payload);
        if (control instanceof RecoveryBegin) {
            recoveryTerm = entry.term();
        }
        if (control instanceof MoveOutEnd end && !hasDeletedStore) {
            ShardState shard = requireNonNull(shardsById.get(end.shardId()));
            movedStore = new MovedStore(shard.getStoreId(), shard.sequence, index - 1);
        }
        hasDeletedStore |=
                control instanceof MoveOutEnd || control instanceof MoveInAbort || control instanceof RecoveryBegin;
        ShardTransitions.applyControlEntry(
                control,
                index,
                groupId,
                pools,
                (shardId, transition) ->
                        transition.accept(shardsById.computeIfAbsent(shardId, ShardState::createUnknown)));
        pools = ShardTransitions.mergePools(pools, control);
    }
}
