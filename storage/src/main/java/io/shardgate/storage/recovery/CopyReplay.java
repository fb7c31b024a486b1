package io.shardgate.storage.recovery;

import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.log.LogCursor;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Continues a store that was fetched for a forced recovery, or that an earlier move left, with the writes in this member's log. The log has
 * later ones if every store that it wrote to is lost, and the copy predates the shard's last move into the group.
 */
final class CopyReplay {
    private static final double MAX_TAIL_FRACTION = 0.5;

    private final MemberData data;
    private final RoleManager roles;
    private final ShardState shard;
    private final ShardReplica replica;
    private final @Nullable Role role;
    private final long term;
    private final long lastSequence;
    private final long lastIndex;
    private final LogCursor cursor;

    private long nextIndex;
    private boolean isPersisting;
    private boolean isComplete;

    /** {@code shard} is the state at {@code lastIndex}. A member that has a role must have committed that index. */
    CopyReplay(MemberData data, RoleManager roles, ShardState shard, ShardReplica replica, long lastIndex) {
        this.data = data;
        this.roles = roles;
        this.shard = shard;
        this.replica = replica;
        this.term = data.member().getTerm();
        this.role = roles.getRole();
        this.lastSequence = shard.getSequence();
        this.lastIndex = lastIndex;
        this.cursor = new LogCursor(data.log(), this::advanceReplay);
    }

    boolean isComplete() {
        return isComplete;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns false once the log or the store may have changed. */
    boolean isCurrent() {
        return Objects.equals(roles.getRole(), role)
                && lastIndex <= data.log().getLastIndex()
                && data.member().getTerm() == term
                && replica.equals(data.replicas().findReplica(replica.getStoreId()));
    }

    void advanceReplay() {
        if (isPersisting || !isCurrent()) {
            return;
        }
        nextIndex = Math.max(nextIndex, data.log().getFirstIndex());
        while (nextIndex <= lastIndex && !data.replicas().isTailAbove(MAX_TAIL_FRACTION)) {
            LogEntry entry = cursor.findEntry(nextIndex, lastIndex);
            if (entry == null) {
                break;
            } else if (ShardWrite.isWriteOf(shard.getShardId(), entry.payload())) {
                replayWrite(entry.payload());
            }
            nextIndex++;
        }
        data.replicas().applyCommittedWrites();
        if (nextIndex > lastIndex) {
            isPersisting = true;
            replica.persistWrites(() -> isComplete = true);
        }
    }

    private void replayWrite(byte[] payload) {
        long sequence = ShardWrite.readSequence(payload);
        shard.getLostRanges().forEach(range -> replica.skipLostRange(range, nextIndex));
        if (ShardWrite.readPreviousSequence(payload) == replica.getCommittedSequence()
                && !shard.isSequenceSkipped(sequence)) {
            replica.commitWrite(payload, nextIndex);
        }
    }
}
