package io.shardgate.protocol.command;

import io.shardgate.protocol.RespValues;
import java.util.ArrayList;
import java.util.List;

/**
 * The arguments of {@code HRANDFIELD}.
 *
 * @param count negative if a field may occur several times
 */
public record RandomFieldOptions(long count, boolean hasValues) {
    public static RandomFieldOptions parseOptions(byte[][] arguments) {
        long count = arguments.length == 2 ? 1 : Arguments.parseInteger(arguments[2]);
        boolean hasValues = arguments.length > 3;
        if (count == Long.MIN_VALUE) {
            throw new CommandException(
                    "ERR value is out of range, value must between " + -Long.MAX_VALUE + " and " + Long.MAX_VALUE);
        } else if (hasValues && (arguments.length > 4 || !Arguments.isKeyword(arguments[3], "WITHVALUES"))) {
            throw new CommandException(Arguments.SYNTAX_ERROR);
        } else if (hasValues && Math.abs(count) > Long.MAX_VALUE / 2) {
            throw new CommandException("ERR value is out of range");
        }
        return new RandomFieldOptions(count, hasValues);
    }

    /** Returns true for each command that is an {@code HRANDFIELD} or has one as a step, and for few others. */
    public static boolean mayDrawSample(byte[][] arguments) {
        for (byte[] argument : arguments) {
            if (Arguments.isKeyword(argument, "HRANDFIELD")) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code command}, or one of its steps, replies pairs that RESP3 nests and RESP2 does not. */
    public static boolean hasNestedPairs(DataCommand command) {
        for (int i = 0; i < command.steps().size(); i++) {
            if (hasNestedPairs(command.steps().get(i))) {
                return true;
            }
        }
        return command.type() == CommandType.HRANDFIELD && command.arguments().length > 3;
    }

    /** Returns the {@code reply} of {@code command} without the nesting of those pairs. */
    public static byte[] flattenPairs(DataCommand command, byte[] reply) {
        if (!hasNestedPairs(command)) {
            return reply;
        }
        List<Integer> offsets = new ArrayList<>();
        collectPairArrays(command, reply, 0, offsets);
        return RespValues.flattenPairArrays(reply, offsets);
    }

    /** Adds the offsets of the arrays of pairs in the reply of {@code command}, which begins at {@code offset}. */
    private static void collectPairArrays(DataCommand command, byte[] reply, int offset, List<Integer> offsets) {
        if (reply[offset] != '*' || !hasNestedPairs(command)) {
            return;
        } else if (command.type() == CommandType.HRANDFIELD) {
            offsets.add(offset);
            return;
        }
        int stepsOffset = command.type() == CommandType.TXN
                ? RespValues.skipValue(reply, RespValues.skipHeaderAndString(reply, offset))
                : offset;
        if (reply[stepsOffset] == '*') {
            List<DataCommand> steps = command.steps();
            int stepOffset = RespValues.skipHeaderAndString(reply, stepsOffset);
            // The watches that begin an EXEC have no replies.
            for (int index = steps.size() - (int) RespValues.readInteger(reply, stepsOffset);
                    index < steps.size();
                    index++) {
                collectPairArrays(steps.get(index), reply, stepOffset, offsets);
                stepOffset = RespValues.skipValue(reply, stepOffset);
            }
        }
    }
}
