package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.ShardRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code CALL <call-id> <sequence> <fresh> <request-id> <command> [argument ...]}. Each call is answered as soon
 * as it completes, with {@code [call-id, new-sequence, reply]}.
 */
final class MultiplexedCalls {
    static final int COMMAND_INDEX = 5;
    private static final int MAX_PENDING_COUNT = 32_768;

    private final Router router;
    private final ClientChannel channel;
    private final ConnectionMemory memory;
    private final Runnable progressListener;
    private final RespWriter prefixWriter = new RespWriter();
    private final ReplyFragments fragments;
    private boolean isFragmenting;
    private int pendingCount;
    private int pendingReadCount;
    private boolean isClosed;

    MultiplexedCalls(Router router, ClientChannel channel, ConnectionMemory memory, Runnable progressListener) {
        this.router = router;
        this.channel = channel;
        this.memory = memory;
        this.progressListener = progressListener;
        fragments = new ReplyFragments(channel, memory);
    }

    void enableFragments() {
        isFragmenting = true;
    }

    boolean hasFragments() {
        return fragments.getReplyCount() > 0;
    }

    void writeFragment() {
        fragments.writeFragment();
        progressListener.run();
    }

    boolean isEmpty() {
        return pendingCount == 0 && !hasFragments();
    }

    boolean hasCapacity() {
        return pendingCount < MAX_PENDING_COUNT
                && memory.hasCapacity(pendingCount + fragments.getReplyCount(), pendingReadCount);
    }

    void closeCalls() {
        isClosed = true;
        fragments.clearReplies();
    }

    /** Throws only if the call ID is not an integer; every other error is the call's reply. */
    void startCall(byte[][] arguments, CommandParser parser) {
        long callId = Arguments.parseInteger(arguments[1], "ERR call-id must be a 64-bit integer");
        ShardRequest request;
        try {
            request = parseRequest(arguments, parser);
        } catch (CommandException error) {
            writeReply(callId, NO_SEQUENCE, RespWriter.encodeError(error.getMessage()));
            return;
        }
        long requestBytes = ConnectionMemory.estimateBytes(arguments);
        memory.addBytes(requestBytes);
        int readCount = request.command().isWrite() ? 0 : 1;
        pendingCount++;
        pendingReadCount += readCount;
        router.submitRequest(request, new ResultHandler(callId, request, requestBytes, readCount));
    }

    /** Answers a call whose frame was discarded. Returns false if {@code callIdText} is not an integer. */
    boolean refuseCall(byte[] callIdText, String errorText) {
        try {
            writeReply(Arguments.parseInteger(callIdText), NO_SEQUENCE, RespWriter.encodeError(errorText));
            return true;
        } catch (CommandException _) {
            return false;
        }
    }

    private ShardRequest parseRequest(byte[][] arguments, CommandParser parser) {
        if (arguments.length <= COMMAND_INDEX) {
            throw new CommandException(Arguments.formatArityError("call"));
        }
        long sequence = Arguments.parseInteger(arguments[2]);
        long freshFlag = Arguments.parseInteger(arguments[3]);
        if (sequence < NO_SEQUENCE || freshFlag < 0 || freshFlag > 1) {
            throw new CommandException(
                    "ERR sequence=" + sequence + " must be at least -1, and fresh=" + freshFlag + " must be 0 or 1");
        }
        byte[] requestId = arguments[4].length == 0 ? null : arguments[4];
        if (requestId != null) {
            Arguments.checkRequestId(requestId);
        }
        DataCommand command = parser.parseCall(arguments);
        List<ShardCommand> parts = ShardCommand.splitCommand(command, router.getShardCount());
        if (parts.size() > 1) {
            throw new CommandException("CROSSSLOT the keys of a CALL must be in one shard, not in " + parts.size());
        }
        ShardCommand part = parts.getFirst();
        return new ShardRequest(
                part.shardId(),
                part.command(),
                sequence,
                NO_SEQUENCE,
                freshFlag == 1,
                requestId,
                router.computeDeadlineNanos(),
                false,
                null);
    }

    private void writeReply(long callId, long newSequence, byte[] reply) {
        if (isFragmenting && reply.length > ReplyFragments.MAX_FRAGMENT_BYTES) {
            fragments.addReply(callId, newSequence, reply);
            return;
        }
        prefixWriter.truncateOutput(0);
        channel.writeBytes(prefixWriter
                .writeArrayHeader(3)
                .writeInteger(callId)
                .writeInteger(newSequence)
                .toByteArray());
        channel.writeBytes(reply);
    }

    /**
     * Writes the result of one call. It copies what it needs from the request, which has left the CPU cache by then. It is
     * not a lambda, because the servers' trap limit of 0 makes the JVM allocate a capturing lambda through a native call.
     */
    private final class ResultHandler implements Consumer<CallResult> {
        private final long callId;
        private final long tokenSequence;
        private final long requestBytes;
        private final int readCount;
        private final @Nullable DataCommand scanCommand;

        ResultHandler(long callId, ShardRequest request, long requestBytes, int readCount) {
            this.callId = callId;
            this.tokenSequence = request.tokenSequence();
            this.requestBytes = requestBytes;
            this.readCount = readCount;
            this.scanCommand = CallCursors.hasScan(request.command()) ? request.command() : null;
        }

        @Override
        public void accept(CallResult received) {
            CallResult result = memory.admitResult(received, readCount == 0);
            pendingCount--;
            pendingReadCount -= readCount;
            memory.addBytes(-requestBytes);
            memory.recordReplySize(received.reply().length);
            if (!isClosed) {
                byte[] reply =
                        scanCommand == null ? result.reply() : CallCursors.convertReply(scanCommand, result.reply());
                writeReply(callId, result.computeTokenEntry(tokenSequence), reply);
                progressListener.run();
            }
        }
    }
}
