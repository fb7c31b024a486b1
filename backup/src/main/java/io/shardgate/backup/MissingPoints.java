package io.shardgate.backup;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.LastPoint;
import io.shardgate.backup.format.PointName;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes the restore points that the archive has had, and that were deleted without having expired. */
public final class MissingPoints {
    private MissingPoints() {}

    /** Returns why the last listed point may not be the newest one. */
    public static Optional<String> findMissingEnd(ClusterArchive archive) throws IOException {
        try {
            Optional<LastPoint> recorded = archive.findRecordedLastPoint();
            return recorded.isPresent()
                            && archive.listPoints(recorded.get().getNumber()).isEmpty()
                    ? Optional.of("the newest points are missing, up to "
                            + recorded.get().pointName())
                    : Optional.empty();
        } catch (DamagedArchiveException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the record of the newest point, unless it is absent or damaged. */
    public static Optional<LastPoint> findIntactRecord(ClusterArchive archive) throws IOException {
        try {
            return archive.findRecordedLastPoint();
        } catch (DamagedArchiveException _) {
            return Optional.empty();
        }
    }

    /** Returns the gaps in and after {@code names} that may have had a later point than {@code selected} at or before {@code time}. */
    public static List<String> listGapsAfter(
            ClusterArchive archive, List<PointName> names, PointName selected, Instant time) throws IOException {
        if (time.equals(selected.getTime())) {
            return List.of();
        }
        int startIndex = names.indexOf(selected);
        int endIndex = startIndex;
        while (endIndex < names.size() - 1 && !names.get(endIndex).getTime().isAfter(time)) {
            endIndex++;
        }
        Optional<String> missingEnd =
                names.get(endIndex).getTime().isAfter(time) ? Optional.empty() : findMissingEnd(archive);
        return Stream.concat(
                        streamGaps(names.subList(startIndex, endIndex + 1), archive.readFirstKeptNumber()),
                        missingEnd.stream())
                .toList();
    }

    static Stream<String> streamGaps(List<PointName> names, long firstKeptNumber) {
        return IntStream.range(1, names.size())
                .filter(index -> names.get(index).number()
                        > Math.max(firstKeptNumber, names.get(index - 1).number() + 1))
                .mapToObj(index -> "the points between " + names.get(index - 1).formatName() + " and "
                        + names.get(index).formatName() + " are missing");
    }
}
