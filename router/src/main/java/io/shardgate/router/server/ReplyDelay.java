package io.shardgate.router.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.router.connection.ClientConnection;
import io.shardgate.transport.NettyEnvironment;

/**
 * Withholds the first replies of a long pipeline of writes while its rest is arriving. The client may have closed its socket
 * already. A reply would then reset the connection, and the client's kernel would discard the writes that it has not sent.
 */
final class ReplyDelay {
    /** A shorter pipeline fits in TCP's initial window, so none of it waits in the client's kernel. */
    private static final long MIN_PIPELINE_BYTES = 8 << 10;

    /** Less than a stall, after which a client may have given up. */
    private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(400);

    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** The rest of an incomplete request may need a round trip. */
    private static final int MAX_SILENT_CHECKS_INSIDE_REQUEST = 20;

    private final NettyEnvironment environment;
    private final ClientConnection connection;
    private final RequestReader input;
    private final ReplyBuffer output;
    private final ConnectionTimer timer;
    private long pipelineStartNanos;
    private long pipelineStartOffset;
    private int silentCheckCount;
    private boolean isBeforeFirstReply;

    ReplyDelay(
            NettyEnvironment environment,
            ClientConnection connection,
            RequestReader input,
            ReplyBuffer output,
            Runnable serviceRequest) {
        this.environment = environment;
        this.connection = connection;
        this.input = input;
        this.output = output;
        timer = new ConnectionTimer(environment, serviceRequest);
    }

    /** Reports input on an idle connection, before the reader has it. */
    void recordPipelineStart() {
        isBeforeFirstReply = !connection.isMultiplexed();
        pipelineStartNanos = environment.getNanoTime();
        pipelineStartOffset = input.getReceivedBytes();
        silentCheckCount = 0;
    }

    /** Returns whether replies would be withheld now, so that the connection should read ahead. */
    boolean isActive() {
        return isBeforeFirstReply
                && input.hasUnparsedInput()
                && connection.hasPipelinedWrite()
                && input.getReceivedBytes() - pipelineStartOffset >= MIN_PIPELINE_BYTES
                && silentCheckCount < (input.hasQueuedInput() ? 1 : MAX_SILENT_CHECKS_INSIDE_REQUEST)
                && output.getBufferedBytes() == 0
                && environment.getNanoTime() - pipelineStartNanos < MAX_DELAY_NANOS;
    }

    /** Returns true if the caller must not flush now. The connection is then serviced again. */
    boolean deferFlush() {
        if (!isActive()) {
            isBeforeFirstReply &= !output.hasUnsentBytes();
            return false;
        }
        if (!timer.isSet()) {
            long startReceivedBytes = input.getReceivedBytes();
            timer.scheduleTask(
                    CHECK_INTERVAL_NANOS,
                    () -> silentCheckCount = input.getReceivedBytes() == startReceivedBytes ? silentCheckCount + 1 : 0);
        }
        return true;
    }
}
