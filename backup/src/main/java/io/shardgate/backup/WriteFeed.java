package io.shardgate.backup;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads an archive's writes point by point, and each shard's in order. It announces every range that it cannot deliver. */
public final class WriteFeed {
    private static final int MAX_LISTED_SEGMENT_COUNT = 512;

    private final ClusterArchive archive;
    private final Listener listener;
    private final Map<Integer, Long> deliveredSequences = new HashMap<>();

    /** The highest delivered sequence of each split shard's descendants. */
    private final Map<Integer, Long> descendantSequences = new HashMap<>();

    private final Set<Loss> announcedLosses = new HashSet<>();
    private final Map<Integer, List<SegmentName>> listedSegments = new HashMap<>();

    private record Loss(int shardId, SequenceRange range) {}

    /** Receives the events of the shard of {@code chain}. The last writes of a split shard reach each child, and may be of any of its slots. */
    public interface Listener {
        void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) throws IOException;

        /** The writes after {@code previousSequence} were delivered and then undone if {@code isLost}, or else never archived. */
        void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                throws IOException;
    }

    /** Begins after the writes of {@code basePoint}. */
    public WriteFeed(ClusterArchive archive, RestorePoint basePoint, Listener listener) {
        this(archive, List.of(basePoint), listener);
    }

    /** Begins after the writes that each of {@code basePoints} has. */
    public WriteFeed(ClusterArchive archive, List<RestorePoint> basePoints, Listener listener) {
        this.archive = archive;
        this.listener = listener;
        for (ShardChain chain : basePoints.getFirst().shards()) {
            long sequence = chain.sequence();
            for (RestorePoint otherPoint : basePoints.subList(1, basePoints.size())) {
                sequence = Math.min(sequence, findLowestSequence(otherPoint, chain.shardId()));
            }
            setDeliveredSequence(chain.shardId(), sequence);
        }
    }

    /** Skips what a feed had delivered when it was at {@code sequence} of {@code shardId} in {@code point}. */
    public void skipWrites(RestorePoint point, int shardId, long sequence) {
        point.shards().stream()
                .filter(chain -> chain.shardId() < shardId)
                .forEach(chain -> setDeliveredSequence(chain.shardId(), chain.sequence()));
        setDeliveredSequence(shardId, sequence);
    }

    /** Delivers the writes that {@code chain}, which is one of {@code point}, adds to the delivered ones. A failed call may be repeated. */
    public void readChain(PointName point, ShardChain chain) throws IOException {
        long deliveredSequence = getDeliveredSequence(chain.shardId());
        if (deliveredSequence >= chain.sequence()) {
            return;
        }
        for (SequenceRange range : chain.lostRanges()) {
            if (range.firstRefused() <= deliveredSequence && deliveredSequence <= range.last()) {
                announceLoss(point, chain.shardId(), range, deliveredSequence);
            }
        }
        ChainReader reader = new ChainReader(archive, chain);
        for (ChainReader.SegmentSlice slice : findSlices(point, reader, chain.findKeptSequence(deliveredSequence))) {
            for (ArchivedWrite write : reader.readSlice(slice)) {
                listener.handleWrite(point, chain, write);
                setDeliveredSequence(chain.shardId(), write.sequence());
            }
        }
        setDeliveredSequence(chain.shardId(), chain.sequence());
    }

    /** A child continues its ancestor, and a parent its descendants if a forced recovery has undone their splits. */
    public long getDeliveredSequence(int shardId) {
        return ShardIds.streamPath(shardId)
                .mapToLong(id -> deliveredSequences.getOrDefault(id, 0L))
                .reduce(descendantSequences.getOrDefault(shardId, 0L), Math::max);
    }

    private void setDeliveredSequence(int shardId, long sequence) {
        deliveredSequences.put(shardId, sequence);
        for (int id = ShardIds.getParentId(shardId); id != ShardIds.NO_SHARD; id = ShardIds.getParentId(id)) {
            descendantSequences.merge(id, sequence, Math::max);
        }
    }

    private static long findLowestSequence(RestorePoint point, int shardId) {
        return point.shards().stream()
                .filter(chain -> ShardIds.haveCommonSlots(chain.shardId(), shardId))
                .mapToLong(ShardChain::sequence)
                .min()
                .orElse(0);
    }

    /** Announces {@code range} for each shard under which a feed may have delivered one of its writes. */
    private void announceLoss(PointName point, int shardId, SequenceRange range, long deliveredSequence)
            throws IOException {
        Map<Integer, Long> lastSequences = new TreeMap<>(deliveredSequences);
        lastSequences.keySet().removeIf(id -> !ShardIds.haveCommonSlots(id, shardId));
        // A feed that was resumed after a split knows the ancestor's end only from its segments.
        for (int ancestorId : ShardIds.streamPath(shardId).skip(1).toArray()) {
            if (!lastSequences.containsKey(ancestorId)) {
                archive.listSegments(ancestorId, range.firstRefused() - 1).stream()
                        .filter(segment -> segment.previousSequence() < deliveredSequence)
                        .forEach(segment -> lastSequences.merge(ancestorId, segment.lastSequence(), Math::max));
            }
        }
        lastSequences.put(shardId, deliveredSequence);
        for (Map.Entry<Integer, Long> last : lastSequences.entrySet()) {
            Loss loss = new Loss(last.getKey(), range);
            if (last.getValue() >= range.firstRefused() && !announcedLosses.contains(loss)) {
                listener.handleGap(
                        point,
                        loss.shardId(),
                        range.firstRefused() - 1,
                        Math.min(last.getValue(), deliveredSequence),
                        true);
                announcedLosses.add(loss);
            }
        }
    }

    /** Only a segment that the chain itself needs is missing by damage. */
    private List<ChainReader.SegmentSlice> findSlices(PointName point, ChainReader reader, long previousSequence)
            throws IOException {
        ShardChain chain = reader.chain();
        try {
            return selectSlices(reader, previousSequence);
        } catch (DamagedArchiveException e) {
            if (previousSequence >= chain.firstSequence()) {
                throw e;
            }
        }
        // An unmounted directory lists nothing. A gap needs a second listing, between two reads that succeed.
        RestorePoint _ = archive.readPoint(point);
        try {
            return reader.listSlices(previousSequence);
        } catch (DamagedArchiveException e) {
            RestorePoint _ = archive.readPoint(point);
            listener.handleGap(point, chain.shardId(), previousSequence, chain.firstSequence(), false);
            setDeliveredSequence(chain.shardId(), chain.firstSequence());
            return selectSlices(reader, chain.firstSequence());
        }
    }

    private List<ChainReader.SegmentSlice> selectSlices(ChainReader reader, long previousSequence) throws IOException {
        int shardId = reader.chain().shardId();
        try {
            return reader.selectSlices(listedSegments.getOrDefault(shardId, List.of()), previousSequence);
        } catch (DamagedArchiveException outdatedListing) {
            List<SegmentName> segments = reader.listSegments(previousSequence);
            listedSegments.put(
                    shardId, segments.stream().limit(MAX_LISTED_SEGMENT_COUNT).toList());
            return reader.selectSlices(segments, previousSequence);
        }
    }
}
