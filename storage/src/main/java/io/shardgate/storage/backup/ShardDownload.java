package io.shardgate.storage.backup;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.core.disk.ShardStore;
import io.shardgate.core.disk.StoreDamageException;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.ReplicaSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds one store from a chain. The store stays at sequence 0 until its last batch, so after any crash its sequence tells
 * whether it is complete. Later objects are fetched while one is applied.
 */
final class ShardDownload {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardDownload.class);
    private static final int PREFETCHED_OBJECT_COUNT = 2;

    private final MemberDownload member;
    private final NodeContext context;
    private final ReplicaSet replicas;
    private final ShardChain chain;
    private final StoreId storeId;
    private final long finalSequence;
    private final Runnable completionListener;
    private final Map<Integer, List<RowChange>> fetchedBatches = new HashMap<>();
    private @Nullable List<MemberDownload.ArchiveReader<List<RowChange>>> objects;
    private int fetchIndex;
    private int applyIndex;
    private boolean isWriting;
    private boolean isClosed;

    ShardDownload(MemberDownload member, ShardChain chain, long finalSequence, Runnable completionListener) {
        this.member = member;
        this.context = member.context;
        this.replicas = member.data.replicas();
        this.chain = chain;
        this.storeId = new StoreId(chain.shardId(), 0);
        this.finalSequence = finalSequence;
        this.completionListener = completionListener;
    }

    void startDownload() {
        if (replicas.hasReplica(storeId, finalSequence)) {
            completionListener.run();
        } else if (member.isCancelled()) {
            return;
        } else if (replicas.isBusy(storeId)) {
            member.scheduleRetry(this::startDownload);
        } else if (replicas.findReplica(storeId) != null) {
            replicas.deleteReplica(storeId, this::startDownload);
        } else {
            replicas.setBusy(storeId, true);
            context.environment()
                    .runBlocking(WorkerLane.MAINTENANCE, () -> context.disk().openStore(storeId), store -> {
                        pollConditions(store);
                        member.readArchive(this::listObjects, listed -> {
                            objects = listed;
                            continueDownload(store);
                        });
                    });
        }
    }

    private List<MemberDownload.ArchiveReader<List<RowChange>>> listObjects(ClusterArchive listedArchive)
            throws IOException {
        ChainReader reader = new ChainReader(listedArchive, chain);
        CheckpointName checkpoint = reader.getCheckpointName();
        List<MemberDownload.ArchiveReader<List<RowChange>>> readers = new ArrayList<>();
        IntStream.range(0, listedArchive.readIndex(checkpoint).firstKeys().size())
                .forEach(partIndex -> readers.add(archive -> archive.readPart(checkpoint, partIndex)));
        for (ChainReader.SegmentSlice slice : reader.listSlices(chain.firstSequence())) {
            readers.add(archive -> new ChainReader(archive, chain)
                    .readSlice(slice).stream()
                            .flatMap(write -> ShardWrite.decodePayload(write.payload()).changes().stream())
                            .filter(change -> change.key()[0] != RowTables.ANNOTATIONS)
                            .toList());
        }
        return readers;
    }

    /** Notices a cancellation and freed space. */
    private void pollConditions(ShardStore store) {
        if (!isClosed) {
            continueDownload(store);
            member.scheduleRetry(() -> pollConditions(store));
        }
    }

    private void continueDownload(ShardStore store) {
        if (isWriting || isClosed) {
            return;
        } else if (member.isCancelled()) {
            closeStore(store, false);
            return;
        } else if (objects == null || !member.hasSpace()) {
            return;
        }
        List<RowChange> batch = fetchedBatches.remove(applyIndex);
        if (batch != null) {
            applyIndex++;
            member.countBytes(batch.stream()
                    .mapToLong(change -> change.key().length + (long) change.value().length)
                    .sum());
            writeStore(store, () -> store.applyBatch(batch, 0), () -> continueDownload(store));
        } else if (applyIndex == objects.size()) {
            writeStore(
                    store,
                    () -> {
                        store.applyBatch(List.of(), finalSequence);
                        store.flushStore();
                    },
                    () -> closeStore(store, true));
        }
        while (fetchIndex < Math.min(objects.size(), applyIndex + PREFETCHED_OBJECT_COUNT)) {
            int index = fetchIndex++;
            member.readArchive(objects.get(index), fetched -> {
                fetchedBatches.put(index, fetched);
                continueDownload(store);
            });
        }
    }

    private void writeStore(ShardStore store, Runnable write, Runnable callback) {
        isWriting = true;
        context.environment()
                .<Runnable>runBlocking(
                        WorkerLane.WRITE,
                        () -> {
                            try {
                                write.run();
                                return callback;
                            } catch (StoreDamageException e) {
                                LOGGER.error("{} is damaged; restoring it again: {}", storeId, e.getReason());
                                return () -> closeStore(store, false);
                            }
                        },
                        continuation -> {
                            isWriting = false;
                            continuation.run();
                        });
    }

    /** Another download follows, which ends at once if it finds the complete store. */
    private void closeStore(ShardStore store, boolean isComplete) {
        isClosed = true;
        Runnable successor = new ShardDownload(member, chain, finalSequence, completionListener)::startDownload;
        context.runBlocking(WorkerLane.MAINTENANCE, store::closeStore, () -> {
            replicas.setBusy(storeId, false);
            if (isComplete) {
                replicas.createReplica(storeId, successor);
            } else {
                replicas.deleteReplica(storeId, successor);
            }
        });
    }
}
