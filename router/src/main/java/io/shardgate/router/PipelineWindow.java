package io.shardgate.router;

/**
 * Limits the unfinished commands of all ordered connections of one router. As their total grows, each connection may have
 * fewer, down to one. The excess then waits in the clients' sockets, where no timeout or admission limit refuses it.
 */
public final class PipelineWindow {
    private static final int MAX_COMMAND_COUNT = 4_096;
    private static final long MAX_BYTES = 32 << 20;

    /** Deep pipelines get only a part of the window, so those that wait for a failed group leave room for short ones. */
    private static final int DEEP_PIPELINE_DIVISOR = 2;

    private static final int SHORT_PIPELINE_COMMAND_COUNT = 16;
    private static final long SHORT_PIPELINE_BYTES = 64 << 10;

    private int commandCount;
    private long byteCount;

    /** {@code deltaBytes} covers the requests and their expected replies. */
    public void addCommands(int deltaCount, long deltaBytes) {
        commandCount += deltaCount;
        byteCount += deltaBytes;
    }

    /** Returns whether a connection with that many unfinished commands and bytes may add a command. */
    public boolean hasCapacity(int connectionCommandCount, long connectionBytes) {
        boolean isShort =
                connectionCommandCount < SHORT_PIPELINE_COMMAND_COUNT && connectionBytes < SHORT_PIPELINE_BYTES;
        int divisor = isShort ? 1 : DEEP_PIPELINE_DIVISOR;
        return connectionCommandCount == 0
                || (commandCount * divisor < MAX_COMMAND_COUNT && byteCount * divisor < MAX_BYTES);
    }
}
