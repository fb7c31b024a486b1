package io.shardgate.core.disk;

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

    /** Returns whether the files may hold writes that no other copy has. */
    public boolean hasDifferentContent() {
        return reason.startsWith(DIFFERENT_CONTENT) || (storeId != null && reason.equals(UNKNOWN_REASON));
    }
}
