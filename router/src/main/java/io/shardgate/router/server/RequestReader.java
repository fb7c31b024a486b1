package io.shardgate.router.server;

import io.netty.buffer.ByteBuf;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.RespRequestException;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.connection.OutputWait;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.Priority;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Queues the input of one connection, and passes its commands on as far as the connection has credit for them. */
final class RequestReader {
    /** Input that no limit of the connection slows down, such as one request or MULTI, is parsed in parts of this size. */
    private static final long MAX_PARSED_BYTES_PER_ITERATION = 128 << 10;

    /** Each command of a connection that yields counts as this much input, so it starts 32 in one iteration. */
    private static final long YIELDING_COMMAND_BYTES = MAX_PARSED_BYTES_PER_ITERATION / 32;

    /** A smaller incomplete request fits in the allowance, beside its read buffer and its reply. */
    private static final int MIN_RESERVING_REQUEST_BYTES = CreditAccount.ALLOWANCE_BYTES / 2;

    /** With smaller steps, a full pool would consist of the beginnings of many requests, of which none can complete. */
    private static final int MIN_RESERVED_BYTES = 128 << 10;

    /** Covers the objects of a command, or a reply of the router itself. */
    private static final int COMMAND_OVERHEAD_BYTES = 1 << 10;

    private static final int MAX_UNAUTHENTICATED_COMMAND_COUNT = 64;
    private static final int MAX_UNAUTHENTICATED_INPUT_BYTES = 32 << 10;
    private static final String EXCESS_INPUT_ERROR = "ERR Protocol error: too much input before authentication";
    private static final String CALL_REFUSED_ERROR = "TRYAGAIN the router has no free memory for a large request";

    private final Environment environment;
    private final CreditAccount account;
    private final ClientConnection connection;
    private final ReplyBuffer output;
    private final OutputWait outputWait;
    private final Runnable progressListener;
    private final RespRequestParser parser = new RespRequestParser();
    private final SpillFiles spillFiles;
    private final int recordBytes;
    private final InputQueue buffers = new InputQueue();
    private long receivedBytes;
    private long parsedBytes;
    private long commandCount;
    private long iterationBytes;

    /** The input since the connection was last authenticated. */
    private long unauthenticatedStartOffset;

    private int unauthenticatedCommandCount;

    /** A request that {@link #evictIncompleteInput} has dropped. Its error waits for its end, so that it covers the commands behind it. */
    private @Nullable RespRequestException evictedRequest;

    /** When the next command first lacked credit. */
    private OptionalLong creditWaitStartNanos = OptionalLong.empty();

    /** The credit for the incomplete request and the open transaction. */
    private long reservedBytes;

    /** The size of the request that a worker thread is parsing, or 0. */
    private long workerRequestBytes;

    RequestReader(
            Environment environment,
            CreditAccount account,
            ClientConnection connection,
            ReplyBuffer output,
            SpillFiles spillFiles,
            int recordBytes,
            Runnable progressListener) {
        this.spillFiles = spillFiles;
        this.recordBytes = recordBytes;
        this.environment = environment;
        this.account = account;
        this.connection = connection;
        this.output = output;
        outputWait = connection.createOutputWait();
        this.progressListener = progressListener;
    }

    /** Returns the memory of the input that the parser has not seen. */
    long getQueuedBytes() {
        return buffers.getMemoryBytes();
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

    /** Returns the part of the queued input that one TLS record may have delivered without credit. */
    long getUnreservedBytes() {
        return Math.min(getQueuedBytes(), recordBytes);
    }

    /** Returns the memory that is used or reserved for all other input that has not become a command yet. */
    long getBufferedBytes() {
        long incompleteBytes = getIncompleteBytes();
        return workerRequestBytes
                + Math.max(
                        getQueuedBytes() - getUnreservedBytes() + incompleteBytes,
                        incompleteBytes < MIN_RESERVING_REQUEST_BYTES ? 0 : reservedBytes);
    }

    /** Returns how much more input the credit of the incomplete request covers. It covers no input that may follow that request. */
    long getSpareBytes() {
        long spareBytes = getBufferedBytes() - workerRequestBytes - getIncompleteBytes();
        return Math.max(0, Math.min(spareBytes, parser.getMissingContentBytes()) - getQueuedBytes());
    }

    /** Returns whether further commands may follow without further input. */
    boolean hasQueuedInput() {
        return !buffers.isEmpty() || workerRequestBytes > 0;
    }

    boolean hasUnparsedInput() {
        return hasQueuedInput() || parser.isInsideRequest();
    }

    /** Takes ownership of {@code input}. */
    void appendInput(ByteBuf input) {
        connection.handleInputArrival();
        receivedBytes += input.readableBytes();
        buffers.appendBuffer(input);
    }

    boolean canSpillInput() {
        return !buffers.isSpilling() && getQueuedBytes() > CreditAccount.ALLOWANCE_BYTES;
    }

    /** Starts to move the queued input to a file, if {@link #canSpillInput}. {@code callback} gets whether it has succeeded. */
    void spillInput(Consumer<Boolean> callback) {
        if (canSpillInput()) {
            buffers.spillBuffers(environment, spillFiles, isSpilled -> {
                callback.accept(isSpilled);
                progressListener.run();
            });
        }
    }

    boolean canParseInput() {
        if (buffers.isEmpty() || buffers.isSpilling() || workerRequestBytes > 0 || !connection.isAcceptingCommands()) {
            return false;
        }
        boolean hasCredit = reserveCredit();
        if (!hasCredit && creditWaitStartNanos.isEmpty()) {
            creditWaitStartNanos = OptionalLong.of(environment.getNanoTime());
        }
        return hasCredit;
    }

    void parseInput() {
        while (iterationBytes < MAX_PARSED_BYTES_PER_ITERATION && canParseInput()) {
            outputWait.setWaiting(false);
            try {
                byte[][] arguments = parseRequest(buffers.getFirstBuffer());
                commandCount += arguments == null ? 0 : 1;
                if (arguments != null && creditWaitStartNanos.isPresent()) {
                    connection.handleInputWait(creditWaitStartNanos.getAsLong());
                    creditWaitStartNanos = OptionalLong.empty();
                }
                if (connection.isAuthenticated()) {
                    unauthenticatedStartOffset = parsedBytes;
                    unauthenticatedCommandCount = 0;
                } else if (arguments != null) {
                    unauthenticatedCommandCount++;
                }
                if (arguments != null || !parser.isInsideRequest()) {
                    reportEvictedRequest();
                }
                if (!connection.isAuthenticated() && exceedsUnauthenticatedLimits()) {
                    connection.refuseClient(
                            parser.discardRequest(EXCESS_INPUT_ERROR).getMessage());
                } else if (arguments != null && arguments.length > AdmissionLimits.MAX_INLINE_ARGUMENT_COUNT) {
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
                reportEvictedRequest();
                connection.handleRefusedFrame(error);
            }
        }
        outputWait.setWaiting(!buffers.isEmpty() && output.getBufferedBytes() > 0);
    }

    /** Lets the next iteration of the event loop parse more. */
    void endIteration() {
        iterationBytes = 0;
    }

    void releaseInput() {
        buffers.releaseBuffers();
    }

    /** Drops the incomplete request and the open transaction, unless they are small. Their commands fail. */
    void evictIncompleteInput() {
        if (parser.getBufferedBytes() >= MIN_RESERVING_REQUEST_BYTES && workerRequestBytes == 0) {
            reportEvictedRequest();
            evictedRequest = parser.discardRequest("");
        }
        if (connection.getTransactionBytes() >= MIN_RESERVING_REQUEST_BYTES) {
            connection.evictTransaction();
        }
    }

    private void reportEvictedRequest() {
        if (evictedRequest != null) {
            connection.handleEvictedRequest(evictedRequest.getLeadingArguments());
            evictedRequest = null;
        }
    }

    private long getIncompleteBytes() {
        return parser.getBufferedBytes() + connection.getTransactionBytes();
    }

    private boolean exceedsUnauthenticatedLimits() {
        return unauthenticatedCommandCount > MAX_UNAUTHENTICATED_COMMAND_COUNT
                || parsedBytes - unauthenticatedStartOffset > MAX_UNAUTHENTICATED_INPUT_BYTES
                || (parser.getBufferedBytes() > MIN_RESERVING_REQUEST_BYTES
                        && !account.ensureCredit(0, Priority.READ_AHEAD));
    }

    /** Returns whether the next buffer may be parsed. A large {@code CALL} without credit is refused, and its rest is skipped. */
    private boolean reserveCredit() {
        long incompleteBytes = getIncompleteBytes();
        if (!connection.isAuthenticated() || connection.isRefusingCommands()) {
            return true;
        } else if (incompleteBytes < MIN_RESERVING_REQUEST_BYTES) {
            reservedBytes = 0;
            return connection.isMultiplexed()
                    ? output.getBufferedBytes() == 0
                            || account.ensureCredit(
                                    COMMAND_OVERHEAD_BYTES, output.isWritable() ? Priority.CALL_INPUT : Priority.CALL)
                    // Queued input can use up all credit, and only parsing frees it or reveals the command's group.
                    : !hasEarlierCommands() || account.ensureCredit(COMMAND_OVERHEAD_BYTES, Priority.PIPELINED);
        }
        long neededBytes = incompleteBytes
                + parser.estimateGrowthBytes(buffers.getFirstBuffer().readableBytes());
        if (neededBytes <= reservedBytes) {
            return true;
        }
        long targetBytes = Math.max(MIN_RESERVED_BYTES, neededBytes + neededBytes / 4);
        boolean isCall = connection.isReceivingCall(parser);
        long additionalBytes = targetBytes - Math.max(reservedBytes, incompleteBytes);
        if (isCall ? account.ensureCredit(additionalBytes, Priority.CALL) : ensureOrderedCredit(additionalBytes)) {
            reservedBytes = targetBytes;
            return true;
        } else if (isCall) {
            connection.handleRefusedFrame(parser.discardRequest(CALL_REFUSED_ERROR));
        }
        return isCall;
    }

    /** Returns whether an ordered command is running, or its reply has not been sent. */
    private boolean hasEarlierCommands() {
        return connection.hasOrderedCommands() || output.getBufferedBytes() > 0;
    }

    private boolean ensureOrderedCredit(long byteCount) {
        if (account.hasCredit(byteCount) || hasEarlierCommands()) {
            return account.ensureCredit(byteCount, Priority.PIPELINED);
        }
        OptionalInt groupId = connection.estimateGroupId(parser);
        return groupId.isPresent()
                ? account.ensureGroupCredit(byteCount, groupId.getAsInt())
                : account.ensureCredit(byteCount, Priority.REQUIRED);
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
                buffers.removeFirstBuffer();
            }
        }
    }

    /** The connection's later commands wait, so they keep their order. */
    private void parseOnWorker(byte[][] arguments) {
        // Parsing copies the argument array for the command inside SESSION or CALL, and again for the steps of a TXN.
        workerRequestBytes = Arguments.estimateHeapBytes(arguments) + 2 * Arguments.estimateCopyBytes(arguments);
        environment.runBlocking(WorkerLane.CODEC, connection.createParseTask(arguments), commandParser -> {
            workerRequestBytes = 0;
            connection.handleCommand(arguments, commandParser);
            progressListener.run();
        });
    }
}
