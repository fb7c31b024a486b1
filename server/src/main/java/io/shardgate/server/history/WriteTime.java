package io.shardgate.server.history;

import io.shardgate.storage.log.ShardWrite;

/**
 * The bounds of an instant between the start of a write and its acknowledgement, in Unix milliseconds. They are equal if the write's
 * log entry has a time. Otherwise they are the times of the restore points around it.
 */
public record WriteTime(long earliestMillis, long latestMillis) {
    /** Returns the time in {@code payload}, or else {@code pointBounds}. */
    static WriteTime readTime(byte[] payload, WriteTime pointBounds) {
        long timeMillis = ShardWrite.readTimeMillis(payload);
        return timeMillis == ShardWrite.NO_TIME ? pointBounds : new WriteTime(timeMillis, timeMillis);
    }

    public boolean isExact() {
        return earliestMillis == latestMillis;
    }

    /** Returns false if the write certainly began before {@code timeMillis}. */
    public boolean mayBeSince(long timeMillis) {
        return earliestMillis >= timeMillis || latestMillis > timeMillis;
    }
}
