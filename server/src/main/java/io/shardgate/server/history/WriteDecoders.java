package io.shardgate.server.history;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.idempotency.LoggedRequestIds;
import io.shardgate.commands.keyspace.ChangeDecoder;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.ShardIds;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Decodes the writes of a feed, which may begin between a long value's chunks and its write. */
public final class WriteDecoders {
    private final ClusterArchive archive;
    private final BiPredicate<Integer, byte[]> keyFilter;
    private final Map<Integer, ChangeDecoder> decoders = new HashMap<>();
    private final Map<Integer, PointName> pointsByShardId = new HashMap<>();
    private @Nullable ArchivedRows chunkSource;

    /** {@code keyFilter} gets a shard ID and a key. */
    public WriteDecoders(ClusterArchive archive, BiPredicate<Integer, byte[]> keyFilter) {
        this.archive = archive;
        this.keyFilter = keyFilter;
    }

    /** Returns nothing if the write has changed no key that the filter accepts. */
    public Optional<DecodedWrite> decodeWrite(PointName point, int shardId, ArchivedWrite write) {
        pointsByShardId.put(shardId, point);
        chunkSource = null;
        List<RowChange> rowChanges = ShardWrite.decodePayload(write.payload()).changes();
        List<KeyChange> changes = decoders
                .computeIfAbsent(shardId, _ -> new ChangeDecoder(key -> loadChunk(shardId, key)))
                .decodeEntry(write.sequence(), rowChanges)
                .stream()
                .filter(change -> keyFilter.test(shardId, change.key()))
                .toList();
        return changes.isEmpty()
                ? Optional.empty()
                : Optional.of(new DecodedWrite(
                        shardId,
                        write.sequence(),
                        write.timeMillis(),
                        LoggedRequestIds.listRequestIds(rowChanges),
                        changes,
                        LoggedTransaction.findTransaction(rowChanges)));
    }

    /** The current point's checkpoint may be from after the value's deletion, so the preceding point is searched too. */
    private byte[] loadChunk(int shardId, byte[] key) {
        long number = requireNonNull(pointsByShardId.get(shardId)).number();
        try {
            byte[] chunk = chunkSource == null ? null : chunkSource.getRow(key);
            Iterator<PointName> names = chunk != null
                    ? Collections.emptyIterator()
                    : archive.listPoints(number - 1).stream()
                            .filter(name -> name.number() <= number)
                            .iterator();
            while (chunk == null && names.hasNext()) {
                for (ShardChain chain : archive.readPoint(names.next()).shards()) {
                    if (ShardIds.containsShard(chain.shardId(), shardId)) {
                        chunkSource = new ArchivedRows(archive, chain, RowTables.getTagPrefix(key));
                        chunk = chunkSource.getRow(key);
                    }
                }
            }
            if (chunk == null) {
                throw new IOException("the archive lacks the start of a long value of shardId=" + shardId + " in point="
                        + number + "; begin at a later time");
            }
            return chunk;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
