package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.protocol.ErrorCode;
import io.shardgate.protocol.SlotRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Builds the commands that only routers send. A client that sends their names gets {@code ERR unknown command}. */
public final class InternalCommands {
    /** The reply of a {@link #createBatch} that has changed nothing. Its writes must be sent one at a time. */
    public static final String UNBATCH_ERROR = "UNBATCH a request ID is not new, or the replies are too large";

    /** The read of the pool catalog of a shard's group; send it as a fresh read. The node answers it without the shard's rows. */
    public static final DataCommand READ_POOLS = new DataCommand(
            CommandType.SHARDPOOLS, new byte[][] {encodeName(CommandType.SHARDPOOLS)}, 0, false, List.of());

    /** A key and the integer that {@link #createWatch} replied for it. */
    public record Watch(byte[] key, long sequence) {}

    private InternalCommands() {}

    /**
     * Returns the read behind {@code WATCH key}; send it as a fresh read. It replies an integer, the shard's sequence,
     * once no earlier transaction has a lock on {@code key}.
     *
     * @throws CommandException if {@code key} is too large
     */
    public static DataCommand createWatch(byte[] key) {
        return CommandTable.parseRouterCommand(new byte[][] {encodeName(CommandType.SHARDWATCH), key});
    }

    /**
     * Returns the command behind {@code EXEC}: a write if one of {@code commands} is, otherwise a read. It replies an
     * array with one element for each command, errors included, or a null if a watched key has changed. In RESP2 that
     * null is {@code *-1}, not {@code $-1}. The two lists must not both be empty.
     *
     * @param commands results of {@link CommandTable#parseQueuedCommand}
     * @throws CommandException {@code CROSSSLOT}, unless the watches and commands all have one slot;
     *     {@code TOOLARGE} for more commands than a {@code TXN} may have steps
     */
    public static DataCommand createExec(List<Watch> watches, List<DataCommand> commands) {
        List<byte[]> arguments = new ArrayList<>();
        for (Watch watch : watches) {
            addStep(arguments, encodeName(CommandType.WATCHED), watch.key(), Arguments.formatInteger(watch.sequence()));
        }
        return completeExec(arguments, commands);
    }

    /**
     * Returns an {@code EXEC} of {@code writes}, which have one slot. It also records each write under its element of
     * {@code requestIds}, or else replies {@link #UNBATCH_ERROR}.
     */
    public static DataCommand createBatch(List<byte[]> requestIds, List<DataCommand> writes) {
        List<byte[]> arguments = new ArrayList<>();
        for (int index = 0; index < writes.size(); index++) {
            byte[] key = Objects.requireNonNull(writes.get(index).findFirstKey());
            addStep(arguments, encodeName(CommandType.REQUESTID), key, requestIds.get(index));
        }
        return completeExec(arguments, writes);
    }

    /**
     * Returns a write without effect. Sent with the request ID of {@code write}, it uses that ID up, so that a delayed send of
     * {@code write} cannot run. Unlike {@code CANCELREQUEST}, the storage nodes of every release execute it.
     */
    public static DataCommand createCancellation(DataCommand write) {
        byte[] key = Objects.requireNonNull(write.findFirstKey());
        List<byte[]> arguments = new ArrayList<>(List.of(encodeName(CommandType.TXN)));
        // No key has a negative version. The deletion makes this a write that a group accepts when it is short of
        // space.
        addStep(arguments, encodeName(CommandType.REQUIREVERSION), key, Arguments.formatInteger(-1));
        addStep(arguments, encodeName(CommandType.DEL), key);
        return CommandTable.parseRouterCommand(arguments.toArray(new byte[0][]));
    }

    /**
     * Returns whether a node's {@code reply} to {@link #createCancellation} proves that the write has run or never will. An ID that is
     * too far in the future is not recorded, and may be accepted later.
     */
    public static boolean isCancellationFinal(byte[] reply) {
        ErrorCode code = ErrorCode.findCode(reply);
        return code == null || code == ErrorCode.REQUEST_ID_REUSED || code == ErrorCode.REQUEST_ID_EXPIRED;
    }

    /** {@code arguments} holds the steps that precede {@code commands}. */
    private static DataCommand completeExec(List<byte[]> arguments, List<DataCommand> commands) {
        arguments.add(0, encodeName(CommandType.SHARDEXEC));
        for (DataCommand command : commands) {
            addStep(arguments, command.arguments());
        }
        return CommandTable.parseRouterCommand(arguments.toArray(new byte[0][]));
    }

    /** Returns the read behind {@code DBSIZE} for the shard of {@code slots}. It replies the number of keys in them. */
    public static DataCommand createCount(SlotRange slots) {
        return CommandTable.parseRouterCommand(new byte[][] {
            encodeName(CommandType.SHARDCOUNT),
            Arguments.formatInteger(slots.firstSlot()),
            Arguments.formatInteger(slots.lastSlot())
        });
    }

    /** Returns the slot at which a {@code SCAN} continues; its shard receives {@link #createScan}. */
    public static int getScanSlot(DataCommand scan) {
        return ScanCursors.getSlot(ScanCursors.parseKeyCursor(scan.arguments()[1]));
    }

    /**
     * Returns the read behind a {@code SCAN} with {@link DataCommand#MULTIPLE_SLOTS}; any other {@code SCAN} is sent
     * unchanged. The reply is the client's: at the end of the shard, its cursor is the start of the next shard, or 0.
     *
     * @param lastSlot the last slot of the shard that contains {@link #getScanSlot}
     */
    public static DataCommand createScan(DataCommand scan, int lastSlot) {
        byte[][] arguments = new byte[scan.arguments().length + 1][];
        arguments[0] = encodeName(CommandType.SHARDSCAN);
        arguments[1] = Arguments.formatInteger(lastSlot);
        System.arraycopy(scan.arguments(), 1, arguments, 2, scan.arguments().length - 1);
        return new DataCommand(CommandType.SHARDSCAN, arguments, getScanSlot(scan), false, List.of());
    }

    /** Returns the {@code arguments} of a {@link #createScan} with a {@code COUNT} of at most {@code maxCount}. */
    public static byte[][] limitScanCount(byte[][] arguments, long maxCount) {
        if (ScanOptions.parseKeyScanOptions(arguments, 3).count() <= maxCount) {
            return arguments;
        }
        // The last COUNT applies.
        byte[][] limited = Arrays.copyOf(arguments, arguments.length + 2);
        limited[arguments.length] = "COUNT".getBytes(US_ASCII);
        limited[arguments.length + 1] = Arguments.formatInteger(maxCount);
        return limited;
    }

    public static boolean isPoolRead(byte[][] arguments) {
        return arguments.length == 1 && Arrays.equals(arguments[0], READ_POOLS.arguments()[0]);
    }

    static byte[] encodeName(CommandType type) {
        return type.name().getBytes(US_ASCII);
    }

    static void addStep(List<byte[]> arguments, byte[]... stepArguments) {
        arguments.add(Arguments.formatInteger(stepArguments.length));
        Collections.addAll(arguments, stepArguments);
    }
}
