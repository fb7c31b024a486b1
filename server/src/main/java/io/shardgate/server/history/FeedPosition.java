package io.shardgate.server.history;

import io.shardgate.backup.WriteFeed;
import io.shardgate.backup.format.PointName;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a write as a reader has delivered it.
 *
 * @param progressDigest {@link WriteFeed#getProgressDigest} before the write; 0 in a position of release 0.4.0 or 0.3.0
 */
public record FeedPosition(long pointNumber, long pointMillis, int shardId, long sequence, long progressDigest) {
    private static final Pattern PATTERN =
            Pattern.compile("(\\d{1,18})-(\\d{1,18}):(\\d{1,9}):(\\d{1,18})(?::m|:([0-9a-f]{16}))?");

    public static Optional<FeedPosition> parsePosition(String text) {
        return Optional.of(PATTERN.matcher(text))
                .filter(Matcher::matches)
                .map(match -> new FeedPosition(
                        Long.parseLong(match.group(1)),
                        Long.parseLong(match.group(2)),
                        Integer.parseInt(match.group(3)),
                        Long.parseLong(match.group(4)),
                        match.group(5) == null ? 0 : HexFormat.fromHexDigitsToLong(match.group(5))));
    }

    public String formatText() {
        return pointNumber + "-" + pointMillis + ":" + shardId + ":" + sequence + ":"
                + HexFormat.of().toHexDigits(progressDigest);
    }

    boolean isInPoint(PointName name) {
        return name.number() == pointNumber && name.timeMillis() == pointMillis;
    }

    /** Returns whether {@code name} is this write's point or a later one. Another point with the same number may precede the write. */
    boolean isCoveredBy(PointName name) {
        return isInPoint(name) || name.number() > pointNumber;
    }
}
