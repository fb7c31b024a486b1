package io.shardgate.storage.state;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.IntObjectHashMap;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.core.topology.RecoveryPoint;
import io.shardgate.protocol.ClusterIds;
import io.shardgate.protocol.ShardIds;
import io.shardgate.protocol.SlotRange;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.CommitSetChange;
import io.shardgate.storage.log.ControlEntry.FormatLevelRaise;
import io.shardgate.storage.log.ControlEntry.MoveEntry;
import io.shardgate.storage.log.ControlEntry.NoOperation;
import io.shardgate.storage.log.ControlEntry.RecoveredShard;
import io.shardgate.storage.log.ControlEntry.RecoveryBegin;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import io.shardgate.storage.log.ControlEntry.TermBegin;
import io.shardgate.storage.log.LogCursor;
import io.shardgate.storage.log.ReplicatedLog;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.shard.ReplicaSet;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreLineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state that results from a member's committed log: its shards, and the writes in their replicas. */
public final class GroupState {
    /** Receives the effects of commits. */
    public interface Listener {
        /** Runs directly after a control entry changed {@code shard}, before later entries take effect. */
        void handleShardChange(ShardState shard);

        /** Runs when {@code entry} takes effect, before later entries do. */
        void handleScrubEntry(ShardState shard, ControlEntry.ScrubEntry entry);

        /** Runs when a {@link ControlEntry.CheckpointMark} takes effect, before later entries do. */
        void handleCheckpointMark(long markId);

        /** Runs after the commit index has advanced. */
        void handleCommit();
    }

    private final ReplicatedLog log;
    private final ReplicaSet replicas;
    private final LocalMember member;
    private final Listener listener;
    private final int maxFormatLevel;
    private final LogCursor cursor;
    private final ChildStores childStores;
    private final IntObjectHashMap<ShardState> shardsById = new IntObjectHashMap<>();
    private final List<ShardState> knownShards = new ArrayList<>();

    private List<ShardState> differingFormerShards = List.of();

    /** Those of {@link #knownShards} that are not absent. A change replaces the list. */
    private List<ShardState> shards = List.of();

    /** The index of the last entry that has taken effect. */
    private long commitIndex;

    private long knownCommitIndex;
    private List<RecoveryPoint> recoveries = List.of();
    private PoolCatalog pools = PoolCatalog.EMPTY;
    private int formatLevel;
    private @Nullable Exclusion exclusion;
    private long changeCount;
    private long lastRemovalIndex;
    private boolean isAdvancing;
    private int pendingStoreCount;

    GroupState(NodeContext context, ReplicatedLog log, ReplicaSet replicas, LocalMember member, Listener listener) {
        this.log = log;
        this.replicas = replicas;
        this.member = member;
        this.listener = listener;
        this.maxFormatLevel = context.environment().getMaxFormatLevel();
        this.childStores = new ChildStores(context, log, replicas, this);
        this.cursor = new LogCursor(log, this::resumeCommit);
    }

    /** Returns the level whose tags this group may log and store. */
    public int getFormatLevel() {
        return formatLevel;
    }

    public PoolCatalog getPools() {
        return pools;
    }

    public ChildStores getChildStores() {
        return childStores;
    }

    SlotRange getSlots(int shardId) {
        long clusterId = member.getClusterId();
        return pools.extendTable(PoolTable.createInitial(clusterId, ClusterIds.getDefaultShardCount(clusterId)))
                .getSlots(shardId);
    }

    /** Makes the member save its state, and then look for unused stores. */
    void requestSave() {
        changeCount++;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getRecoveryTerm() {
        return recoveries.isEmpty() ? 0 : recoveries.getLast().term();
    }

    public List<RecoveryPoint> listRecoveries() {
        return recoveries;
    }

    /** Returns a number that increases with each change that must be saved, such as one that may add a store or leave one unused. */
    public long getChangeCount() {
        return changeCount;
    }

    public @Nullable ShardState findShard(int shardId) {
        return shardsById.get(ShardIds.computeHashKey(shardId));
    }

    /** Returns the shard whose rows are in {@code storeId}, if any. */
    public @Nullable ShardState findShardOf(StoreId storeId) {
        ShardState shard = findShard(storeId.shardId());
        return shard != null && shard.phase.hasStore() && shard.getStoreId().equals(storeId) ? shard : null;
    }

    /** Returns the shards that the group holds or is receiving. */
    public List<ShardState> listShards() {
        return shards;
    }

    /** Returns the former shards of which a scrub had found differing stores. */
    public List<ShardState> listDifferingFormerShards() {
        return differingFormerShards;
    }

    /** Also returns the former shards, whose number grows with the group's history. Periodic work must not use it. */
    public List<ShardState> listKnownShards() {
        return knownShards;
    }

    /** Returns the highest {@link ShardState#getChangeIndex} that an absent shard has had. */
    public long getLastRemovalIndex() {
        return lastRemovalIndex;
    }

    /** Returns the shards of which this member needs a store, and has no intact one. */
    public List<ShardState> listDamagedShards() {
        return shards.stream().filter(ShardState::isDamaged).toList();
    }

    public boolean hasDamagedShard() {
        return shards.stream().anyMatch(ShardState::isDamaged);
    }

    /** Returns the committed state; the stores hold every write before {@code replayIndex}. */
    public GroupSnapshot createSnapshot(long replayIndex) {
        return new GroupSnapshot(
                commitIndex,
                log.getTerms().listStarts(commitIndex),
                replayIndex,
                getRecoveryTerm(),
                knownShards.stream().map(ShardState::createSnapshot).toList(),
                recoveries,
                formatLevel,
                pools,
                exclusion);
    }

    /** Replaces the state. A shard whose store the node lacks is damaged. */
    public void restoreSnapshot(GroupSnapshot snapshot) {
        knownShards.clear();
        shardsById.clear();
        snapshot.shards().forEach(saved -> attachReplica(addShard(new ShardState(saved))));
        formatLevel = Math.max(FormatLevels.MIN_SUPPORTED, snapshot.formatLevel());
        pools = Objects.requireNonNullElse(snapshot.pools(), PoolCatalog.EMPTY);
        commitIndex = snapshot.index();
        lastRemovalIndex = commitIndex;
        knownShards.forEach(shard -> shard.changeIndex = commitIndex);
        updateShardList();
        exclusion = snapshot.exclusion();
        knownCommitIndex = commitIndex;
        recoveries = snapshot.listAllRecoveries();
        changeCount++;
        shards.forEach(this::quarantineRejectedStore);
    }

    /** Runs when the member stops being the primary. Damaged replicas are included, because they count such writes too. */
    public void discardUncommittedWrites() {
        for (ShardState shard : shards) {
            // A Split that survives takes effect before this member serves again.
            shard.isSplitAppended = false;
            // The last steps of the trim may be among the discarded writes.
            shard.isTrimmed = false;
            if (shard.replica != null) {
                shard.replica.discardUncommittedWrites();
            }
        }
    }

    public long getKnownCommitIndex() {
        return knownCommitIndex;
    }

    /** Replaces a store by a newer copy. No entry takes effect meanwhile. */
    public void replaceStore(StoreId storeId, CheckpointCopy copy, Runnable callback) {
        pendingStoreCount++;
        replicas.installCopy(storeId, copy, () -> {
            shards.forEach(this::attachReplica);
            finishStoreChange(callback);
        });
    }

    /** Deletes a store, which leaves its shard damaged. No entry takes effect meanwhile. */
    public void deleteStore(StoreId storeId, Runnable callback) {
        pendingStoreCount++;
        replicas.deleteReplica(storeId, () -> {
            shards.forEach(this::attachReplica);
            finishStoreChange(callback);
        });
    }

    /** Creates an empty store. No entry takes effect meanwhile. */
    public void createStore(StoreId storeId, Runnable callback) {
        pendingStoreCount++;
        replicas.createReplica(storeId, () -> finishStoreChange(callback));
    }

    private void finishStoreChange(Runnable callback) {
        pendingStoreCount--;
        resumeCommit();
        callback.run();
    }

    /** Returns whether a store is being created or replaced, which delays commits and makes the shards unreadable. */
    public boolean isChangingStores() {
        return pendingStoreCount > 0;
    }

    /**
     * Lets the entries up to {@code index} take effect. That continues in later events if an entry is on the disk only, or
     * the tail index is full. Neither delays a serving primary, whose writes are in the tail index before they commit.
     */
    public void advanceCommit(long index) {
        if (index > knownCommitIndex && index > log.getLastIndex()) {
            throw new IllegalStateException("cannot commit index=" + index + " beyond lastIndex=" + log.getLastIndex());
        }
        knownCommitIndex = Math.max(knownCommitIndex, index);
        if (isAdvancing || pendingStoreCount > 0 || commitIndex == knownCommitIndex) {
            return;
        }
        isAdvancing = true;
        while (commitIndex < knownCommitIndex && pendingStoreCount == 0) {
            LogEntry entry = cursor.findEntry(commitIndex + 1, knownCommitIndex);
            if (entry == null) {
                break;
            } else if (replicas.isTailAbove(1) && needsTailSpace(entry.payload())) {
                replicas.awaitTailSpace(this::resumeCommit);
                break;
            } else if (ShardWrite.isWrite(entry.payload())) {
                commitWrite(entry.payload(), ++commitIndex);
            } else {
                ControlEntry control = ControlEntry.decodePayload(entry.payload());
                if (!prepareStores(control)
                        || deleteOutdatedCheckpoint(control)
                        || !childStores.provideStores(control)) {
                    break;
                }
                commitIndex++;
                commitControlEntry(control, entry.term());
            }
        }
        isAdvancing = false;
        childStores.advanceCloning();
        replicas.applyCommittedWrites();
        listener.handleCommit();
        log.trimCache(commitIndex, knownCommitIndex);
    }

    /** Lets the committed entries take effect that had to wait. */
    public void resumeCommit() {
        advanceCommit(knownCommitIndex);
    }

    private boolean needsTailSpace(byte[] payload) {
        ShardState shard = ShardWrite.isWrite(payload) ? findShard(ShardWrite.readShardId(payload)) : null;
        return shard != null
                && shard.replica != null
                && ShardWrite.readSequence(payload) > shard.replica.getAppendedSequence();
    }

    private void commitWrite(byte[] payload, long index) {
        ShardState shard = getShard(ShardWrite.readShardId(payload));
        ShardTransitions.applyWrite(shard, payload, index);
        shard.committedBytes += payload.length;
        shard.getReplica().commitWrite(payload, index);
        // While a skip is due, the replica may have the range of an earlier term's skip that never committed.
        if (ShardWrite.isRestartSkip(payload) || shard.restartSequence != 0) {
            shard.getReplica().setLostHistory(new LostRanges(shard.lostRanges));
        }
    }

    private void commitControlEntry(ControlEntry control, long term) {
        ShardTransitions.applyControlEntry(control, commitIndex, member.getGroupId(), pools, this::changeShard);
        pools = ShardTransitions.mergePools(pools, control);
        switch (control) {
            case TermBegin entry -> commitTermBegin(entry);
            case ControlEntry.Split entry -> commitSplit(entry);
            case ControlEntry.PoolChange _, NoOperation _, MoveEntry _ -> {}
            case CommitSetChange entry -> {
                exclusion = new Exclusion(term, entry.excludedPosition());
                // A saved readmission shows after a restart that two logs which still exclude this member are old.
                changeCount++;
            }
            case FormatLevelRaise entry -> raiseFormatLevel(entry.formatLevel());
            case RecoveryBegin entry -> commitRecovery(entry, term);
            case ControlEntry.CheckpointMark(long markId) -> listener.handleCheckpointMark(markId);
            case ControlEntry.ScrubEntry entry -> commitScrubEntry(entry);
            case ControlEntry.DisputeDecision entry -> {
                ShardState shard = getShard(entry.shardId());
                setScrubResult(shard, shard.scrubResult.applyDecision(entry.decision(), commitIndex));
            }
        }
    }

    private void commitTermBegin(TermBegin entry) {
        if (entry.formatLevel() > formatLevel) {
            raiseFormatLevel(entry.formatLevel());
        }
        if (entry.restartSequence() != 0) {
            shards.forEach(shard -> shard.restartSequence = entry.restartSequence());
        }
    }

    /** Advances the stores of the children from their parent's last sequence to their own first one. */
    private void commitSplit(ControlEntry.Split entry) {
        for (int childId : ShardIds.listChildIds(entry.route().shardId())) {
            ShardState child = findShardOf(new StoreId(childId, 0));
            if (child != null) {
                new StoreReplay(child, child.getReplica()).finishReplay(commitIndex);
            }
        }
    }

    private void commitScrubEntry(ControlEntry.ScrubEntry entry) {
        ShardState shard = getShard(entry.shardId());
        if (entry instanceof ScrubEnd end && shard.phase.isOwner()) {
            setScrubResult(shard, shard.scrubResult.applyScrubEnd(end, commitIndex, shard.sequence));
        }
        listener.handleScrubEntry(shard, entry);
    }

    private void setScrubResult(ShardState shard, ScrubResult result) {
        shard.scrubResult = result;
        quarantineRejectedStore(shard);
    }

    /** An old disk can bring back a store that the group has replaced in order to end a dispute. */
    private void quarantineRejectedStore(ShardState shard) {
        StoreLineage.ScrubbedContent scrubbed = replicas.getLineage().findDisputedContent(shard.getStoreId());
        if (shard.replica != null
                && scrubbed != null
                && shard.scrubResult.hasRejected(scrubbed.content(), scrubbed.logIndex())) {
            shard.replica.getHandle().reportDamage("'shard resolve' did not keep " + scrubbed.content());
        }
    }

    private void commitRecovery(RecoveryBegin entry, long term) {
        LogPosition keptEnd = new LogPosition(log.getTerms().getTerm(commitIndex - 1), commitIndex - 1);
        recoveries = Stream.concat(
                        recoveries.stream(), Stream.of(new RecoveryPoint(term, keptEnd, entry.highestMoveId())))
                .toList();
        changeCount++;

        for (RecoveredShard kept : entry.keptShards()) {

            ShardReplica replica = getShard(kept.shardId()).getReplica();
            replica.skipLostRange(kept.lostRange(), commitIndex);
            if (replica.getCommittedSequence() <= kept.lostRange().last()) {
                boolean isAhead =
                        replica.getCommittedSequence() >= kept.lostRange().first();
                replica.getHandle()
                        .reportDamage((isAhead ? Quarantine.DIFFERENT_CONTENT : "missing writes") + ": sequence="
                                + replica.getCommittedSequence()
                                + " is not the end of the history that the forced recovery of term=" + term + " kept");
                replica.skipWrites(kept.lostRange().last() + 1);
            }
        }
    }

    /** Returns whether the stores exist that {@code control} begins empty. Otherwise the commit resumes once they do. */
    private boolean prepareStores(ControlEntry control) {
        List<StoreId> storeIds = new ArrayList<>();
        Set<Integer> restoredShardIds =
                ShardTransitions.getRestoredRanges(control).keySet();
        ShardTransitions.listCreatedShardIds(control, member.getGroupId(), pools).stream()
                .filter(shardId -> findShard(shardId) == null && !restoredShardIds.contains(shardId))
                .forEach(shardId -> storeIds.add(new StoreId(shardId, 0)));
        if (control instanceof RecoveryBegin entry) {
            entry.keptShards().stream()
                    .filter(kept -> kept.lostRange().first() == 1)
                    .forEach(kept -> storeIds.add(new StoreId(kept.shardId(), kept.storeMoveId())));
        }
        storeIds.removeIf(storeId -> replicas.findReplica(storeId) != null);
        if (storeIds.stream().noneMatch(replicas::isBusy)) {
            storeIds.forEach(storeId -> createStore(storeId, () -> {}));
        }
        return storeIds.isEmpty();
    }

    /**
     * Starts to delete a move's checkpoint if {@code control} begins the import at a later one, and returns whether it did. An old
     * disk can hold such a checkpoint. The store is then copied like any missing one.
     */
    private boolean deleteOutdatedCheckpoint(ControlEntry control) {
        if (!(control instanceof ControlEntry.MoveInBegin entry)) {
            return false;
        }
        StoreId storeId = new StoreId(entry.shardId(), entry.moveId());
        ShardState shard = findShard(entry.shardId());
        boolean isOutdated = shard != null
                && shard.isInMove(entry.moveId(), ShardPhase.PREPARING)
                && replicas.findReplica(storeId) != null
                && !replicas.hasReplica(storeId, entry.sequence());
        if (isOutdated) {
            deleteStore(storeId, () -> {});
        }
        return isOutdated;
    }

    /** The change count makes the member save its state, so that an earlier release refuses the directory at its start. */
    private void raiseFormatLevel(int newLevel) {
        FormatLevels.checkSupported("the group's log", newLevel, maxFormatLevel);
        formatLevel = Math.max(formatLevel, newLevel);
        changeCount++;
    }

    private void changeShard(int shardId, Consumer<ShardState> transition) {
        ShardState shard = findShard(shardId);
        if (shard == null) {
            shard = addShard(ShardState.createUnknown(shardId));
        }
        boolean wasDamaged = shard.isDamaged();
        boolean wasUnknown = shard.route.generation() == 0;
        boolean hadStore = shard.phase.hasStore();
        boolean wasAbsent = shard.phase == ShardPhase.ABSENT;
        transition.accept(shard);
        shard.changeIndex = commitIndex;
        if (shard.phase == ShardPhase.ABSENT) {
            lastRemovalIndex = commitIndex;
        }
        if (wasAbsent != (shard.phase == ShardPhase.ABSENT)) {
            updateShardList();
        }
        if (!hadStore) {
            // A salvage finds a shard only in the saved state.
            changeCount++;
        }
        if (!shard.phase.hasStore()) {
            changeCount++;
            shard.scrubResult = shard.scrubResult.retainLastDifference();
        }
        if (!hadStore && hasIncompleteClone(shard)) {
            shard.replica = replicas.createMissingReplica(shard.getStoreId());
        }
        attachReplica(shard);
        if (wasUnknown && shard.phase.hasStore() && shard.route.generation() == 1) {
            // An empty store advances to the initial sequence of its pool, and an incompletely restored one is damaged.
            new StoreReplay(shard, shard.getReplica()).finishReplay(commitIndex);
        }

        if (shard.isDamaged() && !wasDamaged) {
            member.setStoresVerified(false);
        }
        listener.handleShardChange(shard);
    }

    private boolean hasIncompleteClone(ShardState shard) {
        return shard.phase.hasStore()
                && shard.getStoreId().isClone()
                && !replicas.hasReplica(
                        shard.getStoreId(), shard.lostRanges.getLast().first() - 1);
    }

    /** Gives {@code shard} the replica of its store. A repaired one replaces a damaged one only once it has caught up. */
    public void attachReplica(ShardState shard) {
        ShardReplica replica = shard.phase.hasStore() ? selectReplica(shard) : null;
        shard.replica = replica;
        if (replica != null) {
            replica.setLostHistory(new LostRanges(shard.lostRanges));
            if (replica.isDamaged()) {
                replica.skipWrites(shard.sequence);
            }
        }
    }

    private ShardReplica selectReplica(ShardState shard) {
        ShardReplica current = shard.replica;
        ShardReplica found = replicas.findUsableReplica(shard.getStoreId());
        if (current == null || !current.isDamaged() || !current.getStoreId().equals(shard.getStoreId())) {
            return found != null ? found : replicas.createMissingReplica(shard.getStoreId());
        }
        long lastSequence = Math.max(shard.sequence, current.getAppendedSequence());
        return found != null && found.getCommittedSequence() >= lastSequence ? found : current;
    }

    private ShardState getShard(int shardId) {
        return requireNonNull(findShard(shardId));
    }

    private ShardState addShard(ShardState shard) {
        shardsById.put(ShardIds.computeHashKey(shard.getShardId()), shard);
        knownShards.add(shard);
        return shard;
    }

    private void updateShardList() {
        shards = knownShards.stream()
                .filter(shard -> shard.phase != ShardPhase.ABSENT)
                .toList();
        differingFormerShards = knownShards.stream()
                .filter(shard -> shard.phase == ShardPhase.ABSENT && shard.scrubResult.lastDifferenceIndex() != 0)
                .toList();
    }
}
