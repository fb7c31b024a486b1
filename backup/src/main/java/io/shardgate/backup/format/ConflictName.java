package io.shardgate.backup.format;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the points that have writes which another cluster with the same ID has never had. Names sort by {@code lastNumber}. */
public record ConflictName(long firstNumber, long lastNumber) {
    /** The {@code lastNumber} until an operator has declared one of the clusters the archive's writer. */
    public static final long UNRESOLVED = Long.MAX_VALUE;

    private static final Pattern PATTERN = Pattern.compile("(\\d{19})-from-(\\d{19})(?:\\.copy)?");

    static Optional<ConflictName> parseName(String name) {
        return Optional.of(PATTERN.matcher(name))
                .filter(Matcher::matches)
                .map(match -> new ConflictName(
                        Long.parseUnsignedLong(match.group(2)), Long.parseUnsignedLong(match.group(1))));
    }

    public boolean isUnresolved() {
        return lastNumber == UNRESOLVED;
    }

    public boolean overlapsPoints(long fromNumber, long toNumber) {
        return firstNumber <= toNumber && fromNumber <= lastNumber;
    }

    public String describeProblem() {
        return isUnresolved()
                ? "two copies of the cluster's directories have run, and the points from number=" + firstNumber
                        + " on have the writes of only one. Stop the copy, and run 'backup stop' and 'backup start' in"
                        + " the original"
                : "the points from number=" + firstNumber + " to number=" + lastNumber
                        + " have the writes of another copy of the cluster's directories than the later points";
    }

    /** Nothing else shows a conflict, so it has two objects. */
    List<String> formatNames() {
        String name = ClusterArchive.formatNumber(lastNumber) + "-from-" + ClusterArchive.formatNumber(firstNumber);
        return List.of(name, name + ".copy");
    }
}
