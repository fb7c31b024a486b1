package io.shardgate.protocol.command;

/**
 * The time argument of an expiry command or option.
 *
 * @param millis a duration if {@code isRelative}, and otherwise a Unix time
 */
public record ExpiryTime(CommandType command, long millis, boolean isRelative) {
    /** The unit and origin of the argument, named after its option of {@code SET}. */
    public enum Format {
        EX,
        PX,
        EXAT,
        PXAT
    }

    public static ExpiryTime parseTime(CommandType command, Format format, byte[] argument) {
        long value = Arguments.parseInteger(argument);
        int unitMillis = format == Format.EX || format == Format.EXAT ? 1_000 : 1;
        if (value > Long.MAX_VALUE / unitMillis || value < Long.MIN_VALUE / unitMillis) {
            throw createRangeError(command);
        }
        return new ExpiryTime(command, value * unitMillis, format == Format.EX || format == Format.PX);
    }

    public static ExpiryTime parsePositiveTime(CommandType command, Format format, byte[] argument) {
        ExpiryTime time = parseTime(command, format, argument);
        if (time.millis <= 0) {
            throw createRangeError(command);
        }
        return time;
    }

    /** Returns the Unix time in milliseconds of a relative time that starts at {@code baseMillis}. */
    public long computeDeadline(long baseMillis) {
        if (millis > Long.MAX_VALUE - baseMillis) {
            throw createRangeError(command);
        }
        return baseMillis + millis;
    }

    private static CommandException createRangeError(CommandType command) {
        return new CommandException("ERR invalid expire time in '" + command.getLowerCaseName() + "' command");
    }
}
