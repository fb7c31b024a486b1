package io.shardgate.storage.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ShardWrite;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shards as they will be once further entries of the log have taken effect. It changes neither the state nor a store. */
public final class LogProjection {
    /** A store that has reached {@code sequence} at {@code lastUseIndex}, and that the next entry releases. */
    public record MovedStore(long sequence, long lastUseIndex) {}

    private final int groupId;
    private final TreeMap<Integer, ShardState> shardsById = new TreeMap<>();
    private final Map<StoreId, MovedStore> movedStoresById = new HashMap<>();
    private final Map<Integer, Long> uniqueSequencesByShardId = new HashMap<>();
    private final int formatLevel;
    private PoolCatalog pools;
    private long index;
    private long recoveryTerm;

    public LogProjection(MemberData data) {
        groupId = data.member().getGroupId();
        formatLevel = data.state().getFormatLevel();
        pools = data.state().getPools();
        index = data.state().getCommitIndex();
        recoveryTerm = data.state().getRecoveryTerm();
        data.state()
                .listKnownShards()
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

    public @Nullable ShardState findShard(int shardId) {
        return shardsById.get(shardId);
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

    /** Returns null unless the projected entries release {@code storeId}. The store stays until its shard has a live owner. */
    public @Nullable MovedStore findMovedStore(StoreId storeId) {
        return getLoggedSequence(storeId) < 0 ? movedStoresById.get(storeId) : null;
    }

    /** Returns the sequence of the shard's last projected write that shares it with no write of any other history, or 0. */
    public long getUniqueSequence(int shardId) {
        return uniqueSequencesByShardId.getOrDefault(shardId, 0L);
    }

    public void applyEntry(LogEntry entry) {
        byte[] payload = entry.payload();
        index++;
        if (ShardWrite.isWrite(payload)) {
            ShardState shard = requireNonNull(shardsById.get(ShardWrite.readShardId(payload)));
            ShardTransitions.applyWrite(shard, payload, index);
            int minFormatLevel = shard.phase == ShardPhase.HANDED_OFF
                    ? FormatLevels.UNIQUE_HANDOFF_SEQUENCES
                    : FormatLevels.UNIQUE_SEQUENCES;
            if (formatLevel >= minFormatLevel) {
                uniqueSequencesByShardId.put(shard.getShardId(), shard.sequence);
            }
            return;
        }
        ControlEntry control = ControlEntry.decodePayload(payload);
        if (control instanceof RecoveryBegin) {
            recoveryTerm = entry.term();
        }

        ShardTransitions.applyControlEntry(control, index, groupId, pools, this::changeShard);
        pools = ShardTransitions.mergePools(pools, control);
    }

    private void changeShard(int shardId, Consumer<ShardState> transition) {
        ShardState shard = shardsById.computeIfAbsent(shardId, ShardState::createUnknown);
        StoreId storeId = shard.getStoreId();
        long sequence = getLoggedSequence(storeId);
        transition.accept(shard);
        if (sequence >= 0 && getLoggedSequence(storeId) < 0) {
            movedStoresById.put(storeId, new MovedStore(sequence, index - 1));
        }
    }
}
