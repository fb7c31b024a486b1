package io.shardgate.router.connection;

import io.shardgate.router.dispatch.CallResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection's writes from running behind a command that a fault has skipped. That covers all input on its slots that had begun to
 * arrive when its error was sent. Later input may be the client's reaction to the error, so it runs.
 *
 * <p>Each covered write is a cause too. Such a <em>chain</em> has no end while the slot's next write always arrives before the previous
 * error is sent, because that error waits for the replies of other slots. The connection then <em>drains</em>: it refuses every new
 * command, so that no error has to wait, until all errors are sent. See journal/bugs/unlock-behind-skipped-save.md.
 */
final class SkippedWrites {
    /** A failed command. Both limits are infinite until its error has been sent. */
    static final class Cause {
        private final CallResult error;
        private final @Nullable Cause firstCause;
        private long commandIndexLimit = Long.MAX_VALUE;
        private long inputOffsetLimit = Long.MAX_VALUE;

        /** For the first cause of a chain, the last time at which the fault was known to last. */
        private long faultNanos;

        private Cause(CallResult error, @Nullable Cause firstCause, long faultNanos) {
            this.firstCause = firstCause;
            this.error = error;
            this.faultNanos = faultNanos;
        }

        private Cause getFirstCause() {
            return Objects.requireNonNullElse(firstCause, this);
        }

        private boolean isSent() {
            return commandIndexLimit != Long.MAX_VALUE;
        }

        private void lowerInputLimit(long readBytes) {
            if (isSent()) {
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

    /** Stands for the slots of a scan of all keys, or of a command that failed before they were known. */
    private static final int ALL_SLOTS = -1;

    private static final CallResult DRAINING = CallResult.createError(
            CallResult.Status.CLUSTERDOWN,
            "not executed, because the connection must first send the errors of the writes that a fault has skipped");

    private final Map<Integer, Cause> causesBySlot = new HashMap<>();
    private final List<Cause> writtenCauses = new ArrayList<>(0);

    /** Present while the connection drains: the first cause of the chain that did not end. */
    private @Nullable Cause drainCause;

    /** Makes the writes that follow {@code command} on its slots end with {@code error}. */
    void addCause(PendingCommand command, CallResult error, long nowNanos) {
        Cause earlier = drainCause != null ? drainCause : findCause(command);
        Cause cause = new Cause(error, earlier == null ? null : earlier.getFirstCause(), nowNanos);
        command.skipCause = cause;
        if (command.slots.length == 0) {
            causesBySlot.put(ALL_SLOTS, cause);
        }
        for (int slot : command.slots) {
            causesBySlot.put(slot, cause);
        }
    }

    boolean isEmpty() {
        return causesBySlot.isEmpty() && drainCause == null;
    }

    /** Returns the error of a cause on all slots that covers the command at this position. */
    @Nullable
    CallResult findErrorForAllSlots(long commandIndex, long inputStartOffset) {
        Cause cause = findCause(ALL_SLOTS, commandIndex, inputStartOffset);
        return cause == null ? null : cause.error;
    }

    /** Returns the error of a cause on any slot of {@code command}. */
    @Nullable
    CallResult findError(PendingCommand command) {
        Cause cause = findCause(command);
        return cause == null ? null : cause.error;
    }

    /** Returns the error of every new command while the connection drains. */
    @Nullable
    CallResult findDrainError() {
        return drainCause == null ? null : DRAINING;
    }

    void handleWrittenReply(PendingCommand command) {
        if (command.skipCause != null) {
            writtenCauses.add(command.skipCause);
        }
    }

    boolean hasWrittenErrors() {
        return !writtenCauses.isEmpty();
    }

    /**
     * Reports that the written replies have reached the socket. The limits describe the input that had arrived by then: {@code readBytes}
     * has been read, and {@code arrivedBytes} bounds the rest of an incomplete pipeline.
     */
    void handleSentReplies(long commandIndexLimit, long readBytes, boolean isSocketEmpty, LongSupplier arrivedBytes) {
        for (Cause cause : writtenCauses) {
            cause.commandIndexLimit = commandIndexLimit;
            cause.inputOffsetLimit = cause.firstCause == null || !isSocketEmpty
                    ? arrivedBytes.getAsLong()
                    : Math.max(readBytes, cause.firstCause.isSent() ? cause.firstCause.inputOffsetLimit : 0);
        }
        writtenCauses.clear();
    }

    /** Starts to drain if a chain has outlasted its fault by {@code timeoutNanos}. The writes of a slot that is down fail in any case. */
    void drainIfChainIsOverdue(long nowNanos, long timeoutNanos, IntPredicate isSlotDown) {
        causesBySlot.forEach((slot, cause) -> {
            Cause firstCause = cause.getFirstCause();
            if (slot != ALL_SLOTS && isSlotDown.test(slot)) {
                firstCause.faultNanos = nowNanos;
            } else if (!cause.isSent()
                    && cause.firstCause != null
                    && nowNanos - firstCause.faultNanos >= timeoutNanos) {
                firstCause.faultNanos = nowNanos;
                drainCause = firstCause;
            }
        });
    }

    /** Reports that every complete command that has arrived has its reply in the socket. */
    void endDrain() {
        drainCause = null;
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

    private @Nullable Cause findCause(PendingCommand command) {
        Cause cause = null;
        for (int index = 0; index < command.slots.length && cause == null; index++) {
            cause = findCause(command.slots[index], command.index, command.inputStartOffset);
        }
        return cause;
    }

    private @Nullable Cause findCause(int slot, long commandIndex, long inputStartOffset) {
        Cause cause = causesBySlot.isEmpty() ? null : causesBySlot.get(slot);
        return cause != null && cause.coversInput(commandIndex, inputStartOffset) ? cause : null;
    }
}
