package io.shardgate.protocol.command;

import io.shardgate.protocol.command.ExpiryTime.Format;
import java.util.EnumSet;
import java.util.Set;

/** The arguments of {@code EXPIRE}, {@code PEXPIRE}, {@code EXPIREAT} and {@code PEXPIREAT}. */
public record ExpireOptions(ExpiryTime time, Set<Condition> conditions) {
    /** A condition on the key's current deadline. */
    public enum Condition {
        NX,
        XX,
        GT,
        LT
    }

    public static ExpireOptions parseOptions(CommandType type, byte[][] arguments) {
        Set<Condition> conditions = EnumSet.noneOf(Condition.class);
        for (int i = 3; i < arguments.length; i++) {
            Condition condition = Arguments.findKeyword(arguments[i], Condition.values());
            if (condition == null) {
                String quoted = Arguments.quoteArgument(arguments[i]);
                throw new CommandException("ERR Unsupported option " + quoted.substring(1, quoted.length() - 1));
            }
            conditions.add(condition);
        }
        if (conditions.contains(Condition.NX) && conditions.size() > 1) {
            throw new CommandException("ERR NX and XX, GT or LT options at the same time are not compatible");
        } else if (conditions.contains(Condition.GT) && conditions.contains(Condition.LT)) {
            throw new CommandException("ERR GT and LT options at the same time are not compatible");
        }
        Format format = switch (type) {
            case EXPIRE -> Format.EX;
            case PEXPIRE -> Format.PX;
            case EXPIREAT -> Format.EXAT;
            default -> Format.PXAT;
        };
        return new ExpireOptions(ExpiryTime.parseTime(type, format, arguments[2]), conditions);
    }

    /** {@code currentMillis} is 0 for a key without a deadline, which counts as an infinite one. */
    public boolean allowsChange(long currentMillis, long newMillis) {
        return conditions.stream().allMatch(condition -> switch (condition) {
            case NX -> currentMillis == 0;
            case XX -> currentMillis != 0;
            case GT -> currentMillis != 0 && newMillis > currentMillis;
            case LT -> currentMillis == 0 || newMillis < currentMillis;
        });
    }
}
