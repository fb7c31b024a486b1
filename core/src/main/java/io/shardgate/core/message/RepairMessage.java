package io.shardgate.core.message;

import io.shardgate.core.codec.Tag;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.core.topology.ShardDispute;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.protocol.ShardIds;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Messages with which the members of a group compare and copy their stores. Any member may send them to any other. */
public sealed interface RepairMessage extends Message {
    /**
     * Sent to both peers once a second, and at every tick while a member is known to be damaged.
     *
     * @param firstLogIndex the first entry that the member can send to another
     * @param commitIndex the member durably holds the committed log up to this index, and it has taken effect
     * @param scrubIndex the log index that began the scrub in which the member takes part, or 0
     * @param digest the result of that scrub, or 0 while it runs
     * @param recoveryTerm the last forced recovery in the history that the indexes refer to
     * @param commitLatencyNanos positive exactly on a serving primary
     * @param slowIntervalCount increases with each interval in which the primary's commits were slower than without a copy
     * @param storeSizes empty unless a peer has reported {@code needsStoreSizes}
     * @param storeBytes the total size of the intact stores that the group state uses
     * @param copiedShardIds the shards whose store is a copy that no scrub has confirmed
     * @param copyOrigins the checkpoints of those copies that a move has made
     * @param disputes replaces tag 44 of release 0.2.0
     * @param hasRegainedSpace the group is full, and the sender has about as much space as when it became so
     */
    @Tag(200)
    record StoreReport(
            @Tag(1) String nodeId,
            @Tag(2) boolean isBlank,
            @Tag(3) long firstLogIndex,
            @Tag(4) long commitIndex,
            @Tag(5) List<Integer> damagedShardIds,
            @Tag(6) long scrubIndex,
            @Tag(7) long digest,
            @Tag(8) long recoveryTerm,
            @Tag(9) long commitLatencyNanos,
            @Tag(10) boolean needsStoreSizes,
            @Tag(11) List<StoreSize> storeSizes,
            @Tag(20) SpaceLevel spaceLevel,
            @Tag(21) long slowIntervalCount,
            @Tag(40) long storeBytes,
            @Tag(41) List<Integer> copiedShardIds,
            @Tag(42) List<CopyOrigin> copyOrigins,
            @Tag(43) long diskId,
            @Tag(72) List<ShardDispute> disputes,
            @Tag(780) boolean hasRegainedSpace)
            implements RepairMessage {
        /** The sender may be on the other side of a split of {@code shardId} or of its parent. */
        public boolean isDamaged(int shardId) {
            return !damagedShardIds.isEmpty()
                    && damagedShardIds.stream().anyMatch(damagedId -> ShardIds.haveCommonSlots(damagedId, shardId));
        }

        /** Returns the content of the sender's store of a disputed shard, if it is known. */
        public Optional<ShardDispute.StoreContent> findDisputedContent(int shardId) {
            return ShardDispute.findDispute(disputes, shardId).map(ShardDispute::content);
        }
    }

    record CopyOrigin(@Tag(1) long moveId, @Tag(2) String checkpointId) {}

    record StoreSize(@Tag(1) int shardId, @Tag(2) long byteCount) {}

    /**
     * Asks for a checkpoint of a store at or after {@code minSequence}. It is repeated for as long as the checkpoint is needed.
     *
     * @param term the checkpoint must hold no write that committed in a later term
     * @param recoveryTerm the last forced recovery in the history that the checkpoint must belong to
     */
    @Tag(201)
    record StoreRequest(
            @Tag(1) long requestId,
            @Tag(2) String nodeId,
            @Tag(3) long term,
            @Tag(4) long recoveryTerm,
            @Tag(5) int shardId,
            @Tag(6) long storeMoveId,
            @Tag(7) long minSequence)
            implements RepairMessage {
        /** As {@code recoveryTerm}: a forced recovery of any group has chosen this very store. */
        public static final long ANY_HISTORY = -1;
    }

    /** {@code checkpoint} is absent while it is being created, and in a refusal. */
    @Tag(202)
    record StoreReply(
            @Tag(1) long requestId,
            @Tag(2) boolean isRefused,
            @Tag(3) @Nullable CheckpointLocation checkpoint) implements RepairMessage {}

    /** The checkpoint of {@code requestId} is no longer needed. */
    @Tag(203)
    record StoreRelease(@Tag(1) long requestId) implements RepairMessage {}
}
