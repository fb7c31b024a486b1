package io.shardgate.protocol.command;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code SET}, {@code MSETEX} and {@code GETEX}.
 *
 * @param expectedValue the argument of {@code IFEQ}
 * @param keepsDeadline whether the key's deadline stays; otherwise {@code expiry} replaces it, or it is removed
 */
public record SetOptions(
        boolean requiresAbsentKey,
        boolean requiresExistingKey,
        byte @Nullable [] expectedValue,
        boolean returnsOldValue,
        boolean keepsDeadline,
        @Nullable ExpiryTime expiry) {
    public static final SetOptions NONE = new SetOptions(false, false, null, false, false, null);
    public static final SetOptions NX = new SetOptions(true, false, null, false, false, null);
    public static final SetOptions GET = new SetOptions(false, false, null, true, false, null);

    /** Different options of one group exclude each other. */
    private enum Group {
        CONDITION,
        REPLY,
        DEADLINE
    }

    private enum Option {
        NX(Group.CONDITION, 0),
        XX(Group.CONDITION, 0),
        IFEQ(Group.CONDITION, 1),
        GET(Group.REPLY, 0),
        KEEPTTL(Group.DEADLINE, 0),
        PERSIST(Group.DEADLINE, 0),
        EX(Group.DEADLINE, 1),
        PX(Group.DEADLINE, 1),
        EXAT(Group.DEADLINE, 1),
        PXAT(Group.DEADLINE, 1);

        final Group group;
        final int valueCount;

        Option(Group group, int valueCount) {
            this.group = group;
            this.valueCount = valueCount;
        }

        boolean isValidFor(CommandType type) {
            return switch (this) {
                case NX, XX, KEEPTTL -> type != CommandType.GETEX;
                case IFEQ, GET -> type == CommandType.SET;
                case PERSIST -> type == CommandType.GETEX;
                default -> true;
            };
        }
    }

    /** Parses the options of {@code SET}. */
    public static SetOptions parseOptions(byte[][] arguments) {
        return arguments.length == 3 ? NONE : parseOptions(CommandType.SET, arguments, 3);
    }

    public static SetOptions parseOptions(CommandType type, byte[][] arguments, int firstIndex) {
        Map<Group, Option> options = new EnumMap<>(Group.class);
        Map<Group, byte[]> values = new EnumMap<>(Group.class);
        for (int i = firstIndex; i < arguments.length; i++) {
            Option option = Arguments.findKeyword(arguments[i], Option.values());
            if (option == null || !option.isValidFor(type) || i + option.valueCount >= arguments.length) {
                throw new CommandException(Arguments.SYNTAX_ERROR);
            }
            Option previous = options.put(option.group, option);
            if (previous != null && (previous != option || option == Option.IFEQ)) {
                throw new CommandException(Arguments.SYNTAX_ERROR);
            } else if (option.valueCount > 0) {
                values.put(option.group, arguments[++i]);
            }
        }
        Option deadline =
                options.getOrDefault(Group.DEADLINE, type == CommandType.GETEX ? Option.KEEPTTL : Option.PERSIST);
        byte[] time = values.get(Group.DEADLINE);
        return new SetOptions(
                options.containsValue(Option.NX),
                options.containsValue(Option.XX),
                values.get(Group.CONDITION),
                options.containsValue(Option.GET),
                deadline == Option.KEEPTTL,
                time == null
                        ? null
                        : ExpiryTime.parsePositiveTime(type, ExpiryTime.Format.valueOf(deadline.name()), time));
    }

    /** Parses the options of {@code MSETEX}. */
    public static SetOptions parseOptionsAfterPairs(byte[][] arguments) {
        return parseOptions(CommandType.MSETEX, arguments, 2 + 2 * CommandSyntax.parsePairCount(arguments));
    }

    /** Parses the time of {@code SETEX} or {@code PSETEX}. */
    public static SetOptions parseTimeArgument(CommandType type, byte[][] arguments) {
        ExpiryTime.Format format = type == CommandType.SETEX ? ExpiryTime.Format.EX : ExpiryTime.Format.PX;
        return new SetOptions(
                false, false, null, false, false, ExpiryTime.parsePositiveTime(type, format, arguments[2]));
    }
}
