package io.shardgate.backup;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads an archive's writes point by point, and each shard's in order. It announces every range that it cannot deliver. */
public final class WriteFeed {
    private static final int MAX_LISTED_SEGMENT_COUNT = 512;

    private final ClusterArchive archive;
    private final Listener listener;
    private final Map<Integer, Long> deliveredSequences = new HashMap<>();

    /** The highest delivered sequence of each split shard's descendants. */
    private final Map<Integer, Long> descendantSequences = new HashMap<>();

    /** The end of each shard's last opened chain. It exceeds the delivered sequence if the caller has left writes in the cursor. */
    private final Map<Integer, Long> openedSequences = new HashMap<>();

    private final Set<Loss> announcedLosses = new HashSet<>();
    private final Map<Integer, List<SegmentName>> listedSegments = new HashMap<>();

    private long progressDigest;

    private record Loss(int shardId, SequenceRange range) {}

    /** Receives the events of the shard of {@code chain}. The last writes of a split shard reach each child, and may be of any of its slots. */
    public interface Listener {
        void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) throws IOException;

        /** The writes after {@code previousSequence} were undone if {@code isLost}, whether or not they were delivered, or else never archived. */
        void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                throws IOException;
    }

    public interface LossListener {
        void handleLoss(int shardId, long previousSequence, long lastSequence) throws IOException;
    }

    /** The undelivered writes of one chain. A point's segments may exceed the heap together, so it holds its own softly. */
    public final class ChainCursor {
        private final PointName point;
        private final ChainReader reader;
        private final List<ChainReader.SegmentSlice> slices;
        private SoftReference<List<ArchivedWrite>> loadedWrites = new SoftReference<>(null);
        private int sliceIndex;
        private int writeIndex;

        /** The writes between the slice before this index and the chain's first sequence are missing, unless it is 0. */
        private int gapIndex;

        private ChainCursor(PointName point, ChainReader reader, List<ChainReader.SegmentSlice> slices) {
            this.point = point;
            this.reader = reader;
            this.slices = slices;
        }

        public long getLastSequence() {
            return reader.chain().sequence();
        }

        /** Returns the next write, or null once the whole chain counts as delivered. */
        public @Nullable ArchivedWrite peekWrite() throws IOException {
            for (; sliceIndex < slices.size(); sliceIndex++) {
                List<ArchivedWrite> writes = loadSlice();
                if (writeIndex < writes.size()) {
                    return writes.get(writeIndex);
                }
                if (sliceIndex + 1 == gapIndex) {
                    announceGap(point, reader.chain(), slices.get(sliceIndex).lastSequence());
                }
                writeIndex = 0;
                loadedWrites.clear();
            }
            ShardChain chain = reader.chain();
            if (getDeliveredSequence(chain.shardId()) < chain.sequence()) {
                setDeliveredSequence(chain.shardId(), chain.sequence());
            }
            return null;
        }

        /** Delivers the result of {@link #peekWrite}, which must not be null. */
        public void deliverWrite() throws IOException {
            ArchivedWrite write = requireNonNull(peekWrite());
            listener.handleWrite(point, reader.chain(), write);
            setDeliveredSequence(reader.chain().shardId(), write.sequence());
            writeIndex++;
        }

        public void visitUndeliveredWrites(Consumer<ArchivedWrite> visitor) throws IOException {
            if (peekWrite() != null) {
                loadSlice().stream().skip(writeIndex).forEach(visitor);
                for (ChainReader.SegmentSlice slice : slices.subList(sliceIndex + 1, slices.size())) {
                    reader.readSlice(slice).forEach(visitor);
                }
            }
        }

        private List<ArchivedWrite> loadSlice() throws IOException {
            List<ArchivedWrite> writes = loadedWrites.get();
            if (writes == null) {
                writes = reader.readSlice(slices.get(sliceIndex));
                loadedWrites = new SoftReference<>(writes);
            }
            return writes;
        }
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

    /** Makes the progress digest cover {@code chains}, which are those of one point. Only these may be read until the next call. */
    public void resetProgressDigest(List<ShardChain> chains) {
        progressDigest = chains.stream()
                .mapToLong(chain -> hashProgress(chain.shardId(), getDeliveredSequence(chain.shardId())))
                .sum();
    }

    /** Returns a hash of the delivered sequences. Two feeds with equal digests in one point have passed the same writes. */
    public long getProgressDigest() {
        return progressDigest;
    }

    /** Forgets every position, so that the next chain of {@code shardId} is read from {@code sequence}, even an earlier one. */
    public void restartShard(int shardId, long sequence) {
        deliveredSequences.clear();
        descendantSequences.clear();
        openedSequences.clear();
        setDeliveredSequence(shardId, sequence);
    }

    /**
     * Returns to the last sequence that {@code chain} has in common with {@code formerChain}, which is of another copy of the cluster,
     * and passes the delivered writes after it to {@code lossListener}.
     */
    public void rewindChain(ShardChain formerChain, ShardChain chain, LossListener lossListener) throws IOException {
        long commonSequence = Stream.concat(formerChain.lostRanges().stream(), chain.lostRanges().stream())
                .filter(range -> !formerChain.lostRanges().contains(range)
                        || !chain.lostRanges().contains(range))
                .mapToLong(range -> range.firstRefused() - 1)
                .reduce(Math.min(formerChain.sequence(), chain.sequence()), Math::min);
        for (Map.Entry<Integer, Long> delivered : new TreeMap<>(deliveredSequences).entrySet()) {
            if (ShardIds.haveCommonSlots(delivered.getKey(), formerChain.shardId())
                    && ShardIds.haveCommonSlots(delivered.getKey(), chain.shardId())
                    && delivered.getValue() > commonSequence) {
                lossListener.handleLoss(delivered.getKey(), commonSequence, delivered.getValue());
                deliveredSequences.put(delivered.getKey(), commonSequence);
            }
        }
        descendantSequences.clear();
        Map.copyOf(deliveredSequences).forEach(this::setDeliveredSequence);
        openedSequences.keySet().removeIf(shardId -> ShardIds.haveCommonSlots(shardId, formerChain.shardId()));
        announcedLosses.clear();
        listedSegments.clear();
    }

    /** Delivers the writes that {@code chain}, which is one of {@code point}, adds to the delivered ones. A failed call may be repeated. */
    public void readChain(PointName point, ShardChain chain) throws IOException {
        ChainCursor cursor = openChain(point, chain);
        while (cursor.peekWrite() != null) {
            cursor.deliverWrite();
        }
    }

    /** Like {@link #readChain}, but only announces the losses and gaps, and leaves the writes to the cursor. */
    public ChainCursor openChain(PointName point, ShardChain chain) throws IOException {
        ChainReader reader = new ChainReader(archive, chain);
        long deliveredSequence = getDeliveredSequence(chain.shardId());
        if (deliveredSequence >= chain.sequence()) {
            return new ChainCursor(point, reader, List.of());
        }
        for (SequenceRange range : chain.lostRanges()) {
            if (range.firstRefused() <= deliveredSequence && deliveredSequence <= range.last()) {
                announceLoss(point, chain.shardId(), range, deliveredSequence);
            } else if (deliveredSequence < range.firstRefused() && !range.isRestart()) {
                announceOnce(point, new Loss(chain.shardId(), range), range.first(), range.last());
            }
        }
        ChainCursor cursor = createCursor(point, reader, chain.findKeptSequence(deliveredSequence));
        openedSequences.put(chain.shardId(), chain.sequence());
        return cursor;
    }

    /** A child continues its ancestor, and a parent its descendants if a forced recovery has undone their splits. */
    public long getDeliveredSequence(int shardId) {
        return ShardIds.streamPath(shardId)
                .mapToLong(id -> deliveredSequences.getOrDefault(id, 0L))
                .reduce(descendantSequences.getOrDefault(shardId, 0L), Math::max);
    }

    private void setDeliveredSequence(int shardId, long sequence) {
        progressDigest += hashProgress(shardId, sequence) - hashProgress(shardId, getDeliveredSequence(shardId));
        deliveredSequences.put(shardId, sequence);
        for (int id = ShardIds.getParentId(shardId); id != ShardIds.NO_SHARD; id = ShardIds.getParentId(id)) {
            descendantSequences.merge(id, sequence, Math::max);
        }
    }

    private static long hashProgress(int shardId, long sequence) {
        return new SplittableRandom(new SplittableRandom(shardId).nextLong() + sequence).nextLong();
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
        // A feed that was resumed after a split knows an ancestor's end only from its segments.
        for (int ancestorId : IntStream.concat(
                        IntStream.of(shardId), lastSequences.keySet().stream().mapToInt(id -> id))
                .flatMap(id -> ShardIds.streamPath(id).skip(1))
                .toArray()) {
            if (!lastSequences.containsKey(ancestorId)) {
                archive.listSegments(ancestorId, range.firstRefused() - 1).stream()
                        .filter(segment -> segment.previousSequence() < deliveredSequence)
                        .forEach(segment -> lastSequences.merge(ancestorId, segment.lastSequence(), Math::max));
            }
        }
        lastSequences.replaceAll((_, sequence) -> Math.min(sequence, deliveredSequence));
        // A forced recovery may also have lost writes that were never archived.
        lastSequences.put(shardId, range.isRestart() ? deliveredSequence : range.last());
        for (Map.Entry<Integer, Long> last : lastSequences.entrySet()) {
            if (last.getValue() >= range.firstRefused()) {
                announceOnce(point, new Loss(last.getKey(), range), range.firstRefused(), last.getValue());
            }
        }
    }

    private void announceOnce(PointName point, Loss loss, long firstSequence, long lastSequence) throws IOException {
        if (announcedLosses.contains(loss)) {
            return;
        }
        listener.handleGap(point, loss.shardId(), firstSequence - 1, lastSequence, true);
        // The shard has kept writes with these sequences, but they may differ from the archived ones.
        long lastKeptSequence = Math.min(lastSequence, loss.range().first() - 1);
        if (firstSequence <= lastKeptSequence) {
            listener.handleGap(point, loss.shardId(), firstSequence - 1, lastKeptSequence, false);
        }
        announcedLosses.add(loss);
    }

    /** One listing decides the cursor, because segments may arrive meanwhile. Only one that the chain itself needs is missing by damage. */
    private ChainCursor createCursor(PointName point, ChainReader reader, long previousSequence) throws IOException {
        ShardChain chain = reader.chain();
        List<SegmentName> segments = listSegments(reader, previousSequence);
        List<SegmentName> gaps = new ArrayList<>();
        List<ChainReader.SegmentSlice> existing = reader.selectExistingSlices(segments, previousSequence, gaps::add);
        if (gaps.isEmpty()) {
            return new ChainCursor(point, reader, existing);
        }
        List<ChainReader.SegmentSlice> chainSlices =
                reader.selectSlices(segments, Math.max(previousSequence, chain.firstSequence()));
        List<ChainReader.SegmentSlice> waitingSlices = existing.stream()
                .filter(slice -> slice.lastSequence() <= gaps.getFirst().previousSequence()
                        && slice.lastSequence() < chain.firstSequence()
                        && hasWaitingWrites(chain.shardId()))
                .toList();
        if (waitingSlices.isEmpty()) {
            announceGap(point, chain, previousSequence);
        }
        ChainCursor cursor = new ChainCursor(
                point,
                reader,
                Stream.concat(waitingSlices.stream(), chainSlices.stream()).toList());
        cursor.gapIndex = waitingSlices.size();
        return cursor;
    }

    /** Returns whether an earlier point had undelivered writes. Delivered ones that are lost do not count. */
    private boolean hasWaitingWrites(int shardId) {
        return ShardIds.streamPath(shardId)
                .anyMatch(id -> openedSequences.getOrDefault(id, 0L) > getDeliveredSequence(shardId));
    }

    private void announceGap(PointName point, ShardChain chain, long previousSequence) throws IOException {
        listener.handleGap(point, chain.shardId(), previousSequence, chain.firstSequence(), false);
        setDeliveredSequence(chain.shardId(), chain.firstSequence());
    }

    /** Returns the cached listing if it reaches the chain's end without a gap. */
    private List<SegmentName> listSegments(ChainReader reader, long previousSequence) throws IOException {
        int shardId = reader.chain().shardId();
        List<SegmentName> segments = listedSegments.getOrDefault(shardId, List.of());
        List<SegmentName> gaps = new ArrayList<>();
        List<ChainReader.SegmentSlice> _ = reader.selectExistingSlices(segments, previousSequence, gaps::add);
        if (!gaps.isEmpty()) {
            segments = reader.listSegments(previousSequence);
            listedSegments.put(
                    shardId, segments.stream().limit(MAX_LISTED_SEGMENT_COUNT).toList());
        }
        return segments;
    }
}
