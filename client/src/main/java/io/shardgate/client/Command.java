package io.shardgate.client;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespRequestParser;
import io.shardgate.protocol.command.CallScanArguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable data command on one slot, or a transaction, with the decoder of its reply. See {@link Commands}. */
public final class Command<T extends @Nullable Object> {
    /** An upper bound of one argument's RESP header and trailer. */
    private static final int ARGUMENT_OVERHEAD_BYTES = 12;

    /** An upper bound of the arguments that {@code CALL} adds. */
    private static final int ENVELOPE_BYTES = 256;

    /** A router closes the shared connection after a larger frame. */
    private static final int MAX_ARGUMENT_COUNT = RespRequestParser.MAX_ARGUMENT_COUNT - Call.ENVELOPE_ARGUMENT_COUNT;

    private static final int LARGE_REQUEST_BYTES = 128 << 10;

    /** As sent in {@code CALL}. Those of {@link #data} have the {@code SCAN} cursors of a storage node. */
    final byte[][] arguments;

    final DataCommand data;
    final ReplyDecoder<T> decoder;
    final byte @Nullable [] requestId;
    final boolean isFresh;
    final boolean isLarge;

    private Command(
            byte[][] arguments,
            DataCommand data,
            ReplyDecoder<T> decoder,
            byte @Nullable [] requestId,
            boolean isFresh,
            boolean isLarge) {
        this.arguments = arguments;
        this.data = data;
        this.decoder = decoder;
        this.requestId = requestId;
        this.isFresh = isFresh;
        this.isLarge = isLarge;
    }

    /**
     * Creates any command of the protocol. {@code arguments} starts with its name, and is copied.
     *
     * @throws IllegalArgumentException if a router would refuse the command, or if it spans slots and is not a {@code TXN}
     */
    public static <T extends @Nullable Object> Command<T> createCommand(byte[][] arguments, ReplyDecoder<T> decoder) {
        byte[][] copies = new byte[arguments.length][];
        Arrays.setAll(copies, index -> arguments[index].clone());
        return wrapArguments(copies, decoder);
    }

    /** Like {@link #createCommand}, for arrays to which the application has no reference. */
    static <T extends @Nullable Object> Command<T> wrapArguments(byte[][] arguments, ReplyDecoder<T> decoder) {
        DataCommand data;
        try {
            byte[][] nodeArguments = arguments.clone();
            CallScanArguments.convertCursors(nodeArguments);
            data = CommandTable.parseCommand(nodeArguments);
        } catch (CommandException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        if (data.slot() == DataCommand.MULTIPLE_SLOTS && data.type() != CommandType.TXN) {
            throw new IllegalArgumentException(
                    data.type() == CommandType.SCAN
                            ? "CROSSSLOT the pattern of SCAN needs a hash tag before its first wildcard, such as {p1}:*"
                            : CommandTable.CROSS_SLOT_ERROR);
        }
        long frameBytes = ENVELOPE_BYTES;
        for (byte[] argument : arguments) {
            frameBytes += argument.length + ARGUMENT_OVERHEAD_BYTES;
        }
        if (frameBytes > Limits.MAX_REQUEST_BYTES) {
            throw new IllegalArgumentException(Limits.formatSizeError("request", frameBytes, Limits.MAX_REQUEST_BYTES));
        }
        if (arguments.length > MAX_ARGUMENT_COUNT) {
            throw new IllegalArgumentException("TOOLARGE request of " + arguments.length
                    + " arguments exceeds the limit of " + MAX_ARGUMENT_COUNT);
        }
        // The session's entry does not cover a write whose reply was lost.
        boolean isFresh = data.type() == CommandType.GETREPLY;
        return new Command<>(arguments, data, decoder, null, isFresh, frameBytes > LARGE_REQUEST_BYTES);
    }

    /** Returns this write with the caller's request ID. Without one, each execution gets a new UUIDv7. */
    public Command<T> withRequestId(String requestId) {
        byte[] bytes = Commands.encodeText(requestId);
        int length = bytes.length - RequestIds.getPrefixLength(bytes);
        if (bytes.length == 0 || length > Limits.MAX_REQUEST_ID_BYTES) {
            throw new IllegalArgumentException(
                    "requestId has " + length + " bytes, expected 1 to " + Limits.MAX_REQUEST_ID_BYTES);
        }
        return new Command<>(arguments, data, decoder, bytes, isFresh, isLarge);
    }

    /** Returns this read so that it also sees every write that other sessions had acknowledged before it began. */
    public Command<T> withFreshRead() {
        return new Command<>(arguments, data, decoder, requestId, true, isLarge);
    }
}
