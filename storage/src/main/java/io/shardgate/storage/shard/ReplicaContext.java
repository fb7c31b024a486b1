package io.shardgate.storage.shard;

import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.cache.CacheSizer;
import io.shardgate.storage.cache.RecordCache;
import io.shardgate.storage.runtime.NodeContext;
import java.util.function.LongConsumer;

/** What the replicas of a node share. */
record ReplicaContext(
        NodeContext node,
        RecordCache cache,
        TailUsage tailUsage,
        ApplyScheduler applyScheduler,
        MemoryBudget viewMemory,
        MemoryBudget filterMemory,
        LongConsumer scannedKeyCounter,
        LongConsumer loadedBytesCounter) {
    ReplicaContext(NodeContext node) {
        this(
                node,
                new RecordCache(
                        node.settings().rowCacheBytes(),
                        node.share().getCacheBudget(),
                        node.disk().getRowCodec(),
                        node.environment()::allocateCacheMemory,
                        (allocation, callback) ->
                                node.environment().runBlocking(WorkerLane.WRITE, allocation::get, callback),
                        node.environment()::deferTask),
                new TailUsage(node),
                new ApplyScheduler(node),
                new MemoryBudget(node.settings().tailBytes() / 2),
                new MemoryBudget(node.settings().tailBytes() / 2),
                node.getMetrics()
                        .createCounter(
                                "shardgate_filter_scanned_keys_total",
                                "Stored keys that were read for the filter of permanent request IDs"),
                node.getMetrics()
                        .createCounter(
                                "shardgate_loaded_record_bytes_total",
                                "Uncompressed bytes that worker threads read from the stores"));
        CacheSizer.startUpdates(node.environment(), cache, node.share());
    }
}
