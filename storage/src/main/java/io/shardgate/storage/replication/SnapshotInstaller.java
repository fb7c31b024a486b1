package io.shardgate.storage.replication;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.TermHistory;
import io.shardgate.storage.repair.RepairService;
import io.shardgate.storage.repair.StoreFetcher;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.GroupSnapshot;
import io.shardgate.storage.state.MemberData;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a follower to the primary's snapshot. It replaces the stores one at a time, each from either peer, which is harmless under the old
 * state because a store may be ahead of the log. Saving the snapshot's state is the atomic installation.
 *
 * <p>It copies no store that both peers are known to have. It deletes the outdated ones, if their copies will fit, and installs the state, so
 * that the member stores the log while {@link RepairService} copies them. No other member then has to retain that log.
 */
final class SnapshotInstaller {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotInstaller.class);
    private static final long POLL_INTERVAL_NANOS = 10 * MILLISECOND;

    private final MemberData data;
    private final GroupSnapshot snapshot;
    private final ArrayDeque<GroupSnapshot.Shard> remainingShards;
    private final StoreFetcher fetcher;
    private final RepairService repairs;
    private final Runnable completion;
    private final CoalescedTask pollTask;

    private final Set<StoreId> usedStoreIds;
    /** The member's own log takes effect up to this index before the snapshot replaces it. */
    private final long replayEndIndex;
    /** Stays true, because the space of a deleted store is freed later. */
    private boolean hasSpaceForCopies;

    private boolean isWaitingForDisk;
    private boolean isCancelled;

    SnapshotInstaller(
            NodeContext context,
            MemberData data,
            RepairService repairs,
            GroupSnapshot snapshot,
            String primaryId,
            Runnable completion) {
        this.repairs = repairs;

        this.data = data;
        this.snapshot = snapshot;
        this.remainingShards = new ArrayDeque<>(snapshot.listStoredShards());
        this.fetcher = new StoreFetcher(context, data.member(), primaryId);
        this.completion = completion;
        this.usedStoreIds =
                remainingShards.stream().map(GroupSnapshot.Shard::getStoreId).collect(Collectors.toSet());
        this.replayEndIndex = findReplayEndIndex();
        this.pollTask = new CoalescedTask(context.environment(), this::advanceInstallation);

        LOGGER.info("Installing a snapshot at index={} with {} shards", snapshot.index(), remainingShards.size());
        data.compactor().setSuspended(true);
        pollTask.scheduleRun(0);
    }

    void handleStoreReply(StoreReply reply) {
        fetcher.handleReply(reply);
    }

    void cancelInstallation() {
        isCancelled = true;
        data.compactor().setSuspended(false);
        fetcher.cancelFetch();
    }

    private void advanceInstallation() {
        if (isCancelled || isWaitingForDisk) {
            return;
        }
        pollTask.scheduleRun(POLL_INTERVAL_NANOS);
        GroupSnapshot.Shard shard = remainingShards.peek();
        if (!persistReleasedStores() || data.state().isChangingStores()) {
            return;
        }
        hasSpaceForCopies |= repairs.canReplaceStores();
        if (shard == null) {
            // A store may have been damaged since its turn. The log that could repair it is about to be discarded.
            snapshot.listStoredShards().stream()
                    .filter(stored -> !data.replicas().hasReplica(stored.getStoreId(), stored.sequence()))
                    .filter(stored -> !canCopyLater(stored) || hasFiles(stored.getStoreId()))
                    .forEach(remainingShards::add);
            if (remainingShards.isEmpty() && !data.compactor().isSaving()) {
                installState();
            }
        } else if (!data.replicas().isBusy(shard.getStoreId())) {
            advanceShard(shard);
        }
    }

    /**
     * The peers may no longer have the writes of a shard that the snapshot releases, or that a forced recovery has changed. This log
     * can be their last copy, so its committed entries must reach the stores. A disputed store takes no writes, so it is kept if it has those entries.
     */
    private long findReplayEndIndex() {
        boolean mayReleaseWrites = snapshot.recoveryTerm() != data.state().getRecoveryTerm()
                || !data.replicas().getLineage().listDisputedShardIds().isEmpty()
                || data.replicas().listReplicas().stream()
                        .anyMatch(replica -> !usedStoreIds.contains(replica.getStoreId()));
        long lastIndex = Math.min(snapshot.index(), data.log().getLastIndex());
        return mayReleaseWrites
                ? data.log().getTerms().findMatchIndex(new TermHistory(snapshot.termStarts()), lastIndex)
                : 0;
    }

    /** Takes the next step, and returns whether the stores that the snapshot does not use durably hold their committed writes. */
    private boolean persistReleasedStores() {
        data.state().advanceCommit(replayEndIndex);
        return data.state().getCommitIndex() >= replayEndIndex
                && data.compactor().flushReleasedStores(usedStoreIds::contains);
    }

    private void advanceShard(GroupSnapshot.Shard shard) {
        ShardReplica replica = data.replicas().findReplica(shard.getStoreId());
        if (replica != null && replica.getCommittedSequence() >= shard.sequence()) {
            fetcher.cancelFetch();
            isWaitingForDisk = true;
            replica.persistWrites(this::finishShard);
        } else if (replica != null
                && LostRanges.isSequenceSkipped(shard.lostRanges(), replica.getCommittedSequence())) {
            isWaitingForDisk = true;
            replica.quarantineLostWrites(this::resumeInstallation);
        } else if (shard.sequence() == 0) {
            isWaitingForDisk = true;
            data.state().createStore(shard.getStoreId(), this::resumeInstallation);
        } else if (canCopyLater(shard)) {
            fetcher.cancelFetch();
            isWaitingForDisk = true;
            repairs.recordDeferredStore(shard.getStoreId());
            data.state().deleteStore(shard.getStoreId(), this::finishShard);
        } else {
            long bytesPerSecond = repairs.recordSnapshotProgress(
                    remainingShards.stream()
                            .map(remaining -> remaining.route().shardId())
                            .collect(Collectors.toSet()),
                    fetcher.getCopiedBytes());
            CheckpointCopy copy = fetcher.pollCopy(
                    new StoreFetcher.Target(shard.getStoreId(), shard.sequence(), snapshot.recoveryTerm()),
                    bytesPerSecond);
            if (copy != null) {
                isWaitingForDisk = true;
                data.state().replaceStore(shard.getStoreId(), copy, this::resumeInstallation);
            }
        }
    }

    /** Otherwise this member's old store and log, with a damaged peer's log, may be the only second copy of the shard. */
    private boolean canCopyLater(GroupSnapshot.Shard shard) {
        // A peer may have been damaged since its report. If its log continues this one, the primary then relies on
        // both.
        boolean isContinued = repairs.getPeerReports().listRecentReports().stream()
                .anyMatch(report -> report.firstLogIndex() <= data.log().getLastIndex() + 1);
        if (isContinued && !data.member().isBlank()) {
            return false;
        }
        if (!hasSpaceForCopies && hasFiles(shard.getStoreId())) {
            return false;
        }
        return repairs.getPeerReports().findRedundantIndex(shard.route().shardId(), snapshot.recoveryTerm())
                >= snapshot.index();
    }

    private boolean hasFiles(StoreId storeId) {
        return data.replicas().findReplica(storeId) != null || data.replicas().isBusy(storeId);
    }

    private void finishShard() {
        remainingShards.remove();
        resumeInstallation();
    }

    private void resumeInstallation() {
        isWaitingForDisk = false;
        advanceInstallation();
    }

    /**
     * The member's log and state change at once, and the state file is written on the log lane before the log is reset.
     * So the installation cannot be overtaken by a fence or by another session.
     */
    private void installState() {
        isWaitingForDisk = true;
        ReplicatedLog log = data.log();
        boolean hasMatchingLog = snapshot.index() <= log.getLastIndex()
                && log.getTerms().getTerm(snapshot.index()) == snapshot.getTerm();
        log.submitBatch();
        if (!hasMatchingLog) {
            log.prepareReset();
        }
        data.compactor().saveSnapshot(snapshot, WorkerLane.LOG, () -> {});
        if (!hasMatchingLog) {
            log.resetAfter(snapshot.index(), snapshot.termStarts());
        }
        data.state().restoreSnapshot(snapshot);
        completion.run();
    }
}
