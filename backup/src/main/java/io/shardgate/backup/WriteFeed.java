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
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads an archive's writes point by point, and each shard's in order. It announces every range that it cannot deliver. */
public final class WriteFeed {
    private static final int MAX_LISTED_SEGMENT_COUNT = 512;

    private final ClusterArchive archive;
    private final Listener listener;
    private final Map<Integer, Long> deliveredSequences = new HashMap<>();
    private final Map<Integer, List<SegmentName>> listedSegments = new HashMap<>();

    /** Receives the events of the shard of {@code chain}. The last writes of a split shard reach each child, and may be of any of its slots. */
    public interface Listener {
        void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) throws IOException;

        /** The writes after {@code previousSequence} were delivered and then undone if {@code isLost}, or else never archived. */
        void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                throws IOException;
    }

    /** Begins after the writes of {@code basePoint}. */
    public WriteFeed(ClusterArchive archive, RestorePoint basePoint, Listener listener) {
        this.archive = archive;
        this.listener = listener;
        basePoint.shards().forEach(chain -> deliveredSequences.put(chain.shardId(), chain.sequence()));
    }

    /** Skips what a feed had delivered when it was at {@code sequence} of {@code shardId} in {@code point}. */
    public void skipWrites(RestorePoint point, int shardId, long sequence) {
        point.shards().stream()
                .filter(chain -> chain.shardId() < shardId)
                .forEach(chain -> deliveredSequences.put(chain.shardId(), chain.sequence()));
        deliveredSequences.put(shardId, sequence);
    }

    /** Delivers the writes that {@code chain}, which is one of {@code point}, adds to the delivered ones. */
    public void readChain(PointName point, ShardChain chain) throws IOException {
        long deliveredSequence = getDeliveredSequence(chain.shardId());
        if (deliveredSequence >= chain.sequence()) {
            return;
        }
        for (SequenceRange range : chain.lostRanges()) {
            if (range.firstRefused() <= deliveredSequence && deliveredSequence <= range.last()) {
                listener.handleGap(point, chain.shardId(), range.firstRefused() - 1, deliveredSequence, true);
            }
        }
        ChainReader reader = new ChainReader(archive, chain);
        for (ChainReader.SegmentSlice slice : findSlices(point, reader, chain.findKeptSequence(deliveredSequence))) {
            for (ArchivedWrite write : reader.readSlice(slice)) {
                listener.handleWrite(
                        point,
                        chain,
                        new ArchivedWrite(
                                write.sequence(), Math.min(write.timeMillis(), point.timeMillis()), write.payload()));
            }
        }
        deliveredSequences.put(chain.shardId(), chain.sequence());
    }

    /** A child continues its ancestor, and a parent its children if a forced recovery has undone their split. */
    private long getDeliveredSequence(int shardId) {
        return IntStream.concat(
                        ShardIds.streamPath(shardId),
                        ShardIds.listChildIds(shardId).stream().mapToInt(Integer::intValue))
                .mapToLong(id -> deliveredSequences.getOrDefault(id, 0L))
                .max()
                .orElseThrow();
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
            listener.handleGap(point, chain.shardId(), previousSequence, chain.firstSequence(), false);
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
