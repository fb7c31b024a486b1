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
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys and fields that a primary has recently replaced or deleted. A closed connection's write that reached its router before such
 * a write is ordered directly before it, and so changes nothing (the Thomas write rule). That requires that the newer write covers all
 * of it, and that both have the same replies in this order.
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

    private static final class Write {
        final byte[][] arguments;
        final byte[] reply;
        final long timeNanos;
        final long sizeBytes;
        List<Target> targets = List.of();

        Write(StorageRequest call, byte[] reply) {
            boolean mayHaveLongValue = call.requestBytes > Limits.MAX_NAME_BYTES;
            this.reply = reply;
            arguments = mayHaveLongValue ? dropLongValues(call.request.arguments()) : call.request.arguments();
            timeNanos = computeInputNanos(call) - (call.request.closedAgeMillis() > 0 ? AGE_MARGIN_NANOS : 0);
            sizeBytes = (mayHaveLongValue ? Arguments.estimateHeapBytes(arguments) : call.requestBytes)
                    + reply.length
                    + WRITE_OVERHEAD_BYTES;
        }
    }

    private final ArrayDeque<Write> indexedWrites = new ArrayDeque<>();
    private final ArrayDeque<Write> newerWrites = new ArrayDeque<>();
    private final Map<Target, Write> writesByTarget = new HashMap<>();
    private long usedBytes;

    void recordWrite(StorageRequest call, WriteResult result) {
        if (!result.changes().isEmpty() && call.getWriteRequest().findPresetReply() == null) {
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
        }
    }

    void clearWrites() {
        indexedWrites.clear();
        newerWrites.clear();
        writesByTarget.clear();
        usedBytes = 0;
    }

    /** Makes the next execution of the write {@code call} change no key, if a newer write has replaced all that it writes. */
    void omitIfSuperseded(StorageRequest call) {
        DataCommand command = call.request.closedAgeMillis() > 0 ? parseCommand(call.request.arguments()) : null;
        // The reply of a deletion depends on the value before the newer write.
        if (command == null || command.type().isDeletion()) {
            return;
        }
        while (!newerWrites.isEmpty()) {
            indexWrite(newerWrites.remove());
        }
        List<Target> targets = listTargets(command);
        Write write = targets.isEmpty() ? null : writesByTarget.get(targets.getFirst());
        if (write != null
                && write.timeNanos - computeInputNanos(call) > 0
                && targets.stream().allMatch(target -> write.equals(writesByTarget.get(target)))) {
            call.getWriteRequest().setPresetReply(command.type() == CommandType.HSET ? ZERO_REPLY : RespValues.OK);
        }
    }

    /** Returns a time by which the write had reached its router. */
    private static long computeInputNanos(StorageRequest call) {
        return call.readNanos - MILLISECONDS.toNanos(call.request.closedAgeMillis());
    }

    private void indexWrite(Write write) {
        indexedWrites.add(write);
        DataCommand command = parseCommand(write.arguments);
        if (command != null && hasReplyOfOverwrite(command, write.reply)) {
            write.targets = listTargets(command);
            write.targets.forEach(target -> writesByTarget.put(target, write));
        }
    }

    /** Returns whether {@code command} would also get {@code reply} directly after its keys or fields were set. */
    private static boolean hasReplyOfOverwrite(DataCommand command, byte[] reply) {
        return switch (command.type()) {
            case SET -> reply[0] == '+';
            case HSET -> Arrays.equals(reply, ZERO_REPLY);
            case DEL, HDEL ->
                reply[0] == ':'
                        && RespValues.readInteger(reply, 0)
                                == listTargets(command).size();
            default -> false;
        };
    }

    /** Returns what {@code command} replaces or deletes; nothing if its effect depends on the previous value. */
    private static List<Target> listTargets(DataCommand command) {
        byte[][] arguments = command.arguments();
        List<Target> targets = new ArrayList<>();
        if (command.type() == CommandType.DEL || (command.type() == CommandType.SET && arguments.length == 3)) {
            command.getKeys().forEach(key -> targets.add(new Target(ByteBuffer.wrap(key), null)));
        } else if (command.type() == CommandType.HDEL
                || command.type().getLayout() == CommandType.Layout.KEY_FIELD_VALUE_PAIRS) {
            for (int index = 2; index < arguments.length; index += command.type() == CommandType.HDEL ? 1 : 2) {
                targets.add(new Target(ByteBuffer.wrap(arguments[1]), ByteBuffer.wrap(arguments[index])));
            }
        }
        return targets;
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
