package io.shardgate.storage.shard;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The open stores of a node, including those copied for a move that the member's log does not yet contain. */
public final class ReplicaSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);

    /** Learns of damaged stores. */
    public interface DamageListener {
        /** A store is out of use, and no longer found. */
        default void handleDamage() {}

        /** The store's files are in quarantine, so that a copy can be installed. */
        default void handleQuarantine() {}
    }

    private final NodeContext context;
    private final RowCache rowCache;
    private final TreeMap<StoreId, ShardReplica> replicas = new TreeMap<>();
    /** The stores that are being opened, replaced or deleted. */
    private final TreeSet<StoreId> busyStoreIds = new TreeSet<>();

    /** Replicas that were removed, and that a read or a checkpoint still uses. */
    private final List<ShardReplica> closingReplicas = new ArrayList<>();

    private final ArrayDeque<ShardReplica> committedReplicas = new ArrayDeque<>();
    private @Nullable Runnable tailSpaceListener;
    private DamageListener damageListener = new DamageListener() {};
    private int nextReplicaId;
    private int runningDeletionCount;
    private long tailBytes;
    private long tailWriteCount;
    private long applyDelayNanos;
    private boolean isStarted;

    /** Opens every store on the calling thread. */
    public ReplicaSet(NodeContext context) {
        this.context = context;
        this.rowCache = new RowCache(context.settings().rowCacheBytes());
        for (StoreId storeId : context.disk().listStores()) {
            openOrQuarantine(storeId, () -> context.disk().openStore(storeId))
                    .ifPresent(store -> addReplica(storeId, store));
        }
        context.getMetrics().registerGauge("shardgate_tail_bytes", "Size of the tail index", () -> tailBytes);
    }

    public @Nullable ShardReplica findReplica(StoreId storeId) {
        return replicas.get(storeId);
    }

    /** Like {@link #findReplica}, but also finds an intact replica that was removed and is still in use. */
    public @Nullable ShardReplica findOpenReplica(StoreId storeId) {
        return closingReplicas.stream()
                .filter(replica -> replica.getStoreId().equals(storeId) && !replica.isDamaged())
                .findFirst()
                .orElse(replicas.get(storeId));
    }

    /** Returns a damaged replica that stands for a store which the node lacks. */
    public ShardReplica createMissingReplica(StoreId storeId) {
        LOGGER.warn("{} is missing; refusing its shard until it is copied from a peer", storeId);
        damageListener.handleDamage();
        return new ShardReplica(this, storeId, nextReplicaId++, null);
    }

    public void setDamageListener(DamageListener listener) {
        damageListener = listener;
    }

    /** Takes the stores out of use whose background work has found damage. */
    public void pollDamage() {
        listReplicas().forEach(replica -> replica.getHandle().pollDamage());
    }

    /** Returns whether the node holds {@code storeId} at or after {@code sequence}. */
    public boolean hasReplica(StoreId storeId, long sequence) {
        ShardReplica replica = replicas.get(storeId);
        return replica != null && replica.getCommittedSequence() >= sequence;
    }

    public List<ShardReplica> listReplicas() {
        return List.copyOf(replicas.values());
    }

    /** Returns whether a creation, installation or deletion of {@code storeId} is running; no other may start then. */
    public boolean isBusy(StoreId storeId) {
        return busyStoreIds.contains(storeId);
    }

    /** Ignores the deletions, because one waits for as long as a snapshot retains its store. */
    public boolean hasBusyStore() {
        return busyStoreIds.size() > runningDeletionCount;
    }

    public boolean isTailAbove(double fractionOfLimit) {
        return tailBytes > context.settings().tailBytes() * fractionOfLimit;
    }

    public long getTailBytes() {
        return tailBytes;
    }

    /** Runs {@code listener} once, when the full tail index has space again. It replaces an earlier listener. */
    public void awaitTailSpace(Runnable listener) {
        tailSpaceListener = listener;
    }

    public long getTailWriteCount() {
        return tailWriteCount;
    }

    /** Returns the log index of the oldest write in the tail index, or {@link ShardReplica#NO_INDEX}. */
    public long getFirstUnappliedIndex() {
        long index = ShardReplica.NO_INDEX;
        if (tailWriteCount > 0) {
            for (ShardReplica replica : replicas.values()) {
                index = Math.min(index, replica.getFirstUnappliedIndex());
            }
        }
        return index;
    }

    public void setApplyDelayNanos(long delayNanos) {
        applyDelayNanos = delayNanos;
    }

    /** Starts to apply the committed writes of every replica, and from then on each commit. */
    public void startApply() {
        isStarted = true;
        if (tailWriteCount > 0) {
            replicas.values().forEach(ShardReplica::startApply);
            closingReplicas.forEach(ShardReplica::startApply);
        }
    }

    /** Applies the writes that have committed since the last call. */
    public void applyCommittedWrites() {
        while (!committedReplicas.isEmpty()) {
            committedReplicas.remove().applyCommittedWrites();
        }
    }

    public void createReplica(StoreId storeId, Runnable callback) {
        openReplica(storeId, () -> context.disk().openStore(storeId), callback);
    }

    /** Makes {@code copy} the store {@code storeId}. A replica of that ID is closed first, and is not found meanwhile.
     * {@code callback} finds none either if the copy cannot be opened. */
    public void installCopy(StoreId storeId, CheckpointCopy copy, Runnable callback) {
        closeReplica(storeId, () -> openReplica(storeId, () -> context.disk().installCopy(copy, storeId), callback));
    }

    public void deleteReplica(StoreId storeId) {
        deleteReplica(storeId, () -> {});
    }

    public void deleteReplica(StoreId storeId, Runnable callback) {
        runningDeletionCount++;
        closeReplica(
                storeId,
                () -> context.runBlocking(
                        WorkerLane.MAINTENANCE, () -> context.disk().deleteStore(storeId), () -> {
                            runningDeletionCount--;
                            busyStoreIds.remove(storeId);
                            callback.run();
                        }));
    }

    public void deleteCheckpoint(CheckpointLocation checkpoint) {
        context.runBlocking(WorkerLane.MAINTENANCE, () -> context.disk().deleteCheckpoint(checkpoint), () -> {});
    }

    /** A replica that is already being deleted or replaced needs no quarantine. */
    void handleDamage(ShardReplica replica) {
        StoreId storeId = replica.getStoreId();
        String reason = requireNonNull(replica.getHandle().getDamage());
        logDamage(storeId, reason);
        if (replica.equals(replicas.get(storeId))) {
            closeReplica(
                    storeId,
                    () -> context.runBlocking(
                            WorkerLane.MAINTENANCE, () -> context.disk().quarantineStore(storeId, reason), () -> {
                                busyStoreIds.remove(storeId);
                                damageListener.handleQuarantine();
                            }));
        }
        damageListener.handleDamage();
    }

    private static void logDamage(StoreId storeId, String reason) {
        LOGGER.error("{} is damaged; refusing its shard until it is repaired: {}", storeId, reason);
    }

    private void openReplica(StoreId storeId, Supplier<ShardStore> opener, Runnable callback) {
        busyStoreIds.add(storeId);
        context.environment().runBlocking(WorkerLane.MAINTENANCE, () -> openOrQuarantine(storeId, opener), opened -> {
            busyStoreIds.remove(storeId);
            opened.ifPresentOrElse(store -> addReplica(storeId, store), damageListener::handleQuarantine);
            callback.run();
        });
    }

    private Optional<ShardStore> openOrQuarantine(StoreId storeId, Supplier<ShardStore> opener) {
        try {
            return Optional.of(opener.get());
        } catch (StoreDamageException e) {
            logDamage(storeId, e.getReason());
            context.disk().quarantineStore(storeId, e.getReason());
            return Optional.empty();
        }
    }

    private void closeReplica(StoreId storeId, Runnable callback) {
        if (!busyStoreIds.add(storeId)) {
            throw new IllegalStateException(storeId + " is busy");
        }
        ShardReplica replica = replicas.remove(storeId);
        if (replica == null) {
            callback.run();
        } else {
            closingReplicas.add(replica);
            replica.retireStore(store -> {
                closingReplicas.remove(replica);
                context.runBlocking(WorkerLane.MAINTENANCE, store::closeStore, callback);
            });
        }
    }

    private void addReplica(StoreId storeId, ShardStore store) {
        replicas.put(storeId, new ShardReplica(this, storeId, nextReplicaId++, store));
    }

    void addCommittedReplica(ShardReplica replica) {
        committedReplicas.add(replica);
    }

    void accountTail(int writeCount, long byteCount) {
        tailWriteCount += writeCount;
        tailBytes += byteCount;
        if (tailSpaceListener != null && !isTailAbove(1)) {
            context.environment().scheduleTask(0, tailSpaceListener);
            tailSpaceListener = null;
        }
    }

    boolean isStarted() {
        return isStarted;
    }

    long getApplyDelayNanos() {
        return applyDelayNanos;
    }

    RowCache getRowCache() {
        return rowCache;
    }

    NodeContext getContext() {
        return context;
    }
}
