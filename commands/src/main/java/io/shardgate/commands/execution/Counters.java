package io.shardgate.commands.execution;

import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import org.jspecify.annotations.Nullable;

/** Integer arithmetic on stored values, with Redis's errors. A missing value is 0. */
final class Counters {
    private Counters() {}

    static long parseField(byte @Nullable [] value) {
        return value == null ? 0 : Arguments.parseInteger(value, "ERR hash value is not an integer");
    }

    static long parseString(byte @Nullable [] value) {
        return value == null ? 0 : Arguments.parseInteger(value);
    }

    static long addIncrement(long value, long increment) {
        try {
            return Math.addExact(value, increment);
        } catch (ArithmeticException overflow) {
            throw new CommandException("ERR increment or decrement would overflow");
        }
    }

    static long negateDecrement(long decrement) {
        if (decrement == Long.MIN_VALUE) {
            throw new CommandException("ERR decrement would overflow");
        }
        return -decrement;
    }
}
