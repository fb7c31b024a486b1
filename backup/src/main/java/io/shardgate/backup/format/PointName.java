package io.shardgate.backup.format;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a {@link RestorePoint}.
 *
 * @param number one above that of the point which this one continues, or of a later, deleted one. A change of coordinator can use a number twice
 * @param timeMillis the time of the cut
 */
public record PointName(long number, long timeMillis, Kind kind) {
    /** How long after a point's time the coordinator accepts a group's cut. */
    public static final long CUT_TIMEOUT_MILLIS = 1_000;

    private static final Pattern PATTERN =
            Pattern.compile("(\\d{19})-(\\d{1,18})\\.(consistent|inconsistent|incomplete)");

    public enum Kind {
        /** A state that the cluster had at one instant (P8). */
        CONSISTENT,
        /** Each shard is at a state that it had, but at different times. */
        INCONSISTENT,
        /** Some shard lacks a checkpoint. */
        INCOMPLETE
    }

    public static Optional<PointName> parseName(String name) {
        return Optional.of(PATTERN.matcher(name))
                .filter(Matcher::matches)
                .map(match -> new PointName(
                        Long.parseUnsignedLong(match.group(1)),
                        Long.parseLong(match.group(2)),
                        Kind.valueOf(match.group(3).toUpperCase(Locale.ROOT))));
    }

    /**
     * Returns the last of {@code names}, which are in the order of their numbers, at or before {@code time}.
     *
     * @throws IOException if a wrong clock has left that undecidable. The exact time of a point always selects it
     */
    public static Optional<PointName> findLastAt(List<PointName> names, Instant time) throws IOException {
        int exactIndex = names.stream().map(PointName::getTime).toList().lastIndexOf(time);
        if (exactIndex >= 0) {
            return Optional.of(names.get(exactIndex));
        }
        List<PointName> earlierNames = listLeadingBefore(names, time);
        for (PointName name : names.subList(earlierNames.size(), names.size()).reversed()) {
            if (name.getTime().isBefore(time)) {
                throw new IOException("the archive cannot tell which restore point precedes time=" + time
                        + ", because a wrong clock has dated point=" + name.number + " before point="
                        + names.get(earlierNames.size()).number + "; give the exact time of a point, such as "
                        + (earlierNames.isEmpty() ? "" : earlierNames.getLast().getTime() + " or the later point's ")
                        + name.getTime());
            }
        }
        return earlierNames.reversed().stream().findFirst();
    }

    /** Returns {@code names} up to the first one that is not before {@code time}. */
    public static List<PointName> listLeadingBefore(List<PointName> names, Instant time) {
        return names.stream().takeWhile(name -> name.getTime().isBefore(time)).toList();
    }

    /**
     * Returns the last of {@code names} that has no write from after the time of {@code name}, which is one of them. The groups
     * cut a point that is not consistent after its time, but before the time of the next point.
     */
    public static Optional<PointName> findLastCutBy(List<PointName> names, PointName name) {
        return name.isConsistent()
                ? Optional.of(name)
                : names.subList(0, names.indexOf(name)).reversed().stream().findFirst();
    }

    /** Returns an upper bound of the time of each write in the point at {@code index} of {@code names}. */
    public static long computeCutEndMillis(List<PointName> names, int index) {
        PointName name = names.get(index);
        if (name.isConsistent()) {
            return name.timeMillis;
        }
        // The next round has not begun before this one's cut ended. Only a paused coordinator exceeds the timeout.
        return index + 1 < names.size()
                ? Math.max(name.timeMillis, names.get(index + 1).timeMillis)
                : name.timeMillis + CUT_TIMEOUT_MILLIS;
    }

    public Instant getTime() {
        return Instant.ofEpochMilli(timeMillis);
    }

    public String formatName() {
        return ClusterArchive.formatNumber(number) + "-" + timeMillis + "."
                + kind.name().toLowerCase(Locale.ROOT);
    }

    public boolean isConsistent() {
        return kind == Kind.CONSISTENT;
    }
}
