package io.shardgate.server.history;

import io.shardgate.backup.WriteFeed;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's part names one key of each other slot, which several hash tags may share. This finds those in the entry with
 * that side's intent or decision, which precedes every part that applies the transaction.
 */
final class TradeSides {
    private static final int MAX_CACHED_COUNT = 8;

    /** The writes that {@code point} adds to a shard. */
    private record Interval(PointName point, int shardId) {}

    private final ClusterArchive archive;
    private final long baseNumber;
    private final SequencedMap<PointName, RestorePoint> points = new LinkedHashMap<>();

    /** The keys of each entry, by the row key of its intent or decision. */
    private final SequencedMap<Interval, Map<ByteBuffer, List<byte[]>>> keysByInterval = new LinkedHashMap<>();

    private final Map<ByteBuffer, List<byte[]>> collectedKeys = new HashMap<>();
    private final WriteFeed feed;
    private List<PointName> names = List.of();
    private @Nullable String missingSide;

    /** The search ends with the writes of the point {@code baseName}. */
    TradeSides(ClusterArchive archive, PointName baseName, RestorePoint basePoint) {
        this.archive = archive;
        this.baseNumber = baseName.number();
        feed = new WriteFeed(archive, basePoint, new WriteFeed.Listener() {
            @Override
            public void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) {
                collectKeys(ShardWrite.decodePayload(write.payload()).changes());
            }

            @Override
            public void handleGap(PointName point, int shardId, long previous, long last, boolean isLost) {}
        });
    }

    /** Describes the first side that {@link #addSharingTags} has not found. */
    Optional<String> findMissingSide() {
        return Optional.ofNullable(missingSide);
    }

    /** Returns {@code write}, which is at {@code position}, with a key of each hash tag of the other sides. */
    DecodedWrite addSharingTags(FeedPosition position, DecodedWrite write) throws IOException {
        LoggedTransaction part = write.transaction();
        if (part == null) {
            return write;
        }
        Map<ByteBuffer, byte[]> keysByTag = new LinkedHashMap<>();
        for (byte[] sideKey : part.otherKeys()) {
            List<byte[]> keys = findKeys(position, part.attemptId(), sideKey);
            if (keys == null && missingSide == null) {
                missingSide = "the archive lacks the side with key=" + Arguments.quoteArgument(sideKey)
                        + " of the trade with sequence=" + write.sequence() + ", which may have other hash tags";
            }
            Stream.concat(Stream.of(sideKey), Stream.ofNullable(keys).flatMap(List::stream))
                    .filter(key -> Slots.computeSlot(key) == Slots.computeSlot(sideKey))
                    .forEach(key -> keysByTag.putIfAbsent(ByteBuffer.wrap(Slots.getHashTag(key)), key));
        }
        return new DecodedWrite(
                write.shardId(),
                write.sequence(),
                write.time(),
                write.requestIds(),
                write.changes(),
                write.otherKeys(),
                new LoggedTransaction(
                        part.attemptId(), part.isHome(), part.homeKey(), List.copyOf(keysByTag.values())));
    }

    /** The first consistent point with the part has every side, and the search goes back from there. */
    private @Nullable List<byte[]> findKeys(FeedPosition position, byte[] attemptId, byte[] sideKey)
            throws IOException {
        int slot = Slots.computeSlot(sideKey);
        List<ByteBuffer> rowKeys = List.of(
                ByteBuffer.wrap(TransactionRows.createIntentKey(slot, attemptId)),
                ByteBuffer.wrap(TransactionRows.createDecisionKey(slot, attemptId)));
        for (int index = findConsistentIndex(position);
                index > 0 && names.get(index).number() >= baseNumber;
                index--) {
            Map<ByteBuffer, List<byte[]>> keysByRow = readInterval(names.get(index - 1), names.get(index), sideKey);
            for (ByteBuffer rowKey : rowKeys) {
                if (keysByRow.containsKey(rowKey)) {
                    return keysByRow.get(rowKey);
                }
            }
        }
        return null;
    }

    private int findConsistentIndex(FeedPosition position) throws IOException {
        if (names.stream().noneMatch(position::isInPoint)) {
            names = archive.listPoints(baseNumber - 1);
        }
        int index = 0;
        while (index < names.size() - 1
                && !(names.get(index).isConsistent() && position.isCoveredBy(names.get(index)))) {
            index++;
        }
        return index;
    }

    private Map<ByteBuffer, List<byte[]>> readInterval(PointName previousName, PointName name, byte[] key)
            throws IOException {
        try {
            ShardChain chain =
                    readPoint(name).findChainOfKey(archive.clusterId(), key).orElse(null);
            if (chain == null) {
                return Map.of();
            }
            Interval interval = new Interval(name, chain.shardId());
            Map<ByteBuffer, List<byte[]>> keysByRow = keysByInterval.get(interval);
            if (keysByRow == null) {
                long previousSequence = readPoint(previousName)
                        .findChainOfKey(archive.clusterId(), key)
                        .map(ShardChain::sequence)
                        .orElse(0L);
                collectedKeys.clear();
                feed.restartShard(chain.shardId(), previousSequence);
                feed.readChain(name, chain);
                keysByRow = Map.copyOf(collectedKeys);
                addToCache(keysByInterval, interval, keysByRow);
            }
            return keysByRow;
        } catch (DamagedArchiveException _) {
            // The tag's own keys do not need another shard's objects.
            return Map.of();
        }
    }

    private RestorePoint readPoint(PointName name) throws IOException {
        RestorePoint point = points.get(name);
        if (point == null) {
            point = archive.readPoint(name);
            addToCache(points, name, point);
        }
        return point;
    }

    private void collectKeys(List<RowChange> changes) {
        Map<ByteBuffer, byte[]> keysByTag = new LinkedHashMap<>();
        List<ByteBuffer> rowKeys = new ArrayList<>();
        for (RowChange change : changes) {
            if (change.key()[0] == RowTables.TRANSACTIONS && change.kind() == RowChange.Kind.PUT) {
                rowKeys.add(ByteBuffer.wrap(change.key()));
            } else if (change.key()[0] == RowTables.HEADS && change.kind() != RowChange.Kind.DISCARD_RANGE) {
                byte[] key = RowKeys.copyKeyName(change.key());
                keysByTag.putIfAbsent(ByteBuffer.wrap(Slots.getHashTag(key)), key);
            }
        }
        rowKeys.forEach(rowKey -> collectedKeys.putIfAbsent(rowKey, List.copyOf(keysByTag.values())));
    }

    private static <K, V> void addToCache(SequencedMap<K, V> cache, K key, V value) {
        cache.put(key, value);
        if (cache.size() > MAX_CACHED_COUNT) {
            cache.pollFirstEntry();
        }
    }
}
