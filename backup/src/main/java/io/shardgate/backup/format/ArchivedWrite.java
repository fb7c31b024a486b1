package io.shardgate.backup.format;

/**
 * A committed write in a segment.
 *
 * @param timeMillis the uploader's clock, which only release 0.3.0 reads; it is no evidence of the write's time
 * @param payload the write's log entry
 */
public record ArchivedWrite(long sequence, long timeMillis, byte[] payload) {}
