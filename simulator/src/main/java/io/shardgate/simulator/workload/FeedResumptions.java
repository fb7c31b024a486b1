package io.shardgate.simulator.workload;

import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.protocol.ShardIds;
import io.shardgate.server.history.DecodedWrite;
import io.shardgate.server.history.FeedPosition;
import io.shardgate.server.history.HistoryReader;
import io.shardgate.server.history.WriteTime;
import io.shardgate.simulator.runtime.Coverage;
import io.shardgate.simulator.runtime.InvariantViolation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resumes the feed from each shard's first position in each point, after the archive has had time to change. The resumed reader must
 * deliver or announce each write that the first one has delivered after that position.
 */
final class FeedResumptions {
    private record PointShard(long pointNumber, long pointMillis, int shardId) {}

    private record CoveredRange(int shardId, long previousSequence, long lastSequence) {}

    private static final class RangeCollector implements HistoryReader.Listener {
        private final List<CoveredRange> ranges = new ArrayList<>();

        @Override
        public void handleEntry(
                FeedPosition position, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write) {
            ranges.add(new CoveredRange(position.shardId(), position.sequence() - 1, position.sequence()));
        }

        @Override
        public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
            ranges.add(new CoveredRange(shardId, previousSequence, lastSequence));
        }

        boolean hasWrite(FeedPosition position) {
            return ranges.stream()
                    .anyMatch(range -> range.previousSequence() < position.sequence()
                            && position.sequence() <= range.lastSequence()
                            && ShardIds.haveCommonSlots(range.shardId(), position.shardId()));
        }
    }

    private final ClusterArchive archive;
    private final Coverage coverage;

    /** Those that one reader has delivered since the last check. */
    private final List<FeedPosition> positions = new ArrayList<>();

    FeedResumptions(ClusterArchive archive, Coverage coverage) {
        this.archive = archive;
        this.coverage = coverage;
    }

    void addPosition(FeedPosition position) {
        positions.add(position);
    }

    void checkPositions(List<PointName> names) throws IOException {
        Set<PointShard> checkedShards = new HashSet<>();
        for (int index = 0; index < positions.size(); index++) {
            FeedPosition position = positions.get(index);
            if (checkedShards.add(new PointShard(position.pointNumber(), position.pointMillis(), position.shardId()))
                    && isWithinRetention(names, position)) {
                checkPosition(names, position, positions.subList(index + 1, positions.size()));
            }
        }
        positions.clear();
    }

    private boolean isWithinRetention(List<PointName> names, FeedPosition position) throws IOException {
        long firstKeptNumber = archive.readFirstKeptNumber();
        return names.stream()
                .filter(name -> firstKeptNumber <= name.number() && name.number() < position.pointNumber())
                .anyMatch(name -> name.number() == 1
                        || names.stream().allMatch(other -> other.number() != name.number() || other.isConsistent()));
    }

    private void checkPosition(List<PointName> names, FeedPosition position, List<FeedPosition> laterPositions) {
        coverage.countEvent("feed.checkedPosition");
        RangeCollector collector = new RangeCollector();
        HistoryReader reader;
        try {
            reader = HistoryReader.resumeAfterWrite(archive, names, position, null, collector);
            if (reader == null) {
                throw new InvariantViolation("EveryPositionResumes", position + " is refused");
            }
            reader.readNewPoints();
            reader.readWaitingWrites();
        } catch (IOException | UncheckedIOException e) {
            throw new InvariantViolation("EveryPositionResumes", position + ": " + e.getMessage(), e);
        }
        for (FeedPosition later : laterPositions) {
            if (!collector.hasWrite(later)) {
                throw new InvariantViolation("EveryPositionResumes", "a reader after " + position + " omits " + later);
            }
        }
    }
}
