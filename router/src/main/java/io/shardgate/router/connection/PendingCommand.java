package io.shardgate.router.connection;

import io.shardgate.core.message.DataMessage;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.router.FailedWrites.WriteHash;
import io.shardgate.router.PipelinedWriteWindow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** A command in a {@link CommandPipeline}, from its arrival until its reply is written. */
final class PendingCommand {
    /** The {@linkplain PoolTable.Pool#getClusterSlot cluster slots} that the command is limited to; none for a scan of all keys. */
    final int[] slots;

    final boolean isWrite;
    final boolean isResp3;

    /** Starts the command; it ends with {@link CommandPipeline#completeCommand}. Null once it has ended. */
    @Nullable
    Consumer<PendingCommand> action;

    /** A command on one slot, or a short TXN, which may share a round trip with its neighbors; otherwise null. */
    @Nullable
    DataCommand batchableCommand;

    /** The command or the queued commands of an {@code EXEC}, until it has ended. */
    List<DataCommand> commands = List.of();

    /** The options of a {@code SESSION} command, of which only writes are batchable; otherwise null. */
    @Nullable
    SessionOptions session;

    /** The entry of the session's token for the command's shard. A batch has one. */
    long tokenSequence = DataMessage.NO_SEQUENCE;

    /** Whether it has started as part of a batch, before its predecessor completed. */
    boolean isBatched;

    /** The end of the command in the connection's input. */
    long inputOffset;

    /** For an {@code EXEC} with watched keys, when the first {@code WATCH} arrived. */
    OptionalLong watchStartNanos = OptionalLong.empty();

    /** When the command started, unless it {@link #isBatched}. */
    long startNanos;

    long deadlineNanos;
    long bufferedBytes;

    /** The number of shards that have yet to answer the command, and at least 1. */
    int partCount = 1;

    /** The size of the request and its expected reply. */
    long windowBytes;

    /** Whether the command has been passed to the router for a storage node. */
    boolean isSubmitted;

    /** Whether the command arrived on an idle connection. */
    boolean isFirstInPipeline;

    /** Whether this is a write that a resent pipeline would apply again, or whose effect its earlier reads would then see. */
    boolean isUnsafeToResend;

    /** The number of earlier commands that must complete before this one starts. */
    int predecessorCount;

    private @Nullable List<PendingCommand> successors;

    /** Whether the commands behind this one must not run. Before it starts, whether that holds for a predecessor. */
    boolean hasFailed;

    /** Whether this write has failed by itself, and not because of a predecessor. */
    boolean isFailureCause;

    /** For the error of a discarded request, the slots of the arguments that may have been its first key. */
    int @Nullable [] discardedSlots;
    /** The window in which this write counts until it has completed. */
    @Nullable
    PipelinedWriteWindow writeWindow;
    /** Set once this write has failed. */
    @Nullable
    WriteHash failedWriteHash;

    byte @Nullable [] replyPrefix;
    byte @Nullable [] reply;

    /** Whether {@link #reply} is still RESP3, while a worker thread converts it. */
    boolean isConverting;

    PendingCommand(int[] slots, boolean isWrite, boolean isResp3) {
        this.slots = slots;
        this.isWrite = isWrite;
        this.isResp3 = isResp3;
    }

    /** Returns whether this is a write that a client would apply again by resending it. */
    boolean isPlainWrite() {
        return isWrite && session == null;
    }

    WriteHash computeWriteHash() {
        DataCommand firstWrite = commands.stream()
                .flatMap(command -> command.steps().isEmpty() ? Stream.of(command) : command.steps().stream())
                .filter(DataCommand::isWrite)
                .findFirst()
                .orElseThrow();
        return new WriteHash(
                hashArguments(Stream.ofNullable(firstWrite.findFirstKey())),
                hashArguments(
                        session != null
                                ? Stream.ofNullable(session.requestId())
                                : commands.stream().flatMap(command -> Arrays.stream(command.arguments()))));
    }

    /** Unlike {@link Arrays#deepHashCode}, two CRCs differ for similar arguments. */
    private static long hashArguments(Stream<byte[]> arguments) {
        List<Checksum> checksums = List.of(new CRC32(), new CRC32C());
        arguments.forEach(argument -> checksums.forEach(checksum -> {
            checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, argument.length));
            checksum.update(argument);
        }));
        return (checksums.getFirst().getValue() << Integer.SIZE)
                | checksums.getLast().getValue();
    }

    void addSuccessor(PendingCommand successor) {
        if (successors == null) {
            successors = new ArrayList<>(2);
        }
        if (successors.isEmpty() || !successors.getLast().equals(successor)) {
            successors.add(successor);
            successor.predecessorCount++;
        }
    }

    List<PendingCommand> getSuccessors() {
        return successors == null ? List.of() : successors;
    }
}
