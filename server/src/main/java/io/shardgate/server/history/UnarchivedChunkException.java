package io.shardgate.server.history;

/** A write uses a long value whose first chunks were logged before the backup began, or in a gap. The archive is not damaged. */
final class UnarchivedChunkException extends RuntimeException {
    private static final long serialVersionUID = 1;
}
