package io.shardgate.router.connection;

import io.shardgate.router.dispatch.CallResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection's writes from running behind one that a fault has skipped. That covers all input on its slot that had begun to
 * arrive when its error was sent. Later input may be the client's reaction to the error, so it runs.
 *
 * <p>A write that the first cause covers is a cause too, for the input that the router has read when its own error is sent. The chain
 * ends there, because a slot that always has a write outstanding would otherwise never recover.
 */
final class SkippedWrites {
    /** A failed command. Both limits are infinite until its error has been sent. */
    static final class Cause {
        private final CallResult error;
        private final @Nullable Cause firstCause;
        private long commandIndexLimit = Long.MAX_VALUE;
        private long inputOffsetLimit = Long.MAX_VALUE;

        private Cause(CallResult error, @Nullable Cause firstCause) {
            this.firstCause = firstCause;
            this.error = error;
        }

        private void lowerInputLimit(long readBytes) {
            if (commandIndexLimit != Long.MAX_VALUE) {
                inputOffsetLimit = Math.min(inputOffsetLimit, readBytes);
            }
            if (firstCause != null) {
                firstCause.lowerInputLimit(readBytes);
            }
        }

        private boolean coversInput(long commandIndex, long inputStartOffset) {
            return commandIndex < commandIndexLimit || inputStartOffset < inputOffsetLimit;
        }
    }

    /** Stands for the slots of a command that failed before they were known. */
    static final int ALL_SLOTS = -1;

    private final Map<Integer, Cause> causesBySlot = new HashMap<>();
    private final List<Cause> writtenCauses = new ArrayList<>(0);

    /** Makes the writes on {@code slot} that follow {@code command} end with {@code error}. */
    void addCause(PendingCommand command, int slot, CallResult error) {
        Cause earlier = causesBySlot.get(slot);
        Cause firstCause = earlier != null && earlier.coversInput(command.index, command.inputStartOffset)
                ? Objects.requireNonNullElse(earlier.firstCause, earlier)
                : null;
        if (firstCause != null && !firstCause.coversInput(command.index, command.inputStartOffset)) {
            return;
        }
        Cause cause = new Cause(error, firstCause);
        command.skipCauses =
                Stream.concat(command.skipCauses.stream(), Stream.of(cause)).toList();
        causesBySlot.put(slot, cause);
    }

    /** Calls {@link #addCause} for each slot of {@code command}. */
    void addCauses(PendingCommand command, CallResult error) {
        for (int slot : command.slots) {
            addCause(command, slot, error);
        }
    }

    boolean isEmpty() {
        return causesBySlot.isEmpty();
    }

    @Nullable
    CallResult findError(int slot, long commandIndex, long inputStartOffset) {
        Cause cause = isEmpty() ? null : causesBySlot.get(slot);
        return cause != null && cause.coversInput(commandIndex, inputStartOffset) ? cause.error : null;
    }

    /** Returns the error of a cause on any slot of {@code command}. */
    @Nullable
    CallResult findError(PendingCommand command) {
        CallResult error = null;
        for (int index = 0; index < command.slots.length && error == null; index++) {
            error = findError(command.slots[index], command.index, command.inputStartOffset);
        }
        return error;
    }

    void handleWrittenReply(PendingCommand command) {
        if (!command.skipCauses.isEmpty()) {
            writtenCauses.addAll(command.skipCauses);
        }
    }

    /** Reports that the written replies have reached the socket. The limits describe the input that had arrived by then. */
    void handleSentReplies(long commandIndexLimit, long readBytes, LongSupplier arrivedBytes) {
        for (Cause cause : writtenCauses) {
            cause.commandIndexLimit = commandIndexLimit;
            cause.inputOffsetLimit = cause.firstCause == null
                    ? arrivedBytes.getAsLong()
                    : Math.max(readBytes, cause.firstCause.inputOffsetLimit);
        }
        writtenCauses.clear();
    }

    /** Replaces the estimates of the receive buffer, once the router has read all {@code readBytes} that had arrived. */
    void handleDrainedInput(long readBytes) {
        for (Cause cause : causesBySlot.values()) {
            cause.lowerInputLimit(readBytes);
        }
    }

    /** Forgets the causes that cover no input from this position on. */
    void removeCausesBefore(long commandIndex, long inputStartOffset) {
        causesBySlot.values().removeIf(cause -> !cause.coversInput(commandIndex, inputStartOffset));
    }
}
