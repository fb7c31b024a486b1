package io.shardgate.backup;

import io.shardgate.backup.ChainReader.SegmentSlice;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that {@code chain} needs beyond those of the previous point. An archive that has returned to an earlier state may
 * have that point without them.
 *
 * @param previousSequence the previous point has the segments up to this sequence, or the chain begins there
 * @param uploadedSegments the names that the uploads have reported. They only save a listing, which reads a whole directory
 */
public record ChainExtension(
        ShardChain chain, long previousSequence, boolean hasNewCheckpoint, List<SegmentName> uploadedSegments) {

    /** Omits the {@code chains} that need no further object. {@code previousChains} are those of the point that they continue. */
    public static List<ChainExtension> listExtensions(
            List<ShardChain> previousChains, List<ShardChain> chains, List<SegmentName> uploadedSegments) {
        Map<Integer, ShardChain> previousByShardId =
                previousChains.stream().collect(Collectors.toMap(ShardChain::shardId, chain -> chain));
        Map<Integer, List<SegmentName>> segmentsByShardId =
                uploadedSegments.stream().collect(Collectors.groupingBy(SegmentName::shardId));
        List<ChainExtension> extensions = new ArrayList<>();
        for (ShardChain chain : chains) {
            List<Integer> pathIds = ShardIds.streamPath(chain.shardId()).boxed().toList();
            ShardChain previous = pathIds.stream()
                    .flatMap(shardId -> Stream.ofNullable(previousByShardId.get(shardId)))
                    .findFirst()
                    .orElse(null);
            long previousSequence =
                    previous != null && isContinuation(previous, chain) ? previous.sequence() : chain.firstSequence();
            boolean hasNewCheckpoint = isNewCheckpoint(previous, chain.checkpoint());
            if (hasNewCheckpoint || chain.skipLostRanges(previousSequence) < chain.sequence()) {
                extensions.add(new ChainExtension(
                        chain,
                        previousSequence,
                        hasNewCheckpoint,
                        pathIds.stream()
                                .flatMap(shardId -> segmentsByShardId.getOrDefault(shardId, List.of()).stream())
                                .toList()));
            }
        }
        return extensions;
    }

    /** Returns the description of a missing object. Reads no segment and no part. */
    public Optional<String> findMissingObject(ClusterArchive archive) throws IOException {
        ChainReader reader = new ChainReader(archive, chain);
        try {
            if (hasNewCheckpoint) {
                archive.requireCheckpoint(reader.getCheckpointName());
            }
            List<SegmentName> gaps = new ArrayList<>();
            List<SegmentName> segments =
                    reader.selectExistingSlices(uploadedSegments, previousSequence, gaps::add).stream()
                            .map(SegmentSlice::segment)
                            .toList();
            if (!gaps.isEmpty() || !archive.hasAllSegments(segments)) {
                List<SegmentSlice> _ = reader.listSlices(previousSequence);
            }
            return Optional.empty();
        } catch (DamagedArchiveException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** A new chain has no checkpoint in its first point. */
    private static boolean isContinuation(ShardChain previous, ShardChain chain) {
        return previous.sequence() <= chain.sequence()
                && (chain.checkpoint() != null
                        || (previous.checkpoint() == null && previous.firstSequence() == chain.firstSequence()));
    }

    private static boolean isNewCheckpoint(@Nullable ShardChain previous, @Nullable ArchivedCheckpoint checkpoint) {
        ArchivedCheckpoint previousCheckpoint = previous == null ? null : previous.checkpoint();
        return checkpoint != null
                && (previousCheckpoint == null || previousCheckpoint.checkpointId() != checkpoint.checkpointId());
    }
}
