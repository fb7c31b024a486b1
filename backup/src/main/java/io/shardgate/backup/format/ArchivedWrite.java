package io.shardgate.backup.format;

/**
 * A committed write in a segment.
 *
 * @param timeMillis the uploader's clock soon after it learned of the commit
 * @param payload the write's log entry
 */
public record ArchivedWrite(long sequence, long timeMillis, byte[] payload) {}
