package io.shardgate.storage.shard;

import io.shardgate.commands.CommandEngine;
import io.shardgate.core.runtime.WorkerLane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Loads a copied shard into the row cache before it takes traffic, if it fits. Otherwise the first read of each row would
 * go to a worker thread. It works in short steps, so that the event loop stays responsive.
 */
public final class CacheWarmer {
    /** Each scan also examines all staged and unapplied rows, so scans are large. */
    private static final int SCAN_BYTES = 4 << 20;

    private static final int ROWS_PER_STEP = 128;
    private static final int ROW_OVERHEAD_BYTES = 256;
    private static final int CACHE_SHARE_DIVISOR = 4;

    private final ReplicaSet replicas;
    private final ShardReplica replica;
    private long remainingBytes;

    private CacheWarmer(ReplicaSet replicas, ShardReplica replica) {
        this.replicas = replicas;
        this.replica = replica;
        this.remainingBytes = replicas.getContext().settings().rowCacheBytes() / CACHE_SHARE_DIVISOR;
    }

    /** A shard that does not fit gets a {@link HotRowLoader} until {@code isOwned} holds. */
    public static void startWarming(ReplicaSet replicas, ShardReplica replica, BooleanSupplier isOwned) {
        CacheWarmer warmer = new CacheWarmer(replicas, replica);
        if (replica.getSizeBytes() <= 2 * warmer.remainingBytes) {
            warmer.loadRows(CommandEngine.createDataStartKey());
        } else {
            replica.getCache().setHotRowLoader(new HotRowLoader(replica, isOwned));
        }
    }

    private void loadRows(byte[] fromKey) {
        BlockingReader reader = replica.openBlockingReader(replica.getCommittedSequence(), Long.MAX_VALUE);
        replica.runReader(
                WorkerLane.READ,
                () -> scanRows(reader, fromKey),
                lastKey -> cacheRows(reader, lastKey.orElse(Optional.empty())));
    }

    private void cacheRows(BlockingReader reader, Optional<byte[]> lastKey) {
        if (replica.getCache().cacheReadRows(reader, ROWS_PER_STEP, CacheAdmission.Source.PRELOAD)) {
            replicas.getContext().environment().scheduleTask(0, () -> cacheRows(reader, lastKey));
            return;
        }
        replica.closeBlockingReader(reader);
        if (lastKey.isPresent() && remainingBytes > 0 && replica.equals(replicas.findReplica(replica.getStoreId()))) {
            loadRows(Arrays.copyOf(lastKey.get(), lastKey.get().length + 1));
        }
    }

    /** Returns the last key read, unless the scan has reached its end. */
    private Optional<byte[]> scanRows(BlockingReader reader, byte[] fromKey) {
        long stepEndBytes = Math.max(0, remainingBytes - SCAN_BYTES);
        List<byte[]> lastKeys = new ArrayList<>(1);
        reader.scanRows(fromKey, CommandEngine.createDataEndKey(), (key, value) -> {
            reader.addCacheableRow(key, value);
            remainingBytes -= ROW_OVERHEAD_BYTES + key.length + value.length;
            return remainingBytes > stepEndBytes || !lastKeys.add(key);
        });
        return lastKeys.stream().findFirst();
    }
}
