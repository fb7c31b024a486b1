package io.shardgate.storage.log;

import io.shardgate.core.disk.VolumeSpace;
import io.shardgate.storage.runtime.StorageSettings;

/**
 * The limits on a member's log. They follow the space that the log could take on its volume, which is the free space plus
 * the log itself, so deleting log does not raise them again. See journal/log-retention.md.
 *
 * @param logBytes the present size of the log
 */
public record LogBudget(StorageSettings settings, VolumeSpace space, long logBytes) {
    /** A restart replays this much in a few seconds. */
    private static final long MAX_REPLAY_BYTES = 96 << 20;

    /** Returns the limit of the log that is kept for a lagging or dead follower. It never uses the reserved space. */
    public long getFollowerPinBytes() {
        return Math.min(getRebuildPinBytes(), settings.pinnedLogBytes());
    }

    /** Returns the limit of the log that is kept for a running follower which has to copy its stores before it takes entries. */
    public long getRebuildPinBytes() {
        return Math.max(0, (logBytes + space.freeBytes() - space.getMinFreeBytes()) / 2);
    }

    /** Returns the limit of the log that a move pins. It is never 0, because a move is how a full volume gets space. */
    public long getMovePinBytes() {
        return Math.clamp((logBytes + space.freeBytes()) / 4, getFollowerPinBytes(), settings.pinnedLogBytes());
    }

    /** Returns the size of the log that is kept although no member needs it now. */
    public long getKeptBytes() {
        return getRetainedBytes() / 2;
    }

    /** Returns the length of log behind which a store is flushed, which bounds what a restart replays. */
    public long getReplayBytes() {
        return Math.min(getRetainedBytes(), MAX_REPLAY_BYTES);
    }

    public boolean isSpaceLow() {
        return space.freeBytes() < space.getMinFreeBytes();
    }

    /** Returns whether a log that must not be discarded has to stop growing. {@code unmeasuredBytes} were appended after {@code space}. */
    public boolean isExhausted(long unmeasuredBytes) {
        return space.freeBytes() - unmeasuredBytes < Math.min(space.getMinFreeBytes() / 2, logBytes);
    }

    private long getRetainedBytes() {
        return Math.min(settings.retainedLogBytes(), (logBytes + space.freeBytes()) / 8);
    }
}
