package io.shardgate.storage.shard;

import io.shardgate.commands.CommandEngine;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.cache.CachePolicy;
import io.shardgate.storage.cache.PreloadScope;
import io.shardgate.storage.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads the rest of a player's {@link PreloadScope} in the background after a miss, but only if the {@link CachePolicy} expects those
 * rows to be used more than the ones they displace. Applied writes miss heads too, so a follower has what writes need after a failover,
 * and the target of a move after the switch. It also loads the heads and directories of an imported shard, and a small one whole.
 */
final class CachePreloader {
    /** The other threads of the read lane stay free for commands. */
    private static final int MAX_RUNNING_TASKS = 2;
    /** The oldest requests beyond this are dropped. An active player's next miss requests it again. */
    private static final int MAX_WAITING_PLAYERS = 16_384;

    private static final int MAX_PLAYERS_PER_TASK = 64;
    private static final int TASK_BYTES = 1 << 20;
    /** The share of the cache that one imported shard may fill whole. */
    private static final int WHOLE_SHARD_DIVISOR = 4;
    /** The share of the cache that the directories and heads of a larger one may fill. */
    private static final int DIRECTORY_DIVISOR = 2;

    /** A move does not wait for a backlog of which no task has finished for this long. */
    private static final long PROGRESS_TIMEOUT_NANOS = 10 * NodeContext.SECOND;

    private record PlayerRequest(int tagPrefix, PreloadScope scope) {}

    /** {@code mayLoadPages} concerns the hashes whose writes read pages. */
    private record PlayerLoad(PlayerRequest request, boolean mayLoadPages, boolean decodesPages) {}

    /** What one replica has yet to load. */
    private static final class Backlog {
        final LinkedHashSet<PlayerRequest> requests = new LinkedHashSet<>();

        byte @Nullable [] nextRangeKey;
        /** The tables to load after that of {@code nextRangeKey}. */
        final ArrayDeque<Byte> laterTables = new ArrayDeque<>();

        long remainingRangeBytes;
        boolean isLoadingRange;
        boolean isWholeShard;
        long directoryBytes;
        /** What its tasks have read since the backlog was last short. */
        long loadedBytes;

        long progressNanos;

        /** The heads of a large shard get as much memory as its directories. Heads without those are the data itself. */
        Optional<byte[]> pollTableStartKey() {
            if (!isWholeShard && laterTables.size() == 1) {
                remainingRangeBytes = Math.min(remainingRangeBytes, directoryBytes);
            }
            return Optional.ofNullable(laterTables.poll())
                    .filter(_ -> remainingRangeBytes > 0)
                    .map(RowTables::createStartKey);
        }

        boolean isLong() {
            return nextRangeKey != null || isLoadingRange || requests.size() > MAX_PLAYERS_PER_TASK / 4;
        }
    }

    private final ReplicaContext context;
    private final CachePolicy policy;
    private final LongConsumer playerCounter;
    private final CoalescedTask startTask;
    /** In the order of their turns. */
    private final LinkedHashMap<ShardReplica, Backlog> backlogs = new LinkedHashMap<>();

    private final Map<ShardReplica, BooleanSupplier> importChecks = new HashMap<>();

    private int runningTaskCount;
    private int playersPerTask = 1;

    CachePreloader(ReplicaContext context) {
        this.context = context;
        policy = context.cache().getPolicy();
        playerCounter = context.node()
                .getMetrics()
                .createCounter(
                        "shardgate_preloaded_hash_tags_total",
                        "Hash tags loaded whole because they were used repeatedly");
        startTask = new CoalescedTask(context.node().environment(), this::startTasks);
    }

    void handleMiss(ShardReplica replica, byte[] rowKey) {
        int tagPrefix = RowTables.getTagPrefix(rowKey);
        PreloadScope scope = PreloadScope.classifyRow(rowKey);
        if (!policy.shouldPreload(replica.getRows().cache().getReplicaId(), tagPrefix, scope)) {
            return;
        }
        Backlog backlog = getBacklog(replica);
        backlog.requests.add(new PlayerRequest(tagPrefix, scope));
        if (backlog.requests.size() > MAX_WAITING_PLAYERS) {
            backlog.requests.removeFirst();
        }
        requestTasks();
    }

    /** Loads all keys of {@code replica} if it is small, and otherwise only the rows that its writes need. */
    void requestShard(ShardReplica replica) {
        Backlog backlog = getBacklog(replica);
        long capacityBytes = context.cache().getCapacityBytes();
        backlog.isWholeShard = replica.getSizeBytes() <= capacityBytes / WHOLE_SHARD_DIVISOR;
        backlog.remainingRangeBytes = capacityBytes / (backlog.isWholeShard ? WHOLE_SHARD_DIVISOR : DIRECTORY_DIVISOR);
        backlog.directoryBytes = 0;
        backlog.nextRangeKey = RowTables.createStartKey(RowTables.DELETIONS);
        backlog.laterTables.clear();
        Collections.addAll(backlog.laterTables, RowTables.DIRECTORIES, RowTables.HEADS);
        if (backlog.isWholeShard) {
            backlog.laterTables.add(RowTables.PAGES);
        }
        requestTasks();
    }

    /** Returns whether waiting would warm the cache further. Beyond the cache's capacity, the loads only displace each other. */
    boolean isPreloading(ShardReplica replica) {
        Backlog backlog = backlogs.get(replica);
        return backlog != null
                && backlog.isLong()
                && backlog.loadedBytes < context.cache().getCapacityBytes()
                && context.node().getNanoTime() - backlog.progressNanos < PROGRESS_TIMEOUT_NANOS;
    }

    void cancelRequests(ShardReplica replica) {
        backlogs.remove(replica);
        importChecks.remove(replica);
    }

    void registerImport(ShardReplica replica, BooleanSupplier isImporting) {
        importChecks.put(replica, isImporting);
    }

    /** A shard that serves players is loaded at full speed, because its requests miss the cache until then. */
    private WorkerLane selectLane(ShardReplica replica) {
        BooleanSupplier isImporting = importChecks.get(replica);
        return isImporting != null && isImporting.getAsBoolean() ? WorkerLane.BACKGROUND : WorkerLane.READ;
    }

    /** The requests of the recovery wait until the node has started. */
    void requestTasks() {
        if (runningTaskCount < MAX_RUNNING_TASKS
                && !backlogs.isEmpty()
                && context.applyScheduler().isStarted()) {
            startTask.deferRun();
        }
    }

    private Backlog getBacklog(ShardReplica replica) {
        Backlog backlog = backlogs.computeIfAbsent(replica, _ -> new Backlog());
        if (!backlog.isLong()) {
            backlog.loadedBytes = 0;
            backlog.progressNanos = context.node().getNanoTime();
        }
        return backlog;
    }

    private void startTasks() {
        for (int idleCount = 0; runningTaskCount < MAX_RUNNING_TASKS && idleCount < backlogs.size(); ) {
            Map.Entry<ShardReplica, Backlog> next = backlogs.pollFirstEntry();
            Backlog backlog = next.getValue();
            boolean isStarted = startRangeTask(next.getKey(), backlog) || startPlayerTask(next.getKey(), backlog);
            if (isStarted || backlog.isLoadingRange) {
                backlogs.put(next.getKey(), backlog);
                idleCount = isStarted ? 0 : idleCount + 1;
            }
        }
    }

    private boolean startRangeTask(ShardReplica replica, Backlog backlog) {
        byte[] fromKey = backlog.nextRangeKey;
        if (fromKey == null) {
            return false;
        }
        byte[] toKey = RowTables.createEndKey(fromKey[0]);
        backlog.nextRangeKey = null;
        backlog.isLoadingRange = true;
        StoreView view = replica.openCommittedView(Long.MAX_VALUE);
        runTask(
                replica,
                view,
                () -> Optional.ofNullable(view.getLoadedRows().loadRange(fromKey, toKey, TASK_BYTES)),
                nextKey -> {
                    backlog.isLoadingRange = false;
                    backlog.remainingRangeBytes -= view.getReadBytes();
                    backlog.directoryBytes += fromKey[0] == RowTables.DIRECTORIES ? view.getReadBytes() : 0;
                    backlog.nextRangeKey = backlog.remainingRangeBytes > 0
                            ? nextKey.or(backlog::pollTableStartKey).orElse(null)
                            : null;
                });
        return true;
    }

    private boolean startPlayerTask(ShardReplica replica, Backlog backlog) {
        int replicaId = replica.getRows().cache().getReplicaId();
        List<PlayerLoad> loads = new ArrayList<>();
        while (loads.size() < playersPerTask && !backlog.requests.isEmpty()) {
            PlayerRequest request = backlog.requests.removeFirst();
            int tagPrefix = request.tagPrefix;
            if (policy.shouldPreload(replicaId, tagPrefix, request.scope)) {
                boolean mayLoadPages = policy.shouldPreload(replicaId, tagPrefix, PreloadScope.PAGES);
                policy.recordPreload(replicaId, tagPrefix, request.scope);
                loads.add(new PlayerLoad(request, mayLoadPages, policy.shouldDecodePages(replicaId, tagPrefix)));
            }
        }
        if (loads.isEmpty()) {
            return false;
        }
        StoreView view = replica.openCommittedView(Long.MAX_VALUE);
        playerCounter.accept(loads.size());
        runTask(
                replica,
                view,
                () -> {
                    loads.forEach(load -> loadPlayer(view, load));
                    return Optional.empty();
                },
                _ -> playersPerTask = Math.clamp(
                        (long) loads.size() * TASK_BYTES / Math.max(1, view.getReadBytes()),
                        1,
                        Math.min(playersPerTask + 1, MAX_PLAYERS_PER_TASK)));
        return true;
    }

    private void runTask(
            ShardReplica replica,
            StoreView view,
            Supplier<Optional<byte[]>> task,
            Consumer<Optional<byte[]>> callback) {
        runningTaskCount++;
        // Every write with an expiring request ID reads this row, and a follower has no other reason to load it.
        byte[] retentionKey = RowTables.createStartKey(RowTables.RETENTION);
        boolean needsRetention = !replica.getRows().cache().isCached(retentionKey);
        view.runTask(
                selectLane(replica),
                () -> {
                    if (needsRetention) {
                        view.findRecord(retentionKey);
                    }
                    return task.get();
                },
                result -> view.cacheRecordsAndClose(() -> {
                    runningTaskCount--;
                    recordProgress(replica, view.getReadBytes());
                    callback.accept(result.orElse(Optional.empty()));
                    requestTasks();
                }));
    }

    private void recordProgress(ShardReplica replica, long loadedBytes) {
        Backlog backlog = backlogs.get(replica);
        if (backlog != null) {
            backlog.loadedBytes += loadedBytes;
            backlog.progressNanos = context.node().getNanoTime();
        }
    }

    private static void loadPlayer(StoreView view, PlayerLoad load) {
        view.getLoadedRows().setDecodesScannedPages(load.decodesPages);
        for (byte[] headKey : view.getLoadedRows().loadHeads(load.request.tagPrefix)) {
            if (load.request.scope == PreloadScope.PAGES) {
                CommandEngine.prefetchValue(view, headKey);
            } else {
                CommandEngine.prefetchForWrites(view, headKey, load.mayLoadPages);
            }
        }
    }
}
