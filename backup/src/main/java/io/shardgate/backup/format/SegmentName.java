package io.shardgate.backup.format;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names the consecutive writes of a shard after {@code previousSequence}. Names sort by {@code lastSequence}. */
public record SegmentName(int shardId, long previousSequence, long lastSequence) {
    private static final Pattern PATTERN = Pattern.compile("(\\d{19})-after-(\\d{19})");

    static Optional<SegmentName> parseName(int shardId, String name) {
        return Optional.of(PATTERN.matcher(name))
                .filter(Matcher::matches)
                .map(match -> new SegmentName(
                        shardId, Long.parseUnsignedLong(match.group(2)), Long.parseUnsignedLong(match.group(1))));
    }

    static String formatDirectory(int shardId) {
        return "shards/" + shardId + "/segments";
    }

    public String formatPath() {
        return formatDirectory(shardId) + "/" + formatName();
    }

    String formatName() {
        return ClusterArchive.formatNumber(lastSequence) + "-after-" + ClusterArchive.formatNumber(previousSequence);
    }
}
