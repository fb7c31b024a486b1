package io.shardgate.storage.repair;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.storage.log.LogCursor;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import io.shardgate.storage.state.StoreReplay;

/**
 * The repair of one damaged store. It copies a peer's store that has every write which had taken effect when the repair
 * began, and replays the later ones from this member's log. The other shards continue meanwhile.
 */
final class ShardRepair {
    /** Leaves room in the tail index for the writes of the other shards. */
    private static final double REPLAY_TAIL_FRACTION = 0.5;

    private static final int MAX_STEP_BYTES = 256 << 10;

    private final MemberData data;
    private final ShardState shard;
    private final ShardReplica damagedReplica;
    private final StoreFetcher fetcher;
    private final LogCursor cursor;
    private final Runnable stepRequester;
    private final long startNanos;
    private final boolean prefersPrimary;
    private StoreFetcher.Target target;
    private long firstIndex;
    private long nextIndex;
    private boolean hasInstalledCopy;

    /** {@code stepRequester} causes a call of {@link #advanceRepair} in a later event. */
    ShardRepair(
            NodeContext context,
            MemberData data,
            ShardState shard,
            PeerReports peers,
            boolean prefersPrimary,
            Runnable stepRequester) {
        this.data = data;
        this.shard = shard;
        this.damagedReplica = shard.getReplica();
        this.target = new StoreFetcher.Target(
                shard.getStoreId(), shard.getSequence(), data.state().getRecoveryTerm());
        this.fetcher = new StoreFetcher(
                context,
                data.member(),
                () -> prefersPrimary ? peers.listCopySources(shard).reversed() : peers.listCopySources(shard));
        this.prefersPrimary = prefersPrimary;
        this.startNanos = context.getNanoTime();
        this.cursor = new LogCursor(data.log(), stepRequester);
        this.stepRequester = stepRequester;
        this.firstIndex = data.state().getCommitIndex() + 1;
        // A store that an earlier repair installed may need any entry of the log.
        this.nextIndex = data.log().getFirstIndex();
    }

    /** Returns false once a move, a forced recovery or a snapshot has replaced what this repair was started for. */
    boolean isCurrent() {
        return shard.equals(data.state().findShardOf(target.storeId()))
                && data.state().getRecoveryTerm() == target.recoveryTerm();
    }

    boolean isComplete() {
        return isCurrent() && !shard.getReplica().equals(damagedReplica);
    }

    int getShardId() {
        return shard.getShardId();
    }

    boolean prefersPrimary() {
        return prefersPrimary;
    }

    long getStartNanos() {
        return startNanos;
    }

    StoreFetcher getFetcher() {
        return fetcher;
    }

    boolean needsCopy() {
        return data.replicas().findUsableReplica(target.storeId()) == null
                && !data.replicas().isBusy(target.storeId());
    }

    /** Returns the first log index that the store may need, also after a restart. */
    long getRetainedIndex() {
        return needsCopy() || hasInstalledCopy ? firstIndex : 0;
    }

    void advanceRepair(long bytesPerSecond) {
        ShardReplica replica = data.replicas().findUsableReplica(target.storeId());
        if (replica != null) {
            fetcher.cancelFetch();
            replayLog(new StoreReplay(shard, replica));
        } else if (!data.replicas().isBusy(target.storeId())) {
            advanceOutdatedTarget();
            CheckpointCopy copy = fetcher.pollCopy(target, bytesPerSecond);
            if (copy != null) {
                nextIndex = firstIndex;
                hasInstalledCopy = true;
                data.replicas().installCopy(target.storeId(), copy, stepRequester);
            }
        }
    }

    void handleReply(StoreReply reply) {
        fetcher.handleReply(reply);
    }

    void cancelCopy() {
        fetcher.cancelFetch();
    }

    /**
     * Makes the next attempt ask for a later sequence. Otherwise failed attempts would retain the log until it has taken the
     * disk space that the copy needs. A recent target stays, so that a peer which lags a little can reach it.
     */
    private void advanceOutdatedTarget() {
        if (fetcher.isIdle()
                && data.log().getBytesFrom(firstIndex) > data.log().getBudget().getKeptBytes()) {
            target = new StoreFetcher.Target(target.storeId(), shard.getSequence(), target.recoveryTerm());
            firstIndex = data.state().getCommitIndex() + 1;
        }
    }

    private void replayLog(StoreReplay replay) {
        long commitIndex = data.state().getCommitIndex();
        long byteCount = 0;
        // The replay reports a store that needed discarded entries as damaged.
        nextIndex = Math.max(nextIndex, data.log().getFirstIndex());
        while (nextIndex <= commitIndex
                && !replay.replica().isOutdatedClone()
                && byteCount < MAX_STEP_BYTES
                && !data.replicas().isTailAbove(REPLAY_TAIL_FRACTION)) {
            LogEntry entry = cursor.findEntry(nextIndex, commitIndex);
            if (entry == null) {
                break;
            } else if (ShardWrite.isWriteOf(shard.getShardId(), entry.payload())) {
                replay.replayWrite(entry.payload(), nextIndex);
            }
            byteCount += ReplicatedLog.getSizeBytes(entry);
            nextIndex++;
        }
        data.replicas().applyCommittedWrites();
        if (nextIndex > commitIndex) {
            replay.finishReplay(nextIndex);
            data.state().attachReplica(shard);
        } else if (byteCount >= MAX_STEP_BYTES) {
            stepRequester.run();
        }
    }
}
