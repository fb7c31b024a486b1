package io.shardgate.storage.backup;

import static io.shardgate.storage.runtime.NodeContext.SECOND;
import static java.util.Objects.requireNonNull;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.store.ArchiveCall;
import io.shardgate.backup.store.ObjectStore;
import io.shardgate.core.message.BackupMessage.DownloadReply;
import io.shardgate.core.message.BackupMessage.DownloadRequest;
import io.shardgate.core.message.ControlMessage.ShardLoss;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.ClockSequences;
import io.shardgate.core.topology.RestoreSource;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds a member's stores from an archive, a few at once, before its group's first term. A restart keeps the complete ones. */
final class MemberDownload {
    private static final long RETRY_DELAY_NANOS = SECOND;
    private static final int MAX_CONCURRENT_SHARD_COUNT = 4;

    /** The tails are empty during a restore, so their memory is free for the downloaded objects. */
    private static final long TAIL_BYTES_PER_SHARD = 20 << 20;

    final NodeContext context;
    final MemberData data;
    private final ObjectStore.Factory stores;
    private final ArrayDeque<ShardChain> remainingChains = new ArrayDeque<>();
    private final List<ShardLoss> restoredShards = new ArrayList<>();
    private final SequencedMap<Object, String> problemsByCall = new LinkedHashMap<>();
    private @Nullable DownloadRequest request;
    private long byteCount;

    /** Reads from the archive on a worker thread. */
    interface ArchiveReader<T> {
        T readFrom(ClusterArchive archive) throws IOException;
    }

    MemberDownload(NodeContext context, MemberData data, ObjectStore.Factory stores) {
        this.context = context;
        this.data = data;
        this.stores = stores;
    }

    /** The requests of one cluster differ only in their URL. */
    void handleRequest(Peer sender, DownloadRequest newRequest) {
        boolean isFirst = request == null;
        request = newRequest;
        if (isFirst) {
            PointName name =
                    PointName.parseName(newRequest.source().pointName()).orElseThrow();
            Set<Integer> shardIds = Set.copyOf(newRequest.shardIds());
            readArchive(archive -> archive.readPoint(name), point -> {
                point.shards().stream()
                        .filter(chain -> shardIds.contains(chain.shardId()))
                        .forEach(remainingChains::add);
                int shardCount = Math.clamp(
                        context.settings().tailBytes() / TAIL_BYTES_PER_SHARD, 1, MAX_CONCURRENT_SHARD_COUNT);
                IntStream.range(0, shardCount).forEach(_ -> startNextShard(newRequest.clockSequence()));
            });
        }
        String problem =
                problemsByCall.isEmpty() ? "" : problemsByCall.firstEntry().getValue();
        sender.sendMessage(new DownloadReply(
                newRequest.clusterId(),
                data.member().getIncarnation(),
                List.copyOf(restoredShards),
                byteCount,
                hasSpace() ? problem : "the volume of the data directory is full"));
    }

    /** Once the group has a term, its members copy any missing store from each other. */
    boolean isCancelled() {
        return data.member().getTerm() > 0;
    }

    boolean hasSpace() {
        return !data.log().getBudget().isSpaceLow();
    }

    void countBytes(long appliedBytes) {
        byteCount += appliedBytes;
    }

    void scheduleRetry(Runnable task) {
        context.environment().scheduleTask(RETRY_DELAY_NANOS, task);
    }

    /** Repeats a failed call, so that the download continues once the archive is reachable or repaired. */
    <T> void readArchive(ArchiveReader<T> reader, Consumer<T> callback) {
        if (isCancelled()) {
            return;
        }
        RestoreSource source = requireNonNull(request).source();
        ArchiveCall.startCall(
                context.environment(),
                () -> reader.readFrom(new ClusterArchive(stores.openStore(source.url()), source.clusterId())),
                result -> {
                    problemsByCall.remove(reader);
                    callback.accept(result);
                },
                reason -> {
                    problemsByCall.put(reader, reason);
                    scheduleRetry(() -> readArchive(reader, callback));
                });
    }

    private void startNextShard(long clockSequence) {
        ShardChain chain = remainingChains.poll();
        if (chain == null) {
            return;
        }
        // The archived cluster may have continued after the point, and clients may still hold its key versions.
        long sequence = ClockSequences.computeNextSequence(
                chain.sequence() + ClockSequences.SKIPPED_SEQUENCE_COUNT, clockSequence);
        List<SequenceRange> lostRanges = new ArrayList<>(chain.lostRanges());
        lostRanges.add(SequenceRange.createRestartRange(chain.sequence(), sequence));
        context.environment().deferTask(new ShardDownload(this, chain, sequence, () -> {
            restoredShards.add(new ShardLoss(chain.shardId(), lostRanges));
            startNextShard(clockSequence);
        })::startDownload);
    }
}
