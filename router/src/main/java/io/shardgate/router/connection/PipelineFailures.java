package io.shardgate.router.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.FailedWrites;
import io.shardgate.router.FailedWrites.SlotWrites;
import io.shardgate.router.FailedWrites.WriteHash;
import io.shardgate.router.Router;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes it safe for a client to repeat a pipelined command after a temporary error. Commands that it had
 * sent behind a failed write must not take effect before the repetition, and an applied write must not be repeated with it.
 */
final class PipelineFailures {
    static final byte[] PREDECESSOR_ERROR =
            RespWriter.encodeError("TRYAGAIN not executed, because an earlier command of the pipeline failed");

    private static final byte[] TRYAGAIN_PREFIX = "-TRYAGAIN".getBytes(ISO_8859_1);
    private static final byte[] TIMEOUT_PREFIX = "-TIMEOUT".getBytes(ISO_8859_1);
    private static final byte[] NOSPACE_PREFIX = "-NOSPACE".getBytes(ISO_8859_1);

    /** This is enough to refuse the rest of a client library's pipeline, and spares most of a bulk load. */
    private static final long GROUP_REFUSAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Covers two retransmissions of a TCP segment. */
    private static final long SLOT_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Slots share this many bits. A collision only treats a write like a plain one. */
    private static final int READ_SLOT_BIT_COUNT = 1_024;

    private final Router router;
    private final ClientChannel channel;
    private final Set<Integer> refusedGroupIds = new HashSet<>();
    private final BitSet readSlotBits = new BitSet();
    private final FailedWrites failedWrites;
    private final long connectionId;
    private boolean hasFailedWrite;

    /** Whether the client has ever sent a data command together with another command. */
    private boolean hasPipelined;

    /** How often all slots, or all unsafe writes, have been refused. */
    private int generalRefusalCount;

    private long lastHoldEndNanos;
    private long groupRefusalEndNanos;
    private @Nullable BitSet refusedSlots;
    private boolean areAllSlotsRefused;
    private boolean areUnsafeWritesRefused;

    PipelineFailures(Router router, ClientChannel channel) {
        this.router = router;
        this.channel = channel;
        failedWrites = router.getFailedWrites();
        connectionId = failedWrites.generateConnectionId();
        lastHoldEndNanos = router.getEnvironment().getNanoTime();
    }

    void inheritHistory(PipelineFailures predecessor) {
        hasPipelined = predecessor.hasPipelined;
    }

    boolean isHoldingSlots() {
        return hasFailedWrite && router.getEnvironment().getNanoTime() - lastHoldEndNanos < 0;
    }

    static boolean isRetryableError(byte[] reply) {
        return RespValues.hasPrefix(reply, TRYAGAIN_PREFIX) || RespValues.hasPrefix(reply, TIMEOUT_PREFIX);
    }

    /** Returns whether a write that got {@code reply} is expected to be repeated, so that no later command may overtake it. */
    static boolean isTemporaryWriteError(byte[] reply) {
        return isRetryableError(reply) || RespValues.hasPrefix(reply, NOSPACE_PREFIX);
    }

    /** Refuses the commands on {@code slots} in the input that the connection has not handled yet. */
    void refuseSlots(int[] slots) {
        for (int slot : slots) {
            if (hasFailedWrite && findFailedWrites(slot) == null) {
                // The refusal would make the entry of an earlier outage current again.
                failedWrites.removeWrites(connectionId, slot);
            }
            getRefusedSlots().set(slot);
        }
    }

    /**
     * Briefly refuses the unhandled commands for the group of {@code slot}, which has let a command time out. If each part of
     * a long pipeline waited for it in turn, the client would time out and resend the pipeline.
     */
    void refuseGroup(int slot) {
        long nowNanos = router.getEnvironment().getNanoTime();
        if (nowNanos - groupRefusalEndNanos >= 0) {
            refusedGroupIds.clear();
        }
        refusedGroupIds.add(router.getGroupId(slot));
        groupRefusalEndNanos = nowNanos + GROUP_REFUSAL_NANOS;
    }

    boolean isRefusingAllSlots() {
        return areAllSlotsRefused;
    }

    void refuseAllSlots() {
        areAllSlotsRefused = true;
        generalRefusalCount++;
    }

    /** Ends the refusals, because the next input may be the client's reaction to the errors. */
    void clearRefusals() {
        refusedSlots = null;
        areAllSlotsRefused = false;
        refusedGroupIds.clear();
        areUnsafeWritesRefused = false;
    }

    /** Reports input on an idle connection. */
    void recordPipelineStart() {
        readSlotBits.clear();
    }

    /** Sets {@link PendingCommand#isUnsafeToResend} for the pipeline's next command. */
    void recordCommand(PendingCommand command, boolean isPipelined) {
        hasPipelined |= isPipelined;
        command.isUnsafeToResend = command.isPlainWrite();
        if (command.slots.length == 0) {
            readSlotBits.set(0, READ_SLOT_BIT_COUNT);
        }
        for (int slot : command.slots) {
            if (command.isWrite) {
                command.isUnsafeToResend |= readSlotBits.get(slot % READ_SLOT_BIT_COUNT);
            } else {
                readSlotBits.set(slot % READ_SLOT_BIT_COUNT);
            }
        }
    }

    /** Reports a temporary error of {@code write}, before {@link #refuseSlots}. */
    void recordFailedWrite(PendingCommand write) {
        SlotWrites writes = getFailedWrites(write.slots[0]);
        WriteHash writeHash = write.computeWriteHash();
        write.failedWriteHash = writeHash;
        writes.addWrite(writeHash, write.inputOffset, write.isFailureCause);
        writes.setErrorOffset(writeHash, Long.MAX_VALUE);
    }

    void recordWrittenError(PendingCommand write) {
        SlotWrites writes = failedWrites.findWrites(connectionId, write.slots[0]);
        if (writes != null && write.failedWriteHash != null) {
            writes.setErrorOffset(write.failedWriteHash, channel.getReceivedBytes());
            if ((write.isFailureCause || !writes.hasHoldStarted) && hasPipelined) {
                startHold(writes);
            }
        }
    }

    /** Reports that the error of a discarded request has been written. It may have been a write on one of {@code slots}. */
    void recordWrittenDiscard(int[] slots) {
        if (hasPipelined) {
            Arrays.stream(slots).forEach(slot -> startHold(getFailedWrites(slot)));
        }
    }

    private void startHold(SlotWrites writes) {
        writes.holdEndNanos = router.getEnvironment().getNanoTime() + SLOT_HOLD_NANOS;
        writes.hasHoldStarted = true;
        lastHoldEndNanos = writes.holdEndNanos;
    }

    private SlotWrites getFailedWrites(int slot) {
        hasFailedWrite = true;
        SlotWrites writes = findFailedWrites(slot);
        if (writes == null) {
            writes = failedWrites.resetWrites(connectionId, slot);
            writes.priorRefusalCount = generalRefusalCount;
            writes.holdEndNanos = router.getEnvironment().getNanoTime();
        }
        return writes;
    }

    /** Returns whether the pipeline's next command may run. A retry can end refusals. */
    boolean admitCommand(PendingCommand command) {
        SlotWrites writes = hasFailedWrite && command.isWrite ? findFailedWrites(command.slots[0]) : null;
        if (writes != null && !admitRetry(command, writes)) {
            return false;
        }
        for (int slot : command.slots) {
            if (areAllSlotsRefused || (writes == null && isSlotRefused(slot)) || isGroupRefused(slot)) {
                return false;
            }
        }
        return !(areUnsafeWritesRefused && command.isUnsafeToResend);
    }

    /** Returns the failed writes that the next write on {@code slot} must not overtake. */
    private @Nullable SlotWrites findFailedWrites(int slot) {
        SlotWrites writes = failedWrites.findWrites(connectionId, slot);
        boolean isCurrent = writes != null
                && (isSlotRefused(slot)
                        || writes.errorOffset == Long.MAX_VALUE
                        || router.getEnvironment().getNanoTime() - writes.holdEndNanos < 0);
        return isCurrent ? writes : null;
    }

    /** Returns whether {@code command} reacts to the error of one of {@code writes}. */
    private boolean admitRetry(PendingCommand command, SlotWrites writes) {
        int slot = command.slots[0];
        WriteHash writeHash = command.computeWriteHash();
        if (isSlotRefused(slot)) {
            // A long pipeline may contain a plain write twice, so only a request ID identifies a retry.
            if (command.isPlainWrite() || !writes.removeRetriedWrite(writeHash, command.inputOffset)) {
                return false;
            } else if (!writes.isEmpty()) {
                return true;
            } else if (writes.priorRefusalCount == generalRefusalCount) {
                areAllSlotsRefused = false;
                areUnsafeWritesRefused = false;
            }
            getRefusedSlots().clear(slot);
        } else if (!writes.admitAfterGap(writeHash)) {
            return false;
        }
        failedWrites.removeWrites(connectionId, slot);
        return true;
    }

    private boolean isSlotRefused(int slot) {
        return refusedSlots != null && refusedSlots.get(slot);
    }

    /**
     * Returns the reply to send for the first command of a pipeline. go-redis resends the whole pipeline if that reply is
     * {@code TRYAGAIN}. So either no write runs that is unsafe to resend, or the error becomes {@code TIMEOUT}.
     */
    byte[] preventResend(PendingCommand first, byte[] reply, Collection<PendingCommand> laterCommands) {
        if (!RespValues.hasPrefix(reply, TRYAGAIN_PREFIX)) {
            return reply;
        }
        boolean mayHaveUnknownWrites = first.isWrite ? channel.hasUnparsedInput() : channel.isInputPaused();
        if (!mayHaveUnknownWrites && laterCommands.stream().noneMatch(PipelineFailures::mayBeAppliedUnsafeWrite)) {
            areUnsafeWritesRefused = true;
            generalRefusalCount++;
            return reply;
        }
        String reason =
                new String(reply, ISO_8859_1).substring(TRYAGAIN_PREFIX.length).strip();
        return RespWriter.encodeError(
                "TIMEOUT this command was not executed, but later writes of its pipeline may have been: " + reason);
    }

    private static boolean mayBeAppliedUnsafeWrite(PendingCommand command) {
        return command.isUnsafeToResend
                && (command.reply == null
                        || (command.isSubmitted && !RespValues.hasPrefix(command.reply, TRYAGAIN_PREFIX)));
    }

    private boolean isGroupRefused(int slot) {
        return !refusedGroupIds.isEmpty()
                && refusedGroupIds.contains(router.getGroupId(slot))
                && router.getEnvironment().getNanoTime() - groupRefusalEndNanos < 0;
    }

    private BitSet getRefusedSlots() {
        if (refusedSlots == null) {
            refusedSlots = new BitSet();
        }
        return refusedSlots;
    }
}
