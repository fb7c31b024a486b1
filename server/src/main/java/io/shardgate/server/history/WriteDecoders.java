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
import io.shardgate.protocol.Slots;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Decodes the writes of a feed, which may begin between a long value's chunks and its write. */
final class WriteDecoders {
    /** The write that is being decoded. */
    private record Position(PointName point, ShardChain chain, long sequence) {}

    private final ClusterArchive archive;
    private final BiPredicate<Integer, byte[]> keyFilter;
    private final Map<Integer, ChangeDecoder> decoders = new HashMap<>();
    private @Nullable Position position;
    private @Nullable ArchivedRows chunkSource;

    /** {@code keyFilter} gets a shard ID and a key. */
    WriteDecoders(ClusterArchive archive, BiPredicate<Integer, byte[]> keyFilter) {
        this.archive = archive;
        this.keyFilter = keyFilter;
    }

    /** Returns null unless the write has changed a key that the filter accepts, or has committed a transaction with such a home. May throw {@link UnarchivedChunkException}. */
    @Nullable
    DecodedWrite decodeWrite(PointName point, ShardChain chain, ArchivedWrite write, WriteTime time) {
        int shardId = chain.shardId();
        position = new Position(point, chain, write.sequence());
        chunkSource = null;
        List<RowChange> rowChanges = ShardWrite.decodePayload(write.payload()).changes();
        List<KeyChange> changes = new ArrayList<>();
        Map<byte[], byte[]> otherKeysByTag = new TreeMap<>(Arrays::compareUnsigned);
        for (KeyChange change : decoders.computeIfAbsent(shardId, _ -> new ChangeDecoder(this::loadChunk))
                .decodeEntry(write.sequence(), rowChanges)) {
            if (keyFilter.test(shardId, change.key())) {
                changes.add(change);
            } else {
                otherKeysByTag.putIfAbsent(Slots.getHashTag(change.key()), change.key());
            }
        }
        LoggedTransaction transaction = LoggedTransaction.findTransaction(rowChanges);
        if (changes.isEmpty()
                && !(transaction != null && transaction.isHome() && keyFilter.test(shardId, transaction.homeKey()))) {
            return null;
        }
        int slot = Slots.computeSlot(
                changes.isEmpty()
                        ? requireNonNull(transaction).homeKey()
                        : changes.getFirst().key());
        return new DecodedWrite(
                shardId,
                write.sequence(),
                time,
                LoggedRequestIds.listRequestIds(write.sequence(), rowChanges),
                changes,
                otherKeysByTag.values().stream()
                        .filter(key -> Slots.computeSlot(key) == slot)
                        .toList(),
                transaction);
    }

    private byte[] loadChunk(byte[] key) {
        Position write = requireNonNull(position);
        try {
            if (chunkSource == null) {
                chunkSource =
                        new ArchivedRows(archive, findChainBefore(write), RowTables.getTagPrefix(key), Long.MAX_VALUE);
            }
            byte[] chunk = chunkSource.getRow(key);
            if (chunk == null) {
                throw new UnarchivedChunkException();
            }
            return chunk;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Returns a chain that ends just before {@code write}. The checkpoint of the write's own point may be later than that. */
    private ShardChain findChainBefore(Position write) throws IOException {
        long number = write.point().number();
        List<PointName> names = archive.listPoints(number - 1).stream()
                .filter(name -> name.number() <= number)
                .toList();
        if (!names.contains(write.point())) {
            throw new IOException("the archive is unmounted, or no longer has point="
                    + write.point().formatName());
        }
        for (PointName name : names.reversed()) {
            for (ShardChain chain : archive.readPoint(name).shards()) {
                if (ShardIds.containsShard(chain.shardId(), write.chain().shardId())
                        && chain.firstSequence() < write.sequence()) {
                    ShardChain start = chain.passToDescendant(write.chain().shardId());
                    return new ShardChain(
                            start.shardId(),
                            start.firstSequence(),
                            write.sequence() - 1,
                            write.chain().lostRanges(),
                            start.checkpoint(),
                            0);
                }
            }
        }

        throw new UnarchivedChunkException();
    }
}
