package io.shardgate.router.connection;

import io.shardgate.core.message.DataMessage;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.router.dispatch.CallResult;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A command in a {@link CommandPipeline}. It waits for its predecessors, starts, completes, and then has its reply written. */
final class PendingCommand {
    /** The cluster slots that the command is limited to; none for a scan of all keys. */
    final int[] slots;

    final boolean isWrite;
    final boolean isResp3;

    /** Starts the command; it ends with {@link CommandPipeline#completeCommand}. Null once it has ended. */
    @Nullable
    Consumer<PendingCommand> action;

    /** A command on one slot, or a short TXN, which may share a round trip with its neighbors; otherwise null. */
    @Nullable
    DataCommand batchableCommand;

    /** The options of a {@code SESSION} command, of which only writes are batchable; otherwise null. */
    @Nullable
    SessionOptions session;

    /** The entry of the session's token for the command's shard. A batch has one. */
    long tokenSequence = DataMessage.NO_SEQUENCE;

    /** Whether it has started as part of a batch, before its predecessor completed. */
    boolean isBatched;

    /** Whether its action is running, so that only its result can end it. */
    boolean isStarted;

    /** Whether other clients needed its memory before it started. It then fails without waiting for its client. */
    boolean isEvicted;

    /** Whether other clients need the memory of the replies behind this started command. It then finishes without waiting for its client. */
    boolean isBlockingEviction;

    /** The number of earlier commands of the connection. */
    long index;

    /** A failed {@code WATCH} stops no write except its {@code EXEC}. */
    boolean isWatch;

    long inputStartOffset;
    long inputEndOffset;

    /** For an {@code EXEC} with watched keys, when the first {@code WATCH} arrived. */
    OptionalLong watchStartNanos = OptionalLong.empty();

    /** When the command started, unless it {@link #isBatched}. */
    long startNanos;

    long deadlineNanos;
    long bufferedBytes;

    /** The number of shards that the command names. */
    int partCount = 1;

    /** The number of earlier commands that must complete before this one starts. */
    int predecessorCount;

    private @Nullable List<PendingCommand> successors;

    /** Set if the command has failed, or must not start. */
    @Nullable
    CallResult error;

    /** Set if the writes behind this command on its slots must not run. */
    SkippedWrites.@Nullable Cause skipCause;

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

    /** Makes {@code successor} wait for this command, unless it has completed. */
    void addSuccessor(PendingCommand successor) {
        if (reply != null) {
            return;
        } else if (successors == null) {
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

    /** Unlinks the successors, which a transaction would otherwise retain through its {@code WATCH}. */
    List<PendingCommand> takeSuccessors() {
        List<PendingCommand> taken = getSuccessors();
        successors = null;
        return taken;
    }
}
