package io.shardgate.storage.shard;

import static java.util.Objects.requireNonNull;

import io.shardgate.core.disk.CheckpointCopy;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.core.topology.CheckpointLocation;
import io.shardgate.protocol.SlotRange;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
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
    private final ReplicaContext replicaContext;
    private final CachePreloader preloader;
    private final StoreLineage lineage;
    private final LongConsumer decodedBytesCounter;
    private final ShardReplica.Listener replicaListener = new ShardReplica.Listener() {
        @Override
        public void handleDamage(ShardReplica replica) {
            quarantineReplica(replica);
        }

        @Override
        public void handleCacheMiss(ShardReplica replica, byte[] rowKey) {
            preloader.handleMiss(replica, rowKey);
        }
    };
    private final TreeMap<StoreId, ShardReplica> replicas = new TreeMap<>();
    /** The stores that are being opened, replaced or deleted. */
    private final TreeSet<StoreId> busyStoreIds = new TreeSet<>();

    /** Replicas that were removed, and that a read or a checkpoint still uses. */
    private final List<ShardReplica> closingReplicas = new ArrayList<>();

    private DamageListener damageListener = new DamageListener() {};
    private int nextReplicaId;
    private int runningDeletionCount;
    private int unconvertedShardCount;
    private long countedDecodedBytes;

    /** Opens every store on the calling thread. */
    public ReplicaSet(NodeContext context) {
        this.context = context;
        this.lineage = new StoreLineage(context);
        this.replicaContext = new ReplicaContext(context);
        this.preloader = new CachePreloader(replicaContext);
        this.decodedBytesCounter = context.getMetrics()
                .createCounter(
                        "shardgate_decoded_page_bytes_total",
                        "Bytes that the event loop decoded from compressed cached pages");
        for (StoreId storeId : context.disk().listStores()) {
            openOrQuarantine(
                            storeId, () -> context.disk().openStore(storeId), getTimeMillis(), getReasonPrefix(storeId))
                    .ifPresent(store -> addReplica(storeId, store));
        }
        replicas.forEach((storeId, replica) -> lineage.forgetUninstalledCopy(storeId, replica.getCommittedSequence()));
        context.getMetrics()
                .registerGauge("shardgate_tail_bytes", "Size of the writes that the stores lack", this::getTailBytes);
        context.getMetrics()
                .registerGauge(
                        "shardgate_record_cache_bytes",
                        "Used size of the record cache",
                        replicaContext.cache()::getUsedBytes);
        context.getMetrics()
                .registerGauge(
                        "shardgate_unconverted_shards", "Shards with rows of format 1", () -> unconvertedShardCount);
    }

    public StoreLineage getLineage() {
        return lineage;
    }

    public @Nullable ShardReplica findReplica(StoreId storeId) {
        return replicas.get(storeId);
    }

    /** Like {@link #findReplica}, but ignores an {@linkplain ShardReplica#isOutdatedClone outdated clone}. */
    public @Nullable ShardReplica findUsableReplica(StoreId storeId) {
        ShardReplica replica = replicas.get(storeId);
        return replica == null || replica.isOutdatedClone() ? null : replica;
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
        return new ShardReplica(replicaContext, replicaListener, storeId, nextReplicaId++, null);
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
        return replicaContext.tailUsage().isAbove(fractionOfLimit);
    }

    /** Returns whether the stores are halfway to delaying writes, so that background work must leave the disk to them. */
    public boolean areStoresBehind() {
        return isTailAbove(0.5) || context.disk().getVolumeSpace().backlog() >= ShardStore.HIGH_COMPACTION_BACKLOG;
    }

    public long getTailBytes() {
        return replicaContext.tailUsage().getUsedBytes();
    }

    /** Runs {@code listener} once, when the full tails have space again. It replaces an earlier listener. */
    public void awaitTailSpace(Runnable listener) {
        replicaContext.tailUsage().awaitSpace(listener);
    }

    /** Returns the number of writes that are not applied, or that their store should have by now. */
    public long getTailWriteCount() {
        long writeCount = 0;
        for (ShardReplica replica : replicas.values()) {
            ReplicaRows rows = replica.getRows();
            writeCount += rows.tail().listUnappliedWrites().size()
                    + (rows.writeBack().isLagging()
                            ? rows.tail().listAppliedWrites().size()
                            : 0);
        }
        return writeCount;
    }

    /** Returns the log index of the oldest write that {@link #getTailWriteCount} counts, or {@link ShardReplica#NO_INDEX}. */
    public long getFirstUnappliedIndex() {
        long index = ShardReplica.NO_INDEX;
        for (ShardReplica replica : replicas.values()) {
            ReplicaRows rows = replica.getRows();
            TailWrite first = rows.writeBack().isLagging()
                    ? rows.tail().findFirstUnstored()
                    : rows.tail().findFirstUnapplied();
            index = first == null ? index : Math.min(index, first.logIndex);
        }
        return index;
    }

    /** Injects a fault: each write reaches its store only after {@code delayNanos}. */
    public void setApplyDelayNanos(long delayNanos) {
        replicaContext.applyScheduler().setStoreDelayNanos(delayNanos);
    }

    /** Runs at each tick. The first call ends the recovery, and from then on each commit is applied. */
    public void startApply() {
        replicaContext.applyScheduler().markStarted();
        applyCommittedWrites();
        preloader.requestTasks();
        long timeMillis = getTimeMillis();
        int unconvertedCount = 0;
        for (ShardReplica replica : listReplicas()) {
            replica.getRows().writeBack().handleTick();
            replica.getRows().cache().getFilters().expiringIds().removeOldRecords(timeMillis);
            unconvertedCount += replica.mayHaveFormat1Rows() ? 1 : 0;
        }
        unconvertedShardCount = unconvertedCount;
        decodedBytesCounter.accept(replicaContext.cache().getDecodedBytes() - countedDecodedBytes);
        countedDecodedBytes = replicaContext.cache().getDecodedBytes();
        List.copyOf(closingReplicas)
                .forEach(replica -> replica.getRows().writeBack().handleTick());
    }

    /** Applies the writes that have committed since the last call, or continues in later iterations if they are many. */
    public void applyCommittedWrites() {
        replicaContext.applyScheduler().applyCommittedWrites();
    }

    /** Starts to load a copied shard before it takes traffic. Its active players are loaded as their writes are imported. */
    public void preloadShard(ShardReplica replica) {
        preloader.requestShard(replica);
    }

    /** Like {@link #preloadShard}. The loads are background work while {@code isImporting} is true. */
    public void preloadImportedShard(ShardReplica replica, BooleanSupplier isImporting) {
        preloader.registerImport(replica, isImporting);
        preloadShard(replica);
    }

    /** Returns whether a move to this node should wait for more of {@code replica} to be cached. It ends within 10 s. */
    public boolean isPreloading(ShardReplica replica) {
        return preloader.isPreloading(replica);
    }

    /** Marks a store without a replica as {@linkplain #isBusy busy}, while the caller has it open. */
    public void setBusy(StoreId storeId, boolean isBusy) {
        if (isBusy) {
            busyStoreIds.add(storeId);
        } else {
            busyStoreIds.remove(storeId);
        }
    }

    public void createReplica(StoreId storeId, Runnable callback) {
        openReplica(storeId, () -> context.disk().openStore(storeId), callback);
    }

    /** Makes {@code copy} the store {@code storeId}. A replica of that ID is closed first, and is not found meanwhile.
     * {@code callback} finds none either if the copy cannot be opened. */
    public void installCopy(StoreId storeId, CheckpointCopy copy, Runnable callback) {
        ShardReplica replaced = replicas.get(storeId);
        long minSequence = replaced == null ? 0 : replaced.getCommittedSequence() + 1;
        closeReplica(storeId, () -> {
            quarantineIfDisputed(storeId);
            lineage.recordCopy(storeId, minSequence);
            openReplica(storeId, () -> context.disk().installCopy(copy, storeId), callback);
        });
    }

    /** Like {@link #installCopy}, for a checkpoint of the local store {@code sourceId}. The replica caches only rows of {@code slots}. */
    public void installClone(
            StoreId storeId, SlotRange slots, StoreId sourceId, CheckpointLocation checkpoint, Runnable callback) {
        closeReplica(storeId, () -> {
            lineage.recordClone(storeId, sourceId);
            openReplica(storeId, () -> context.disk().installClone(checkpoint, storeId), () -> {
                Optional.ofNullable(replicas.get(storeId))
                        .ifPresent(replica -> replica.getRows().cache().limitSlots(slots));
                callback.run();
            });
        });
    }

    public void deleteReplica(StoreId storeId) {
        deleteReplica(storeId, () -> {});
    }

    public void deleteReplica(StoreId storeId, Runnable callback) {
        runningDeletionCount++;
        closeReplica(storeId, () -> {
            quarantineIfDisputed(storeId);
            context.runBlocking(WorkerLane.MAINTENANCE, () -> context.disk().deleteStore(storeId), () -> {
                runningDeletionCount--;
                busyStoreIds.remove(storeId);
                lineage.forgetStore(storeId);
                callback.run();
            });
        });
    }

    /** Precedes the deletion or replacement of a closed store, on the same lane. */
    private void quarantineIfDisputed(StoreId storeId) {
        if (lineage.isDisputed(storeId)) {
            String reason =
                    Quarantine.DIFFERENT_CONTENT + ": the last scrub could not decide which member's store is correct";
            context.runBlocking(
                    WorkerLane.MAINTENANCE,
                    () -> context.disk().quarantineStore(storeId, reason),
                    damageListener::handleQuarantine);
        }
    }

    public void deleteCheckpoint(CheckpointLocation checkpoint) {
        context.runBlocking(WorkerLane.MAINTENANCE, () -> context.disk().deleteCheckpoint(checkpoint), () -> {});
    }

    /** A replica that is already being deleted or replaced needs no quarantine. */
    private void quarantineReplica(ShardReplica replica) {
        StoreId storeId = replica.getStoreId();
        String reason = Quarantine.appendSequence(
                getReasonPrefix(storeId) + requireNonNull(replica.getHandle().getDamage()),
                replica.getCommittedSequence());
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

    /** The readable rows of a disputed store may be the only correct ones, so its repair must not delete them. */
    private String getReasonPrefix(StoreId storeId) {
        return lineage.isDisputed(storeId) ? StoreLineage.DISPUTE_PREFIX : "";
    }

    private static void logDamage(StoreId storeId, String reason) {
        LOGGER.error("{} is damaged; refusing its shard until it is repaired: {}", storeId, reason);
    }

    private void openReplica(StoreId storeId, Supplier<ShardStore> opener, Runnable callback) {
        busyStoreIds.add(storeId);
        long timeMillis = getTimeMillis();
        String reasonPrefix = getReasonPrefix(storeId);
        context.environment()
                .runBlocking(
                        WorkerLane.MAINTENANCE,
                        () -> openOrQuarantine(storeId, opener, timeMillis, reasonPrefix),
                        opened -> {
                            busyStoreIds.remove(storeId);
                            opened.ifPresentOrElse(
                                    store -> addReplica(storeId, store), damageListener::handleQuarantine);
                            callback.run();
                        });
    }

    private Optional<OpenedStore> openOrQuarantine(
            StoreId storeId, Supplier<ShardStore> opener, long timeMillis, String reasonPrefix) {
        try {
            return Optional.of(OpenedStore.inspectStore(opener.get(), context.settings(), timeMillis));
        } catch (StoreDamageException e) {
            logDamage(storeId, e.getReason());
            context.disk().quarantineStore(storeId, reasonPrefix + e.getReason());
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
            preloader.cancelRequests(replica);
            replica.retireStore(closeTask -> {
                closingReplicas.remove(replica);
                context.runBlocking(WorkerLane.MAINTENANCE, closeTask, callback);
            });
        }
    }

    private void addReplica(StoreId storeId, OpenedStore store) {
        replicas.put(storeId, new ShardReplica(replicaContext, replicaListener, storeId, nextReplicaId++, store));
    }

    ReplicaContext getReplicaContext() {
        return replicaContext;
    }

    private long getTimeMillis() {
        return context.clock().getTimeMillis(context.getNanoTime());
    }
}
