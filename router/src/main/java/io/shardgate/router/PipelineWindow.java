package io.shardgate.router;

/**
 * Limits the unfinished commands of all ordered connections of one router. As their total grows, each connection may have
 * fewer, down to one. The excess then waits in the clients' sockets.
 */
public final class PipelineWindow {
    private static final int MAX_COMMAND_COUNT = 4_096;
    private static final long MAX_BYTES = 32 << 20;

    /** Deep pipelines get only a part of the window, so those that wait for a failed group leave room for short ones. */
    private static final int DEEP_PIPELINE_DIVISOR = 2;

    private static final int SHORT_PIPELINE_COMMAND_COUNT = 16;
    private static final long SHORT_PIPELINE_BYTES = 64 << 10;

    private int commandCount;

    /** The unanswered requests of those commands, one for each shard that a command names. */
    private int partCount;

    private long byteCount;

    /** {@code deltaBytes} covers the requests and their expected replies. */
    public void addCommands(int deltaCount, int deltaPartCount, long deltaBytes) {
        commandCount += deltaCount;
        partCount += deltaPartCount;
        byteCount += deltaBytes;
    }

    /** Returns whether a connection with that many unanswered parts and bytes may add a command. */
    public boolean hasCapacity(int connectionPartCount, long connectionBytes) {
        boolean isShort = connectionPartCount < SHORT_PIPELINE_COMMAND_COUNT && connectionBytes < SHORT_PIPELINE_BYTES;
        int usedCount = isShort ? commandCount : partCount;
        int divisor = isShort ? 1 : DEEP_PIPELINE_DIVISOR;
        return connectionPartCount == 0 || (usedCount * divisor < MAX_COMMAND_COUNT && byteCount * divisor < MAX_BYTES);
    }
}
