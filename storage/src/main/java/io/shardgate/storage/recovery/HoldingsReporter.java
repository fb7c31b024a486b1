package io.shardgate.storage.recovery;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.RecoveryMessage.Holdings;
import io.shardgate.core.message.RecoveryMessage.HoldingsRequest;
import io.shardgate.core.message.RecoveryMessage.MoveRole;
import io.shardgate.core.message.RecoveryMessage.ShardView;
import io.shardgate.core.message.RecoveryMessage.StoreView;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.protocol.ShardIds;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.LogProjection;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells the coordinator what this node holds. It reads the uncommitted log for that, and changes only fetched copies. */
final class HoldingsReporter {
    private static final int READ_BYTES = 1 << 20;

    private record Report(
            Peer coordinator,
            long surveyId,
            long term,
            boolean isServing,
            LogPosition keptEnd,
            boolean isKeptLogCertain,
            LogProjection projection) {}

    private final MemberData data;
    private final ReplicatedLog log;
    private final RoleManager roles;

    /** A repeated request must not start a second pass over the log. */
    private final Set<Long> runningSurveyIds = new HashSet<>();

    private final Map<StoreId, CopyReplay> replaysByStoreId = new TreeMap<>();

    HoldingsReporter(MemberData data, RoleManager roles) {
        this.data = data;
        this.log = data.log();
        this.roles = roles;
    }

    void handleRequest(Peer coordinator, HoldingsRequest request) {
        if (runningSurveyIds.contains(request.surveyId())) {
            return;
        }
        long keptIndex = data.state().getCommitIndex();
        boolean isCertain = true;
        // The coordinator takes the answer of a serving primary for its group's committed state.
        if (request.includesUncommitted() && roles.findServingPrimary() == null) {
            long chainIndex = AppointmentChain.findKeptIndex(
                            request.appointments(), log.getTerms().listStarts(log.getLastIndex()), log.getLastIndex())
                    .orElse(-1);
            isCertain = chainIndex >= data.state().getKnownCommitIndex();
            keptIndex = isCertain ? chainIndex : log.getLastIndex();
        }
        continueReport(new Report(
                coordinator,
                request.surveyId(),
                data.member().getTerm(),
                roles.findServingPrimary() != null,
                new LogPosition(log.getTerms().getTerm(keptIndex), keptIndex),
                isCertain,
                new LogProjection(data)));
    }

    void advanceReplays() {
        replaysByStoreId.values().removeIf(replay -> !replay.isCurrent());
        replaysByStoreId.values().forEach(CopyReplay::advanceReplay);
    }

    /** Starts the replays that are due, and returns whether every fetched or unused copy has the logged writes that continue it. */
    private boolean completeCopies(Report report) {
        LogProjection projection = report.projection();
        long lastIndex =
                report.isKeptLogCertain() ? projection.getIndex() : data.state().getCommitIndex();
        advanceReplays();
        for (ShardReplica replica : data.replicas().listReplicas()) {
            continueCloneOfLostParent(replica);
            ShardState shard = projection.findShard(replica.getStoreId().shardId());
            if (shard == null || shard.getSequence() <= replica.getCommittedSequence()) {
                continue;
            }
            if (roles.getRole() == null && projection.isAwaitingRecovery(replica.getStoreId())) {
                startReplay(shard, replica, lastIndex);
            } else if (precedesAbortedMove(replica.getStoreId(), shard, projection)) {
                startReplay(shard, replica, data.state().getCommitIndex());
            }
        }
        return replaysByStoreId.values().stream().allMatch(CopyReplay::isComplete);
    }

    /** The clone takes only committed writes, because a later split may still use it. */
    private void continueCloneOfLostParent(ShardReplica replica) {
        if (!data.state().getChildStores().isCopyOfParent(replica, 0)) {
            return;
        }
        ShardState parent = findLostParent(replica);
        if (parent != null && parent.getSequence() > replica.getCommittedSequence()) {
            startReplay(parent, replica, data.state().getCommitIndex());
        }
    }

    private @Nullable ShardState findLostParent(ShardReplica replica) {
        ShardState parent =
                data.state().findShard(ShardIds.getParentId(replica.getStoreId().shardId()));
        return parent != null && parent.isDamaged() ? parent : null;
    }

    /** A clone that has every committed write of its lost parent takes the kept ones too, once the coordinator has let them take effect. */
    private LogProjection.MovedStore findEndOfClone(Report report, ShardReplica replica) {
        LogProjection projection = report.projection();
        int parentId = ShardIds.getParentId(replica.getStoreId().shardId());
        ShardState committed = data.state().findShard(parentId);
        // The split or move that has brought the parent may have yet to take effect again.
        boolean isParentCommitted = committed != null && committed.getPhase().hasStore();
        ShardState parent = isParentCommitted ? findLostParent(replica) : projection.findShard(parentId);
        if (parent != null
                && report.isKeptLogCertain()
                && (!isParentCommitted || parent.getSequence() <= replica.getCommittedSequence())) {
            LogProjection.MovedStore end = Objects.requireNonNullElse(
                    projection.findMovedStore(parent.getStoreId()),
                    new LogProjection.MovedStore(
                            projection.getLoggedSequence(parent.getStoreId()), projection.getIndex()));
            if (end.sequence() > replica.getCommittedSequence()) {
                return end;
            }
        }
        return new LogProjection.MovedStore(replica.getCommittedSequence(), 0);
    }

    /** Returns whether the committed log has imported the writes of {@code shard} into a later store, which it no longer uses. */
    private boolean precedesAbortedMove(StoreId storeId, ShardState shard, LogProjection projection) {
        ShardState committed = data.state().findShard(storeId.shardId());
        return committed != null
                && isReleased(shard)
                && storeId.moveId() < committed.getStoreId().moveId()
                && !projection.isAwaitingRecovery(storeId)
                && projection.getLoggedSequence(storeId) < 0;
    }

    /** Returns whether the committed log has every write of the projected {@code shard}, and no store of it. */
    private boolean isReleased(ShardState shard) {
        ShardState committed = data.state().findShard(shard.getShardId());
        return committed != null && !committed.getPhase().hasStore() && committed.getSequence() == shard.getSequence();
    }

    private void startReplay(ShardState shard, ShardReplica replica, long lastIndex) {
        CopyReplay replay = replaysByStoreId.get(replica.getStoreId());
        if (replay == null || replay.getLastSequence() < shard.getSequence()) {
            replaysByStoreId.put(replica.getStoreId(), new CopyReplay(data, roles, shard, replica, lastIndex));
        }
    }

    private void continueReport(Report report) {
        LogProjection projection = report.projection();
        long keptIndex = report.keptEnd().index();
        if (projection.getIndex() == keptIndex || log.isCached(projection.getIndex() + 1)) {
            log.listEntries(projection.getIndex() + 1, keptIndex, Long.MAX_VALUE)
                    .forEach(projection::applyEntry);
            sendReport(report);
            return;
        }
        runningSurveyIds.add(report.surveyId());
        log.readFromDisk(projection.getIndex() + 1, READ_BYTES, entries -> {
            runningSurveyIds.remove(report.surveyId());
            // If the log has changed meanwhile, the coordinator's next request starts again.
            if (!entries.isEmpty()
                    && keptIndex <= log.getLastIndex()
                    && log.getTerms().getTerm(keptIndex) == report.keptEnd().term()) {
                entries.stream().limit(keptIndex - projection.getIndex()).forEach(projection::applyEntry);
                continueReport(report);
            }
        });
    }

    private void sendReport(Report report) {
        if (data.replicas().hasBusyStore() || !completeCopies(report)) {
            // That store would be missing or incomplete, although it may be the best copy.
            return;
        }
        LogProjection projection = report.projection();
        report.coordinator()
                .sendMessage(new Holdings(
                        report.surveyId(),
                        data.member().getNodeId(),
                        data.member().getIncarnation(),
                        report.term(),
                        report.isServing(),
                        log.getFirstIndex(),
                        new LogPosition(log.getLastTerm(), log.getLastIndex()),
                        report.keptEnd(),
                        report.isKeptLogCertain(),
                        projection.listShards().stream()
                                .map(shard -> describeShard(projection, shard))
                                .toList(),
                        data.replicas().listReplicas().stream()
                                .map(replica -> describeStore(report, replica))
                                .toList(),
                        roles.getRole() == null
                                ? log.getTerms().listStarts(report.keptEnd().index())
                                : List.of(),
                        data.state().getCommitIndex()));
    }

    private ShardView describeShard(LogProjection projection, ShardState shard) {
        MoveRole role = switch (shard.getPhase()) {
            case ABSENT, OWNED -> MoveRole.NONE;
            case PREPARING, IMPORTING -> MoveRole.TARGET;
            case EXPORTING -> MoveRole.SOURCE_BEFORE_HANDOFF;
            case HANDED_OFF -> MoveRole.SOURCE_AFTER_HANDOFF;
        };
        ShardReplica replica = data.replicas().findReplica(shard.getStoreId());
        return new ShardView(
                shard.getRoute(),
                role,
                shard.getPlan(),
                shard.getStoreId().moveId(),
                shard.getPhase().hasStore() ? shard.getSequence() : -1,
                replica != null && replica.getAppendedSequence() > replica.getCommittedSequence(),
                shard.getLostRanges(),
                !shard.getPhase().hasStore() && shard.getStoreId().moveId() > 0 && isReleased(shard)
                        ? shard.getSequence()
                        : 0,
                projection.getUniqueSequence(shard.getShardId()));
    }

    private StoreView describeStore(Report report, ShardReplica replica) {
        LogProjection projection = report.projection();
        StoreId storeId = replica.getStoreId();
        // A clone may lack writes of its parent, whose own store stands for the child until the split takes effect.
        boolean isClone = storeId.isClone()
                && data.state().findShardOf(storeId) == null
                && data.state().getCommitIndex() > 0;
        ShardState parent = isClone ? projection.findShard(ShardIds.getParentId(storeId.shardId())) : null;
        boolean isParentLogged = parent != null
                && (parent.getPhase().hasStore() || projection.findMovedStore(parent.getStoreId()) != null)
                && !parent.isSequenceSkipped(replica.getCommittedSequence());
        long parentSequence = parent != null && isParentLogged ? parent.getSequence() : 0;
        if (data.state().getChildStores().isCopyOfParent(replica, parentSequence)) {
            LogProjection.MovedStore end = findEndOfClone(report, replica);
            return new StoreView(
                    ShardIds.getParentId(storeId.shardId()),
                    StoreView.RELATED_STORE_MOVE_ID,
                    end.sequence(),
                    replica.getCommittedSequence(),
                    false,
                    end.lastUseIndex());
        }
        // Any other clone with a logged parent has passed its split, so the log continues it.
        boolean isDetached = isClone && !isParentLogged;
        long loggedSequence = isDetached ? -1 : projection.getLoggedSequence(storeId);
        LogProjection.MovedStore moved = isDetached ? null : projection.findMovedStore(storeId);
        return new StoreView(
                storeId.shardId(),
                storeId.moveId(),
                Math.max(moved == null ? loggedSequence : moved.sequence(), replica.getCommittedSequence()),
                replica.getCommittedSequence(),
                loggedSequence >= 0 || projection.isAwaitingRecovery(storeId),
                moved == null ? 0 : moved.lastUseIndex());
    }
}
