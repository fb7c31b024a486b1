package io.shardgate.coordinator.state;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.topology.PoolDefinition;
import io.shardgate.core.topology.ShardRoute;
import io.shardgate.protocol.command.PoolTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The coordinator's view of a shard. */
public final class Shard {
    public final int id;
    public final ShardLoad load = new ShardLoad();
    /** {@code groupId} is -1 and {@code generation} 0 while no owner is known. */
    ShardRoute route;
    /** The highest generation that its owner is known to have activated. */
    long activatedGeneration;

    /** The map has this shard, and not its parent or its children. */
    boolean isLeaf;

    long sequence;
    long sizeBytes;
    /** More than one only while an earlier move's end is unreported, or after metadata was lost. */
    private final List<Move> moves = new ArrayList<>(0);

    /** Absent in the default pool. */
    @Nullable
    PoolDefinition pool;

    private long untrimmedAtMillis = CoordinatorContext.NEVER;
    long highestEndedMoveId;
    long lastMoveEndedAtMillis = CoordinatorContext.NEVER;

    Shard(int id) {
        this.id = id;
        this.route = new ShardRoute(id, 0, -1);
    }

    /** Until the child's own reports arrive, it is assumed to have half of the parent's load. */
    void inheritFrom(Shard parent) {
        pool = parent.pool;
        sequence = parent.sequence;
        load.sustained.inheritHalfOf(parent.load.sustained);
    }

    /** Returns when a report last showed that the store may have rows of the shard's sibling. */
    public long getUntrimmedAtMillis() {
        return untrimmedAtMillis;
    }

    public void setUntrimmedAtMillis(long untrimmedAtMillis) {
        this.untrimmedAtMillis = untrimmedAtMillis;
    }

    public ShardRoute getRoute() {
        return route;
    }

    public long getActivatedGeneration() {
        return activatedGeneration;
    }

    public void setActivatedGeneration(long activatedGeneration) {
        this.activatedGeneration = activatedGeneration;
    }

    public long getSequence() {
        return sequence;
    }

    public void setSequence(long sequence) {
        this.sequence = sequence;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    public void setSizeBytes(long sizeBytes) {
        this.sizeBytes = sizeBytes;
    }

    public void addMove(Move move) {
        moves.add(move);
    }

    public void removeMove(Move move) {
        moves.remove(move);
    }

    public List<Move> getMoves() {
        return Collections.unmodifiableList(moves);
    }

    public long getHighestEndedMoveId() {
        return highestEndedMoveId;
    }

    public void setHighestEndedMoveId(long highestEndedMoveId) {
        this.highestEndedMoveId = highestEndedMoveId;
    }

    public long getLastMoveEndedAtMillis() {
        return lastMoveEndedAtMillis;
    }

    public void setLastMoveEndedAtMillis(long lastMoveEndedAtMillis) {
        this.lastMoveEndedAtMillis = lastMoveEndedAtMillis;
    }

    public boolean isInOrEntering(Group group) {
        return route.groupId() == group.id
                || moves.stream().anyMatch(move -> move.getPlan().target().groupId() == group.id);
    }

    public boolean isActivated() {
        return activatedGeneration > 0 && activatedGeneration == route.generation();
    }

    public String getPoolName() {
        return pool == null ? PoolTable.DEFAULT_POOL_NAME : pool.name();
    }

    /** Returns the region that the shard's pool is bound to, or an empty string. */
    public String getBoundRegion() {
        return pool == null ? "" : pool.region();
    }
}
