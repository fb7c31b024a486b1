package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.connection.OutputWait;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Queues the input of one connection, and passes its commands on as fast as the connection takes them. */
final class RequestReader {
    /** A request with more arguments is checked on a worker thread. */
    private static final int MAX_INLINE_ARGUMENT_COUNT = 8192;

    /** Input that no limit of the connection slows down, such as one request or MULTI, is parsed in parts of this size. */
    private static final long MAX_PARSED_BYTES_PER_ITERATION = 128 << 10;

    /** Each command of a connection that yields counts as this much input, so it starts 32 in one iteration. */
    private static final long YIELDING_COMMAND_BYTES = MAX_PARSED_BYTES_PER_ITERATION / 32;

    private static final String REQUEST_REFUSED_ERROR = "TRYAGAIN the router has no free memory for a large request";

    private final Environment environment;
    private final MemoryBudget budget;
    private final ClientConnection connection;
    private final ReplyBuffer output;
    private final OutputWait outputWait;
    private final Runnable progressListener;
    private final AuthenticationLimits authenticationLimits;
    private final RespRequestParser parser = new RespRequestParser();
    private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);
    private long queuedBytes;
    private long receivedBytes;
    private long parsedBytes;
    private long commandCount;
    private long iterationBytes;

    /** The size of the request that a worker thread is parsing, or 0. */
    private long workerRequestBytes;

    RequestReader(
            Environment environment,
            MemoryBudget budget,
            ClientConnection connection,
            ReplyBuffer output,
            Runnable progressListener) {
        this.environment = environment;
        this.budget = budget;
        this.connection = connection;
        this.output = output;
        outputWait = connection.createOutputWait();
        this.progressListener = progressListener;
        authenticationLimits = new AuthenticationLimits(budget);
    }

    /** Returns the memory of the input that the parser has not seen. */
    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns the number of commands that were parsed since the previous call. */
    long takeCommandCount() {
        long count = commandCount;
        commandCount = 0;
        return count;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    long getParsedBytes() {
        return parsedBytes;
    }

    /** Returns the heap size of the request that is being parsed. */
    long getRequestBytes() {
        return workerRequestBytes + parser.getBufferedBytes();
    }

    /** Returns the size of the incomplete request or of the open transaction, whichever is larger. */
    long getIncompleteBytes() {
        return Math.max(parser.getBufferedBytes(), connection.getTransactionBytes());
    }

    /** Returns whether further commands may follow without further input. */
    boolean hasQueuedInput() {
        return !buffers.isEmpty() || workerRequestBytes > 0;
    }

    boolean hasUnparsedInput() {
        return hasQueuedInput() || parser.isInsideRequest();
    }

    /** Takes ownership of {@code input}. It first fills the previous buffer, so that a long queue wastes no memory. */
    void appendInput(ByteBuf input) {
        connection.handleInputArrival();
        receivedBytes += input.readableBytes();
        ByteBuf last = buffers.peekLast();
        if (last != null && last.isWritable()) {
            last.writeBytes(input, Math.min(last.writableBytes(), input.readableBytes()));
            input.discardReadBytes();
        }
        if (input.isReadable()) {
            buffers.add(input);
            queuedBytes += input.capacity();
        } else {
            input.release();
        }
    }

    /** While memory is short, a connection must complete its commands and deliver their replies first. */
    boolean canParseInput() {
        return !buffers.isEmpty()
                && workerRequestBytes == 0
                && connection.isAcceptingCommands()
                && (budget.admitsPipelining(connection.isMultiplexed())
                        || connection.isRefusingCommands()
                        || !(connection.hasPendingCommands() || !output.isNearlyEmpty()));
    }

    void parseInput() {
        while (iterationBytes < MAX_PARSED_BYTES_PER_ITERATION && canParseInput()) {
            outputWait.setWaiting(false);
            try {
                byte[][] arguments = parseRequest(buffers.element());
                commandCount += arguments == null ? 0 : 1;
                if (!connection.isAuthenticated()
                        && !authenticationLimits.admitInput(
                                arguments != null, parsedBytes, parser.getBufferedBytes())) {
                    connection.refuseClient(parser.discardRequest(AuthenticationLimits.EXCESS_INPUT_ERROR)
                            .getMessage());
                } else if (arguments != null && arguments.length > MAX_INLINE_ARGUMENT_COUNT) {
                    parseOnWorker(arguments);
                } else if (arguments != null) {
                    connection.handleCommand(arguments);
                    if (connection.shouldYield()) {
                        iterationBytes += YIELDING_COMMAND_BYTES;
                    } else if (connection.isMultiplexed()) {
                        iterationBytes = 0;
                    }
                }
            } catch (RespRequestException error) {
                connection.handleRefusedFrame(error);
            }
        }
        outputWait.setWaiting(!buffers.isEmpty() && output.getBufferedBytes() > 0);
    }

    /** Lets the next iteration of the event loop parse more. */
    void endIteration() {
        iterationBytes = 0;
    }

    /** Refuses the incomplete request and the open transaction, each if it exceeds {@code maxBytes}. */
    void discardIncompleteRequests(long maxBytes) {
        if (connection.getTransactionBytes() > maxBytes) {
            connection.abortTransaction(REQUEST_REFUSED_ERROR);
        }
        if (parser.getBufferedBytes() > maxBytes) {
            connection.handleRefusedFrame(parser.discardRequest(REQUEST_REFUSED_ERROR));
        }
    }

    void releaseInput() {
        buffers.forEach(ByteBuf::release);
        buffers.clear();
        authenticationLimits.releaseMemory();
        queuedBytes = 0;
    }

    private byte @Nullable [][] parseRequest(ByteBuf input) throws RespRequestException {
        parser.setRestricted(!connection.isAuthenticated());
        int readableBytes = input.readableBytes();
        try {
            return parser.parseRequest(input);
        } finally {
            int consumedBytes = readableBytes - input.readableBytes();
            iterationBytes += consumedBytes;
            parsedBytes += consumedBytes;
            if (!input.isReadable()) {
                queuedBytes -= input.capacity();
                buffers.remove().release();
            }
        }
    }

    /** The connection's later commands wait, so they keep their order. */
    private void parseOnWorker(byte[][] arguments) {
        workerRequestBytes = Arguments.estimateHeapBytes(arguments);
        environment.runBlocking(WorkerLane.CODEC, connection.createParseTask(arguments), commandParser -> {
            workerRequestBytes = 0;
            connection.handleCommand(arguments, commandParser);
            progressListener.run();
        });
    }
}
