package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.memory.CreditAccount;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the replies of a connection in the order of their commands, each in its command's protocol version. */
final class ReplyQueue {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplyQueue.class);
    private static final int MAX_INLINE_CONVERSION_BYTES = 256 << 10;
    private static final byte[] CLUSTERDOWN_PREFIX = "-CLUSTERDOWN ".getBytes(US_ASCII);
    private static final byte[] BARE_CLUSTERDOWN = RespWriter.encodeError("CLUSTERDOWN");

    private final Router router;
    private final ClientChannel channel;
    private final CreditAccount account;
    private final Runnable conversionListener;
    private final Consumer<PendingCommand> writeListener;
    private final ArrayDeque<PendingCommand> commands = new ArrayDeque<>();
    private boolean isClosed;

    ReplyQueue(
            Router router,
            ClientChannel channel,
            CreditAccount account,
            Runnable conversionListener,
            Consumer<PendingCommand> writeListener) {
        this.router = router;
        this.channel = channel;
        this.account = account;
        this.conversionListener = conversionListener;
        this.writeListener = writeListener;
    }

    void addCommand(PendingCommand command) {
        account.addBytes(command.bufferedBytes);
        commands.add(command);
    }

    int getSize() {
        return commands.size();
    }

    /** Returns whether all earlier replies have been written. */
    boolean isOldest(PendingCommand command) {
        return command.equals(commands.peek());
    }

    @Nullable
    PendingCommand findOldestUnanswered() {
        for (PendingCommand command : commands) {
            if (command.reply == null) {
                return command;
            }
        }
        return null;
    }

    /** Makes each command that has not started end in {@code error}, and releases its request. The oldest started one may finish. */
    void evictWaitingCommands(CallResult error) {
        if (!commands.isEmpty()) {
            commands.element().isBlockingEviction = true;
        }
        for (PendingCommand command : commands) {
            if (command.action != null && !command.isStarted && !command.isBatched) {
                command.isEvicted = true;
                command.error = Objects.requireNonNullElse(command.error, error);
                command.action = null;
                command.batchableCommand = null;
                account.addBytes(-command.bufferedBytes);
                command.bufferedBytes = 0;
            }
        }
    }

    /** Drops all further replies. */
    void closeQueue() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Stores the RESP3 value {@code resp3Reply}, which follows the bytes of {@code replyPrefix}. */
    void storeReply(PendingCommand command, byte @Nullable [] replyPrefix, byte[] resp3Reply) {
        // A closed connection reserves no memory for a reply, so it must not keep or convert one.
        byte[] reply = isClosed ? RespValues.OK : resp3Reply;
        command.replyPrefix = replyPrefix;
        boolean needsConversion = !command.isResp3 && !isFieldMap(command, reply);
        command.isConverting = needsConversion && reply.length > MAX_INLINE_CONVERSION_BYTES && reply[0] != '$';
        command.reply = !needsConversion || command.isConverting ? reply : RespValues.convertToResp2(reply);
        if (command.isConverting) {
            account.addBytes(reply.length);
            router.runOnWorker(() -> RespValues.convertToResp2(reply), converted -> {
                account.addBytes(-reply.length);
                command.reply = converted;
                command.isConverting = false;
                conversionListener.run();
            });
        }
        account.addBytes(reply.length - command.bufferedBytes);
        command.bufferedBytes = reply.length;
    }

    void writeDueReplies() {
        for (PendingCommand command = commands.peek();
                command != null && command.reply != null && !command.isConverting;
                command = commands.peek()) {
            commands.remove();
            account.addBytes(-command.bufferedBytes);
            if (!isClosed) {
                writeReply(command, command.reply);
                writeListener.accept(command);
            }
        }
    }

    private void writeReply(PendingCommand command, byte[] reply) {
        if (command.replyPrefix != null) {
            channel.writeBytes(command.replyPrefix);
        }
        if (Arrays.mismatch(reply, CLUSTERDOWN_PREFIX) == CLUSTERDOWN_PREFIX.length) {
            // After that prefix with its space, go-redis resends a whole pipeline, whose writes on other slots have
            // run.
            if (LOGGER.isDebugEnabled()) {
                LOGGER.debug(
                        "Client {} gets {}", channel.getAddress(), new String(reply, 1, reply.length - 3, US_ASCII));
            }
            channel.writeBytes(BARE_CLUSTERDOWN);
        } else if (!command.isResp3 && isFieldMap(command, reply)) {
            channel.writeBytes(new RespWriter()
                    .writeArrayHeader(2 * RespValues.readInteger(reply, 0))
                    .takeBytes());
            channel.writeRange(reply, RespValues.skipHeaderAndString(reply, 0), reply.length);
        } else {
            channel.writeBytes(reply);
        }
    }

    /** The only map that a data command returns is that of {@code HGETALL}. It has only strings, so RESP2 changes only its header. */
    private static boolean isFieldMap(PendingCommand command, byte[] reply) {
        return reply[0] == '%' && command.slots.length > 0;
    }
}
