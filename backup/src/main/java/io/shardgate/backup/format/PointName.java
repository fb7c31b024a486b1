package io.shardgate.backup.format;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a {@link RestorePoint}.
 *
 * @param number one above that of the point which this one continues. A change of coordinator can use a number twice
 * @param timeMillis the coordinator's clock at the cut
 */
public record PointName(long number, long timeMillis, Kind kind) {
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

    public static Optional<PointName> findLastAt(List<PointName> names, Instant time) {
        return names.reversed().stream()
                .filter(name -> !Instant.ofEpochMilli(name.timeMillis).isAfter(time))
                .findFirst();
    }

    public String formatName() {
        return ClusterArchive.formatNumber(number) + "-" + timeMillis + "."
                + kind.name().toLowerCase(Locale.ROOT);
    }

    public boolean isConsistent() {
        return kind == Kind.CONSISTENT;
    }
}
