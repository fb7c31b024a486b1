package io.shardgate.protocol.command;

import io.shardgate.protocol.RespValues;
import java.util.List;
import java.util.stream.IntStream;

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
        if (reply[0] != '*' || !hasNestedPairs(command)) {
            return reply;
        }
        List<byte[]> elements = RespValues.splitArray(reply);
        return switch (command.type()) {
            case HRANDFIELD ->
                RespValues.joinArray(elements.stream()
                        .flatMap(pair -> RespValues.splitArray(pair).stream())
                        .toList());
            case TXN ->
                elements.get(1)[0] == '*'
                        ? RespValues.joinArray(
                                List.of(elements.get(0), flattenSteps(command, RespValues.splitArray(elements.get(1)))))
                        : reply;
            default -> flattenSteps(command, elements);
        };
    }

    /** The watches that begin an {@code EXEC} have no replies. */
    private static byte[] flattenSteps(DataCommand command, List<byte[]> replies) {
        int firstIndex = command.steps().size() - replies.size();
        return RespValues.joinArray(IntStream.range(0, replies.size())
                .mapToObj(index -> flattenPairs(command.steps().get(firstIndex + index), replies.get(index)))
                .toList());
    }
}
