package io.shardgate.backup;

import io.shardgate.backup.format.CheckpointName;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.backup.store.ArchiveCall;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Reads every object that a restorable point needs, each once, and collects the failures. */
public final class ArchiveVerifier {
    private static final int MAX_PROBLEM_COUNT = 100;

    private final ClusterArchive archive;
    private final LongConsumer progressListener;
    private final Set<String> problems = new LinkedHashSet<>();
    private long objectCount;

    /** {@code points} are the restorable ones. Each problem names an object. */
    public record Result(List<PointName> points, long objectCount, List<String> problems) {}

    private record LongestChain(ChainReader reader, PointName lastPoint) {}

    private ArchiveVerifier(ClusterArchive archive, LongConsumer progressListener) {
        this.archive = archive;
        this.progressListener = progressListener;
    }

    /** {@code progressListener} receives the number of objects that were read. */
    public static Result verifyArchive(ClusterArchive archive, LongConsumer progressListener) throws IOException {
        return new ArchiveVerifier(archive, progressListener).verifyPoints();
    }

    private Result verifyPoints() throws IOException {
        List<PointName> allNames = archive.listPoints();
        findDeletedPoints(allNames);
        List<PointName> names = allNames.stream()
                .filter(name -> name.kind() != PointName.Kind.INCOMPLETE)
                .toList();
        Map<CheckpointName, LongestChain> chains = new LinkedHashMap<>();
        for (PointName name : names) {
            for (ShardChain chain :
                    readObject(name, () -> archive.readPoint(name).shards())) {
                ChainReader reader = new ChainReader(archive, chain);
                chains.merge(
                        reader.getCheckpointName(),
                        new LongestChain(reader, name),
                        (earlier, later) ->
                                chain.sequence() >= earlier.reader().chain().sequence() ? later : earlier);
            }
        }
        for (LongestChain chain : chains.values()) {
            verifyChain(chain.reader(), chain.lastPoint());
        }
        return new Result(names, objectCount, List.copyOf(problems));
    }

    /** Numbers are consecutive, and the retention deletes only the oldest points. It records them before it does. */
    private void findDeletedPoints(List<PointName> names) throws IOException {
        long firstKeptNumber = archive.readFirstKeptNumber();
        if (!names.isEmpty() && names.getFirst().number() > firstKeptNumber) {
            problems.add("the points from number=" + firstKeptNumber + " to before "
                    + names.getFirst().formatName() + " are missing, and have not expired");
        }
        for (int index = 1; index < names.size() && problems.size() < MAX_PROBLEM_COUNT; index++) {
            PointName previous = names.get(index - 1);
            if (names.get(index).number() > Math.max(firstKeptNumber, previous.number() + 1)) {
                problems.add("the points between " + previous.formatName() + " and "
                        + names.get(index).formatName() + " are missing");
            }
        }
    }

    private void verifyChain(ChainReader reader, PointName point) throws IOException {
        CheckpointName checkpoint = reader.getCheckpointName();
        int partCount = readObject(point, () -> archive.readIndex(checkpoint).firstKeys())
                .size();
        for (int partIndex : IntStream.range(0, partCount).toArray()) {
            readObject(point, () -> archive.readPart(checkpoint, partIndex));
        }
        for (ChainReader.SegmentSlice slice : callArchive(point, () -> reader.listSlices(checkpoint.sequence()))) {
            readObject(point, () -> reader.readSlice(slice));
        }
    }

    private <T> List<T> readObject(PointName point, ArchiveCall<List<T>> read) throws IOException {
        progressListener.accept(++objectCount);
        return callArchive(point, read);
    }

    /** A failure is no problem if a running backup has deleted {@code point} meanwhile. */
    private <T> List<T> callArchive(PointName point, ArchiveCall<List<T>> call) throws IOException {
        try {
            return problems.size() < MAX_PROBLEM_COUNT ? call.callArchive() : List.of();
        } catch (IOException e) {
            if (archive.listPoints().contains(point)) {
                problems.add(String.valueOf(e.getMessage()));
            }
            return List.of();
        }
    }
}
