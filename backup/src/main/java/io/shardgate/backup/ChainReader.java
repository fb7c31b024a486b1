package io.shardgate.backup;

import static java.util.Objects.requireNonNull;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads exactly the writes of one chain's history, from segments that may overlap or belong to abandoned histories. Thread-safe. */
public record ChainReader(ClusterArchive archive, ShardChain chain) {
    /** The writes of {@code segment} after {@code previousSequence}, up to {@code lastSequence}. */
    public record SegmentSlice(SegmentName segment, long previousSequence, long lastSequence) {}

    /** Requires a chain with a checkpoint. */
    public CheckpointName getCheckpointName() {
        RestorePoint.ArchivedCheckpoint checkpoint = requireNonNull(chain.checkpoint());
        return new CheckpointName(
                ShardIds.getAncestorId(chain.shardId(), checkpoint.ancestorLevel()),
                chain.firstSequence(),
                checkpoint.checkpointId());
    }

    /** Returns the slices from {@code previousSequence} to the chain's end, or throws if a segment is missing. */
    public List<SegmentSlice> listSlices(long previousSequence) throws IOException {
        return previousSequence >= chain.sequence()
                ? List.of()
                : selectSlices(listSegments(previousSequence), previousSequence);
    }

    /** Includes the segments of the shard's ancestors, whose writes precede its own. */
    public List<SegmentName> listSegments(long previousSequence) throws IOException {
        List<SegmentName> segments = new ArrayList<>();
        for (int shardId : ShardIds.streamPath(chain.shardId()).toArray()) {
            segments.addAll(0, archive.listSegments(shardId, previousSequence));
        }
        return segments;
    }

    /** Like {@link #listSlices}, from {@code segments} that were listed earlier. */
    public List<SegmentSlice> selectSlices(List<SegmentName> segments, long previousSequence) throws IOException {
        List<SegmentName> gaps = new ArrayList<>();
        List<SegmentSlice> slices = selectExistingSlices(segments, previousSequence, gaps::add);
        if (!gaps.isEmpty()) {
            throw archive.createMissingException(gaps.getFirst().formatPath());
        }
        return slices;
    }

    /** Like {@link #selectSlices}, but passes each missing range to {@code gapListener}, and continues after it. */
    public List<SegmentSlice> selectExistingSlices(
            List<SegmentName> segments, long previousSequence, Consumer<SegmentName> gapListener) {
        List<SegmentSlice> slices = new ArrayList<>();
        long sequence = chain.skipLostRanges(previousSequence);
        for (SegmentName segment : segments.stream()
                .sorted(Comparator.comparingLong(SegmentName::previousSequence))
                .toList()) {
            long lastSequence = Math.min(chain.findKeptSequence(segment.lastSequence()), chain.sequence());
            if (lastSequence <= Math.max(sequence, segment.previousSequence())) {
                continue;
            } else if (segment.previousSequence() > sequence) {
                gapListener.accept(new SegmentName(chain.shardId(), sequence, segment.previousSequence()));
                sequence = segment.previousSequence();
            }
            slices.add(new SegmentSlice(segment, sequence, lastSequence));
            sequence = chain.skipLostRanges(lastSequence);
        }
        if (sequence < chain.sequence()) {
            gapListener.accept(new SegmentName(chain.shardId(), sequence, chain.sequence()));
        }
        return slices;
    }

    public List<ArchivedWrite> readSlice(SegmentSlice slice) throws IOException {
        return archive.readSegment(slice.segment()).stream()
                .filter(write ->
                        slice.previousSequence() < write.sequence() && write.sequence() <= slice.lastSequence())
                .toList();
    }
}
