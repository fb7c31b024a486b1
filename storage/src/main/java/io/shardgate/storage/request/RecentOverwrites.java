package io.shardgate.storage.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.commands.WriteResult;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandTable;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.InternalCommands;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys and fields that a primary has recently replaced or deleted. A closed connection's plain write that only replaces or deletes
 * those is ordered before these writes if it reached its router before them, and so changes nothing (the Thomas write rule).
 *
 * <p>Few writes need this, so the recorded ones are parsed only on demand.
 */
final class RecentOverwrites {
    private static final long RETENTION_NANOS = AdmissionLimits.REQUEST_TIMEOUT_NANOS;
    private static final long MAX_BYTES = 8 << 20;
    private static final int WRITE_OVERHEAD_BYTES = 128;

    /** Exceeds the error of {@link DataRequest#closedAgeMillis}, so that an older closed write never supersedes a newer one. */
    private static final long AGE_MARGIN_NANOS = MILLISECONDS.toNanos(20);

    private static final byte[] ZERO_REPLY = new RespWriter().writeInteger(0).toByteArray();

    /** A whole key, or one of its fields. */
    private record Target(ByteBuffer key, @Nullable ByteBuffer field) {}

    private record KeyUse(ByteBuffer key, long connectionId) {}

    private static final class Write {
        final byte[][] arguments;
        final byte[] reply;
        final long connectionId;
        final long timeNanos;
        final long sizeBytes;
        long index;
        List<Target> targets = List.of();
        List<KeyUse> keyUses = List.of();

        Write(StorageRequest call, byte[] reply) {
            boolean mayHaveLongValue = call.requestBytes > Limits.MAX_NAME_BYTES;
            this.reply = reply;
            arguments = mayHaveLongValue ? dropLongValues(call.request.arguments()) : call.request.arguments();
            connectionId = call.request.connectionId();
            timeNanos = computeInputNanos(call) - (call.request.closedAgeMillis() > 0 ? AGE_MARGIN_NANOS : 0);
            sizeBytes = (mayHaveLongValue ? Arguments.estimateHeapBytes(arguments) : call.requestBytes)
                    + reply.length
                    + WRITE_OVERHEAD_BYTES;
        }
    }

    private final ArrayDeque<Write> indexedWrites = new ArrayDeque<>();
    private final ArrayDeque<Write> newerWrites = new ArrayDeque<>();
    private final Map<Target, Write> writesByTarget = new HashMap<>();
    private final Map<KeyUse, Write> writesByKeyUse = new HashMap<>();
    private long indexedCount;
    private long usedBytes;

    @SuppressWarnings("ReferenceEquality")
    void recordWrite(StorageRequest call, WriteResult result) {
        if (!result.changes().isEmpty()
                && result.reply() != call.getWriteRequest().findPresetReply()) {
            Write write = new Write(call, result.reply());
            newerWrites.add(write);
            usedBytes += write.sizeBytes;
            removeOldWrites(call.readNanos);
        }
    }

    void removeOldWrites(long nowNanos) {
        while (usedBytes > 0) {
            ArrayDeque<Write> writes = indexedWrites.isEmpty() ? newerWrites : indexedWrites;
            Write oldest = writes.element();
            if (usedBytes <= MAX_BYTES && nowNanos - oldest.timeNanos <= RETENTION_NANOS) {
                return;
            }
            usedBytes -= writes.remove().sizeBytes;
            oldest.targets.forEach(target -> writesByTarget.remove(target, oldest));
            oldest.keyUses.forEach(keyUse -> writesByKeyUse.remove(keyUse, oldest));
        }
    }

    void clearWrites() {
        indexedWrites.clear();
        newerWrites.clear();
        writesByTarget.clear();
        writesByKeyUse.clear();
        usedBytes = 0;
    }

    /** Makes the next execution of the write {@code call} change no key, if newer writes have replaced all that it writes. */
    void omitIfSuperseded(StorageRequest call) {
        byte[] reply = call.getWriteRequest().findPresetReply() == null ? findSupersededReply(call) : null;
        if (reply != null) {
            // The copy is never the reply of an execution.
            call.getWriteRequest().setPresetReply(reply.clone());
        }
    }

    private byte @Nullable [] findSupersededReply(StorageRequest call) {
        DataCommand command = call.request.closedAgeMillis() > 0 ? parseCommand(call.request.arguments()) : null;
        if (command == null) {
            return null;
        }
        while (!newerWrites.isEmpty()) {
            indexWrite(newerWrites.remove());
        }
        List<byte[]> replies = new ArrayList<>();
        List<DataCommand> steps = listSteps(command);
        for (DataCommand step : steps) {
            List<Target> targets = listTargets(step);
            if (!targets.isEmpty() && targets.stream().allMatch(target -> isSuperseded(target, call))) {
                boolean hasStatusReply = step.type() == CommandType.SET || step.type() == CommandType.HMSET;
                replies.add(hasStatusReply ? RespValues.OK : ZERO_REPLY);
            }
        }
        if (replies.size() == steps.size()) {
            return command.steps().isEmpty() ? replies.getFirst() : RespValues.joinArray(replies);
        }
        // A transaction is atomic, but the commands of a batch are judged one at a time.
        return call.request.isBatch() && !replies.isEmpty()
                ? RespWriter.encodeError(InternalCommands.UNBATCH_ERROR)
                : null;
    }

    /** A write cannot be ordered before an earlier one of its connection, such as an unlock before its lock. */
    private boolean isSuperseded(Target target, StorageRequest call) {
        Write ownWrite = writesByKeyUse.get(new KeyUse(target.key(), call.request.connectionId()));
        return Stream.of(target, new Target(target.key(), null))
                .map(writesByTarget::get)
                .anyMatch(write -> write != null
                        && (ownWrite == null || write.index > ownWrite.index)
                        && write.timeNanos - computeInputNanos(call) > 0);
    }

    /** Returns a time by which the write had reached its router. */
    private static long computeInputNanos(StorageRequest call) {
        return call.readNanos - MILLISECONDS.toNanos(call.request.closedAgeMillis());
    }

    private void indexWrite(Write write) {
        indexedWrites.add(write);
        write.index = indexedCount++;
        DataCommand command = parseCommand(write.arguments);
        if (command == null) {
            return;
        }
        write.keyUses = command.getKeys().stream()
                .map(key -> new KeyUse(ByteBuffer.wrap(key), write.connectionId))
                .toList();
        write.keyUses.forEach(keyUse -> writesByKeyUse.put(keyUse, write));
        if (!command.steps().isEmpty() && write.reply[0] != '*') {
            return;
        }
        List<DataCommand> steps = listSteps(command).stream()
                .filter(step -> step.type().getCategory() != CommandType.Category.INTERNAL)
                .toList();
        // A TXN fails as a whole, and each command of an EXEC by itself.
        List<byte[]> replies = command.type() == CommandType.SHARDEXEC ? RespValues.splitArray(write.reply) : null;
        write.targets = new ArrayList<>();
        for (int index = 0; index < steps.size(); index++) {
            if ((replies == null ? write.reply : replies.get(index))[0] != '-') {
                write.targets.addAll(listTargets(steps.get(index)));
            }
        }
        write.targets.forEach(target -> writesByTarget.put(target, write));
    }

    /** Returns what {@code step} replaces or deletes; nothing if its effect or reply depends on the previous value. */
    private static List<Target> listTargets(DataCommand step) {
        byte[][] arguments = step.arguments();
        List<Target> targets = new ArrayList<>();
        if (step.type() == CommandType.DEL || (step.type() == CommandType.SET && arguments.length == 3)) {
            step.getKeys().forEach(key -> targets.add(new Target(ByteBuffer.wrap(key), null)));
        } else if (step.type() == CommandType.HDEL
                || step.type().getLayout() == CommandType.Layout.KEY_FIELD_VALUE_PAIRS) {
            for (int index = 2; index < arguments.length; index += step.type() == CommandType.HDEL ? 1 : 2) {
                targets.add(new Target(ByteBuffer.wrap(arguments[1]), ByteBuffer.wrap(arguments[index])));
            }
        }
        return targets;
    }

    private static List<DataCommand> listSteps(DataCommand command) {
        return command.steps().isEmpty() ? List.of(command) : command.steps();
    }

    private static @Nullable DataCommand parseCommand(byte[][] arguments) {
        try {
            return CommandTable.parseRouterCommand(arguments);
        } catch (CommandException _) {
            return null;
        }
    }

    private static byte[][] dropLongValues(byte[][] arguments) {
        return Arrays.stream(arguments)
                .map(argument -> argument.length > Limits.MAX_NAME_BYTES ? new byte[0] : argument)
                .toArray(byte[][]::new);
    }
}
