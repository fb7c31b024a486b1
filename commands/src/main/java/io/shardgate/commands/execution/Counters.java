package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.CommandBudget;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.ExtendedFloats;
import org.jspecify.annotations.Nullable;

/** Arithmetic on stored values, with Redis's errors. A missing value is 0. */
final class Counters {
    /** The decimal arithmetic for one digit takes about as long as copying this many bytes. */
    private static final int DIGIT_WORK_BYTES = 4 << 10;

    private Counters() {}

    static byte[] addFloat(byte @Nullable [] value, byte[] increment, String valueErrorText, CommandBudget budget) {
        byte[] sum = ExtendedFloats.addIncrement(value, increment, valueErrorText);
        budget.addWork(DIGIT_WORK_BYTES * (sum.length + increment.length));
        return sum;
    }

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
