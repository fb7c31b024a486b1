package io.shardgate.storage.state;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.topology.GroupRoute;
import io.shardgate.core.topology.MovePlan;
import io.shardgate.core.topology.MoveState;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.ShardIds;
import io.shardgate.storage.shard.LostRanges;
import io.shardgate.storage.shard.ShardReplica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A group's committed state of one shard that it holds or has held. Only log entries change it. */
public final class ShardState {
    ShardRoute route;
    /** The roles of the owning group when they were last known, if another group owns the shard. */
    @Nullable
    GroupRoute owner;

    ShardPhase phase = ShardPhase.ABSENT;
    long highestMoveId;
    long storeMoveId;
    long sequence;
    List<SequenceRange> lostRanges = List.of();
    /** The size of the writes that have committed since this object was created. It is neither logged nor saved. */
    long committedBytes;

    /** No later entry has changed the route, the phase, the moves or the lost ranges. It is neither logged nor saved. */
    long changeIndex;

    /** The clock sequence of the group's last restart or failover, until the shard has skipped to it; otherwise 0. */
    long restartSequence;

    /** The last term in which this member appended a restart skip. It is neither logged nor saved. */
    private long skipTerm;
    /** This member has appended the shard's Split as the present primary. It is neither logged nor saved. */
    boolean isSplitAppended;

    /** This member has found the trim complete as the present primary. It is neither logged nor saved. */
    boolean isTrimmed;

    /** The unfinished move into or out of the group. */
    @Nullable
    MovePlan plan;
    /** The index of the unfinished move's MoveOutBegin. */
    long pinIndex;
    /** The writes in the unfinished move's Handoff, and those that follow it in the log. */
    final List<byte[]> finalWrites = new ArrayList<>();

    @Nullable
    MoveState lastMove;

    ScrubResult scrubResult = ScrubResult.NONE;

    @Nullable
    ShardReplica replica;

    /** It comes from the reports of the peers, and is neither logged nor saved. */
    private PeerDamage peerDamage = PeerDamage.NONE;
    // Load statistics, which are neither logged nor saved.
    private long readCount;
    private long scannedKeyCount;
    private long writeCount;

    private ShardState(ShardRoute route) {
        this.route = route;
    }

    ShardState(GroupSnapshot.Shard saved) {
        route = saved.route();
        owner = saved.owner();
        phase = saved.phase();
        highestMoveId = saved.highestMoveId();
        storeMoveId = saved.storeMoveId();
        sequence = saved.sequence();
        lostRanges = saved.lostRanges();
        restartSequence = saved.restartSequence();
        plan = saved.plan();
        pinIndex = saved.pinIndex();
        finalWrites.addAll(saved.finalWrites());
        lastMove = saved.lastMove();
        scrubResult = Objects.requireNonNullElse(saved.scrubResult(), ScrubResult.NONE);
    }

    static ShardState createUnknown(int shardId) {
        return new ShardState(new ShardRoute(shardId, 0, -1));
    }

    GroupSnapshot.Shard createSnapshot() {
        return new GroupSnapshot.Shard(
                route,
                owner,
                phase,
                highestMoveId,
                storeMoveId,
                sequence,
                lostRanges,
                plan,
                pinIndex,
                List.copyOf(finalWrites),
                lastMove,
                scrubResult,
                restartSequence);
    }

    public int getShardId() {
        return route.shardId();
    }

    /** Returns the newest owner that the group knows. */
    public ShardRoute getRoute() {
        return route;
    }

    public @Nullable GroupRoute getOwner() {
        return owner;
    }

    public ShardPhase getPhase() {
        return phase;
    }

    public long getChangeIndex() {
        return changeIndex;
    }

    public long getHighestMoveId() {
        return highestMoveId;
    }

    public StoreId getStoreId() {
        return new StoreId(getShardId(), storeMoveId);
    }

    /** Returns {@link #getSequence}, except on the primary of a handoff, whose last writes may not have committed. */
    public long getFinalSequence() {
        return phase == ShardPhase.HANDED_OFF ? getReplica().getAppendedSequence() : sequence;
    }

    /** Returns the last sequence in the group's committed log. The replica may be ahead of it. */
    public long getSequence() {
        return sequence;
    }

    public List<SequenceRange> getLostRanges() {
        return lostRanges;
    }

    public long getRestartSequence() {
        return restartSequence;
    }

    /** Returns false if {@code term} is recorded already. */
    public boolean recordSkipTerm(long term) {
        boolean isNew = term != skipTerm;
        skipTerm = term;
        return isNew;
    }

    public boolean isSequenceSkipped(long writeSequence) {
        return LostRanges.isSequenceSkipped(lostRanges, writeSequence);
    }

    /** Returns whether {@code writeSequence} is in the history that this shard has inherited from its parent. */
    boolean isSequenceInherited(long writeSequence) {
        return !isSequenceSkipped(writeSequence)
                && lostRanges.stream()
                        .anyMatch(range -> writeSequence < range.first()
                                && range.equals(SequenceRange.createSplitRange(range.first() - 1)));
    }

    /** Returns whether a token with this entry may stand for a write that a forced recovery lost. */
    public boolean isSequenceLost(long tokenSequence) {
        return LostRanges.isSequenceLost(lostRanges, tokenSequence);
    }

    public @Nullable MovePlan getPlan() {
        return plan;
    }

    /** Returns whether {@code moveId} is unfinished and the shard is in {@code expectedPhase}. */
    public boolean isInMove(long moveId, ShardPhase expectedPhase) {
        return phase == expectedPhase && plan != null && plan.moveId() == moveId;
    }

    /** Returns whether a Split of {@code expectedRoute} would take effect. */
    public boolean canSplit(ShardRoute expectedRoute) {
        return phase == ShardPhase.OWNED && route.equals(expectedRoute);
    }

    /** Returns whether no further write of the shard may be appended. */
    public boolean isSplitAppended() {
        return isSplitAppended;
    }

    public void markSplitAppended() {
        isSplitAppended = true;
    }

    /** Returns whether the store may have rows of other slots. Only a primary learns that it has none. */
    public boolean isTrimPending() {
        return !isTrimmed && !ShardIds.isRoot(getShardId());
    }

    public void markTrimmed() {
        isTrimmed = true;
    }

    public long getPinIndex() {
        return pinIndex;
    }

    public List<byte[]> getFinalWrites() {
        return Collections.unmodifiableList(finalWrites);
    }

    public @Nullable MoveState getLastMove() {
        return lastMove;
    }

    /** Returns the replica of a shard whose phase has a store. */
    public ShardReplica getReplica() {
        return requireNonNull(replica);
    }

    /** Returns whether this member needs a store of the shard, and has no intact one. */
    public boolean isDamaged() {
        return replica != null && replica.isDamaged();
    }

    public boolean hasDamagedMember() {
        return isDamaged() || peerDamage != PeerDamage.NONE;
    }

    /** Returns whether this member could execute a write, and the write would survive this member's loss once it commits. */
    public boolean hasTwoCopies() {
        return !isDamaged() && !isDisputed() && peerDamage != PeerDamage.UNRECOVERABLE;
    }

    public void setPeerDamage(PeerDamage peerDamage) {
        this.peerDamage = peerDamage;
    }

    /** Returns whether any member's store may have wrong rows. No read, write or move may then use the shard. */
    public boolean isDisputed() {
        return scrubResult.isDisputed();
    }

    public ScrubResult getScrubResult() {
        return scrubResult;
    }

    public void countReads(long count, long newScannedKeyCount) {
        scannedKeyCount += newScannedKeyCount;
        readCount += count;
    }

    public void countWrite() {
        writeCount++;
    }

    public long getCommittedBytes() {
        return committedBytes;
    }

    public long getScannedKeyCount() {
        return scannedKeyCount;
    }

    public long getReadCount() {
        return readCount;
    }

    public long getWriteCount() {
        return writeCount;
    }
}
