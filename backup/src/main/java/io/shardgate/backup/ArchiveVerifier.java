package io.shardgate.backup;

import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ArchivedCheckpoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.format.SegmentName;
import io.shardgate.backup.store.ArchiveCall;
import io.shardgate.core.message.MoveMessage.SequenceRange;
import io.shardgate.protocol.ShardIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads every object that a restore or the feed of a listed point needs, each once, and collects the failures. */
public final class ArchiveVerifier {
    private static final int MAX_PROBLEM_COUNT = 100;

    private final ClusterArchive archive;
    private final LongConsumer progressListener;
    private final Set<String> problems = new LinkedHashSet<>();
    private final Map<History, LongestChain> chains = new LinkedHashMap<>();

    /** The names of the segments and checkpoints that were read for one root shard and its descendants. */
    private final Set<Record> readNames = new HashSet<>();

    private final Map<Integer, PointName> lastSuspectPoints = new TreeMap<>();
    private final Set<PointName> expiredPoints = new HashSet<>();
    private long objectCount;

    /** {@code points} are the restorable ones. Each problem names an object or a point. */
    public record Result(List<PointName> points, long objectCount, List<String> problems) {}

    /** Each chain of one history is a prefix of the longest. */
    private record History(
            int shardId, long firstSequence, @Nullable ArchivedCheckpoint checkpoint, List<SequenceRange> lostRanges) {}

    /** The chain's objects must exist until {@code lastPoint} expires. With {@code mayHaveGaps}, some were never uploaded. */
    private record LongestChain(ShardChain chain, PointName lastPoint, boolean mayHaveGaps) {
        int getRootId() {
            return ShardIds.getRootId(chain.shardId());
        }
    }

    private ArchiveVerifier(ClusterArchive archive, LongConsumer progressListener) {
        this.archive = archive;
        this.progressListener = progressListener;
    }

    /** {@code progressListener} receives the number of objects that were read. */
    public static Result verifyArchive(ClusterArchive archive, LongConsumer progressListener) throws IOException {
        return new ArchiveVerifier(archive, progressListener).verifyPoints();
    }

    private Result verifyPoints() throws IOException {
        MissingPoints.findMissingEnd(archive).ifPresent(problems::add);
        List<PointName> names = archive.listPoints();
        findDeletedPoints(names);
        collectChains(names);
        for (List<LongestChain> relatedChains : chains.values().stream()
                .collect(Collectors.groupingBy(LongestChain::getRootId, TreeMap::new, Collectors.toList()))
                .values()) {
            readNames.clear();
            for (LongestChain chain : relatedChains) {
                verifyChain(chain);
            }
        }
        if (problems.size() >= MAX_PROBLEM_COUNT) {
            problems.add("the check has stopped after " + problems.size() + " problems");
        }
        lastSuspectPoints.forEach((shardId, name) -> problems.add(SuspectPoints.describeDifference(shardId, name)));
        problems.addAll(SuspectPoints.listConflictReasons(archive, 0, Long.MAX_VALUE));
        return new Result(
                names.stream()
                        .filter(name -> name.kind() != PointName.Kind.INCOMPLETE)
                        .toList(),
                objectCount,
                List.copyOf(problems));
    }

    private void collectChains(List<PointName> names) throws IOException {
        RestorePoint previous = null;
        for (int index = 0; index < names.size(); index++) {
            PointName name = names.get(index);
            RestorePoint point = readObject(name, () -> List.of(archive.readPoint(name))).stream()
                    .findFirst()
                    .orElse(null);
            if (point != null) {
                point.shards().forEach(chain -> addChain(chain, name, false));
                if (previous != null) {
                    PointName previousName = names.get(index - 1);
                    point.listDifferencesSince(previous)
                            .forEach(difference -> lastSuspectPoints.put(difference.shardId(), previousName));
                }
                point.shards().stream()
                        .filter(ShardChain::hasSuspectCheckpoint)
                        .forEach(chain -> lastSuspectPoints.put(chain.shardId(), name));
                if (previous != null && previous.backupId() == point.backupId() && hasSolePredecessor(names, index)) {
                    addWritesBeforeCheckpoints(previous, names.get(index - 1), point);
                }
            }
            previous = point;
        }
        if (previous != null) {
            addDifferencesAfterStop(previous, names.getLast());
        }
    }

    /** See {@link SuspectPoints#recordDifferences}. */
    private void addDifferencesAfterStop(RestorePoint lastPoint, PointName lastName) throws IOException {
        MissingPoints.findIntactRecord(archive).stream()
                .filter(recorded -> recorded.getNumber() >= lastName.number())
                .flatMap(recorded -> recorded.differences().stream())
                .filter(difference -> !lastPoint.differences().contains(difference))
                .forEach(difference -> lastSuspectPoints.put(difference.shardId(), lastName));
    }

    private static boolean hasSolePredecessor(List<PointName> names, int index) {
        long previousNumber = names.get(index).number() - 1;
        return names.get(index - 1).number() == previousNumber
                && (index < 2 || names.get(index - 2).number() < previousNumber);
    }

    /** The feed needs the writes from a point to the next one's checkpoint. A chain that begins after a gap has no checkpoint. */
    private void addWritesBeforeCheckpoints(RestorePoint previous, PointName previousName, RestorePoint point) {
        Map<Integer, Long> sequences =
                previous.shards().stream().collect(Collectors.toMap(ShardChain::shardId, ShardChain::sequence));
        for (ShardChain chain : point.shards()) {
            long sequence = ShardIds.streamPath(chain.shardId())
                    .filter(sequences::containsKey)
                    .mapToLong(sequences::get)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
            if (chain.checkpoint() != null && sequence < chain.firstSequence()) {
                // Release 0.3.0 may have failed to write the point that shows the gap.
                addChain(
                        new ShardChain(chain.shardId(), sequence, chain.firstSequence(), chain.lostRanges(), null, 0),
                        previousName,
                        point.retention() == null);
            }
        }
    }

    private void addChain(ShardChain chain, PointName point, boolean mayHaveGaps) {
        chains.merge(
                new History(chain.shardId(), chain.firstSequence(), chain.checkpoint(), chain.lostRanges()),
                new LongestChain(chain, point, mayHaveGaps),
                (earlier, later) -> chain.sequence() >= earlier.chain().sequence() ? later : earlier);
    }

    /** Numbers are consecutive, and the retention deletes only the oldest points. It records them before it does. */
    private void findDeletedPoints(List<PointName> names) throws IOException {
        long firstKeptNumber = archive.readFirstKeptNumber();
        if (!names.isEmpty() && names.getFirst().number() > firstKeptNumber) {
            problems.add("the points from number=" + firstKeptNumber + " to before "
                    + names.getFirst().formatName() + " are missing, and have not expired");
        }
        MissingPoints.streamGaps(names, firstKeptNumber)
                .limit(Math.max(0, MAX_PROBLEM_COUNT - problems.size()))
                .forEach(problems::add);
    }

    private void verifyChain(LongestChain longest) throws IOException {
        ShardChain chain = longest.chain();
        PointName point = longest.lastPoint();
        ChainReader reader = new ChainReader(archive, chain);
        if (chain.checkpoint() != null) {
            CheckpointName checkpoint = reader.getCheckpointName();
            verifyOnce(checkpoint, point, () -> {
                int partCount = readObject(
                                point, () -> archive.readIndex(checkpoint).firstKeys())
                        .size();
                for (int partIndex : IntStream.range(0, partCount).toArray()) {
                    readObject(point, () -> archive.readPart(checkpoint, partIndex));
                }
                return List.of();
            });
        }
        List<SegmentName> gaps = new ArrayList<>();
        for (ChainReader.SegmentSlice slice : callArchive(
                point,
                () -> reader.selectExistingSlices(
                        reader.listSegments(chain.firstSequence()), chain.firstSequence(), gaps::add))) {
            verifyOnce(slice.segment(), point, () -> readObject(point, () -> reader.readSlice(slice)));
        }
        for (SegmentName gap : longest.mayHaveGaps() ? List.<SegmentName>of() : gaps) {
            recordFailure(point, archive.createMissingException(gap.formatPath()));
        }
    }

    /** A later point may need an object whose failure was ignored. */
    private void verifyOnce(Record name, PointName point, ArchiveCall<?> check) throws IOException {
        if (!readNames.contains(name)) {
            check.callArchive();
            if (!expiredPoints.contains(point)) {
                readNames.add(name);
            }
        }
    }

    private <T> List<T> readObject(PointName point, ArchiveCall<List<T>> read) throws IOException {
        progressListener.accept(++objectCount);
        return callArchive(point, read);
    }

    private <T> List<T> callArchive(PointName point, ArchiveCall<List<T>> call) throws IOException {
        try {
            return problems.size() < MAX_PROBLEM_COUNT ? call.callArchive() : List.of();
        } catch (IOException e) {
            recordFailure(point, e);
            return List.of();
        }
    }

    /** A failure is no problem if a running backup has expired and deleted {@code point} meanwhile. */
    private void recordFailure(PointName point, IOException failure) throws IOException {
        if (problems.size() >= MAX_PROBLEM_COUNT || expiredPoints.contains(point)) {
            return;
        }
        if (point.number() < archive.readFirstKeptNumber() && !archive.hasPoint(point)) {
            expiredPoints.add(point);
        } else {
            problems.add(String.valueOf(failure.getMessage()));
        }
    }
}
