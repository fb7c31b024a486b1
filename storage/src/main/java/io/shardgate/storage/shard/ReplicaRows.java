package io.shardgate.storage.shard;

import java.util.function.Consumer;

/** The parts of a replica that exist only if it has a store. */
record ReplicaRows(
        ShardTail tail, ReplicaCache cache, ShardApplier applier, StoreSnapshots snapshots, WriteBack writeBack) {
    static ReplicaRows createRows(
            ReplicaContext context,
            int replicaId,
            OpenedStore store,
            StoreHandle handle,
            Consumer<byte[]> missListener) {
        ShardTail tail = new ShardTail(context.tailUsage());
        StoreSnapshots snapshots = new StoreSnapshots(context.node(), handle, tail, store.snapshot());
        ReplicaCache cache = new ReplicaCache(
                context.cache(),
                replicaId,
                store,
                new AbsenceFilters(context, store, handle, snapshots),
                new TransactionTable(context.node().environment(), store),
                missListener);
        WriteBack writeBack = new WriteBack(context, handle, tail, snapshots);
        ShardApplier applier = new ShardApplier(
                tail, cache, context.applyScheduler(), store.snapshot().getSequence(), writeBack::continueWriting);
        return new ReplicaRows(tail, cache, applier, snapshots, writeBack);
    }
}
