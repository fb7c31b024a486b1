package io.shardgate.core.disk;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Files that were taken out of use, and are kept until {@link Disk#deleteQuarantine} is called.
 *
 * @param name unique among the existing quarantines of the disk; it may be reused after its deletion
 * @param storeId the store that the files were, or null if they were all files of the node
 */
public record Quarantine(String name, @Nullable StoreId storeId, String reason, long byteCount) {
    /** Starts the reason of a store that is readable, but differs from the group's other copies. It is part of stored data. */
    public static final String DIFFERENT_CONTENT = "different content";

    /** The reason of a quarantine whose creation a crash or an I/O error interrupted. */
    public static final String UNKNOWN_REASON = "the reason was not recorded";

    private static final String SEQUENCE_PREFIX = "; committedSequence=";
    private static final Pattern SEQUENCE_PATTERN = Pattern.compile(SEQUENCE_PREFIX + "([0-9]{1,18})$");

    /** Returns the reason to store for a quarantine that holds no write after {@code committedSequence}. */
    public static String appendSequence(String reason, long committedSequence) {
        return reason + SEQUENCE_PREFIX + committedSequence;
    }

    /** Returns the sequence of {@link #appendSequence}. A store that could not be opened has none. */
    public OptionalLong findSequence() {
        Matcher matcher = SEQUENCE_PATTERN.matcher(reason);
        return matcher.find() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    /** Returns whether the files may hold writes that no other copy has. */
    public boolean hasDifferentContent() {
        return reason.startsWith(DIFFERENT_CONTENT) || reason.equals(UNKNOWN_REASON);
    }
}
