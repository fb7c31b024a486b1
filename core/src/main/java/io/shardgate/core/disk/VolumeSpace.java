package io.shardgate.core.disk;

/**
 * The space of the file system that holds a data directory. journal/disk-space.md explains the thresholds.
 *
 * @param freeBytes what any process of this user may still allocate
 * @param reserveBytes the node's preallocated reserve, less what its unflushed rows will take; may be negative
 * @param storeBytes the size of the node's open stores
 * @param backlog by how many level-0 files the compactions of the slowest store are behind
 * @param releasedBytes what the reserve lacks of its full size
 */
public record VolumeSpace(
        long freeBytes, long totalBytes, long reserveBytes, long storeBytes, int backlog, long releasedBytes) {
    /** Describes a volume whose reserve has its full size. */
    public VolumeSpace(long freeBytes, long totalBytes, long reserveBytes, long storeBytes, int backlog) {
        this(freeBytes, totalBytes, reserveBytes, storeBytes, backlog, 0);
    }

    /** Describes a volume without a reserve and without stores. */
    public VolumeSpace(long freeBytes, long totalBytes) {
        this(freeBytes, totalBytes, 0, 0, 0);
    }

    /** Returns the value of {@code freeBytes} below which data must not grow, so that compactions still fit and the reserve can return. */
    public long getMinFreeBytes() {
        long marginBytes = Math.min(totalBytes / 10, Math.min((512L << 20) + storeBytes / 16, 16L << 30));
        // Level 0 is compacted in one step, which must still fit when the writes end.
        return marginBytes + marginBytes / 4 * Math.min(backlog, 6) + releasedBytes;
    }

    /** Returns the space that further log entries could take. */
    public long getAvailableBytes() {
        return freeBytes + reserveBytes;
    }

    /** Returns the value of {@link #getAvailableBytes} below which not even deletions are logged. */
    public long getMinAvailableBytes() {
        return Math.min(totalBytes / 80, Math.min((4L << 20) + storeBytes / 32, 64L << 20));
    }
}
