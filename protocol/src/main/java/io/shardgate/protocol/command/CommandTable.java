package io.shardgate.protocol.command;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.CommandType.Category;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses and validates data commands and {@code TXN} for routers, clients and storage nodes. {@code arguments} always
 * starts with the command name. A refusal is a {@link CommandException} whose message is the error reply.
 */
public final class CommandTable {
    public static final String CROSS_SLOT_ERROR = "CROSSSLOT Keys in request don't hash to the same slot";

    /** An open-addressing hash table, so that finding a name allocates nothing. */
    private static final @Nullable CommandType[] TYPES_BY_NAME_HASH = new CommandType[256];

    static {
        for (CommandType type : CommandType.values()) {
            int index = computeNameIndex(InternalCommands.encodeName(type));
            while (TYPES_BY_NAME_HASH[index] != null) {
                index = (index + 1) % TYPES_BY_NAME_HASH.length;
            }
            TYPES_BY_NAME_HASH[index] = type;
        }
    }

    private CommandTable() {}

    /** Returns the data command or {@code TXN} of that name, in any case. Guards and internal commands give null. */
    public static @Nullable CommandType findClientCommand(byte[] name) {
        CommandType type = findType(name);
        return type != null && type.isClientCommand() ? type : null;
    }

    /**
     * Checks a client's command: name, arity, limits, slots and syntax. Any name for which {@link #findClientCommand}
     * returns null gets {@code ERR unknown command}.
     */
    public static DataCommand parseCommand(byte[][] arguments) {
        DataCommand command = parseArguments(getClientType(arguments), arguments);
        checkSyntax(command);
        return command;
    }

    /**
     * Checks a client's command inside {@code MULTI}. As in Redis, a bad option or number is accepted here and becomes
     * an element of the reply of {@code EXEC}.
     */
    public static DataCommand parseQueuedCommand(byte[][] arguments) {
        return parseStepArguments(getClientType(arguments), arguments);
    }

    /** Like {@link #parseCommand}, but also accepts {@link InternalCommands}. Never call it on a client's input. */
    public static DataCommand parseRouterCommand(byte[][] arguments) {
        CommandType type = findType(getName(arguments));
        if (type == null
                || type.getCategory() == Category.GUARD
                || type == CommandType.WATCHED
                || type == CommandType.REQUESTID) {
            throw new CommandException(Arguments.formatUnknownCommandError(arguments));
        }
        DataCommand command = parseArguments(type, arguments);
        checkSyntax(command);
        return command;
    }

    /**
     * Makes the checks that {@link #parseQueuedCommand} omits. The options of {@code HSCAN} are not among them, because
     * Redis reads those only if the hash exists.
     */
    public static void checkSyntax(DataCommand command) {
        byte[][] arguments = command.arguments();
        switch (command.type()) {
            case MSET, MSETNX -> {
                if (arguments.length % 2 == 0) {
                    throw createArityError(command.type());
                }
            }
            case MSETEX -> SetOptions.parseOptionsAfterPairs(arguments);
            case HGETDEL -> CommandSyntax.checkFieldCount(arguments);
            case HRANDFIELD -> RandomFieldOptions.parseOptions(arguments);
            case HINCRBYFLOAT -> ExtendedFloats.checkFiniteIncrement(arguments[3]);
            case MEMORY -> CommandSyntax.checkMemoryOptions(arguments);
            case ERASETAG -> CommandSyntax.checkHashTag(arguments[1]);
            case REQUIRELEN -> GuardOperator.parseLengthOperator(arguments);
            case REQUIREVALUE -> GuardOperator.parseValueOperator(arguments);
            case HSET, HMSET -> {
                if (arguments.length % 2 != 0) {
                    throw createArityError(command.type());
                }
            }
            case HINCRBY -> Arguments.parseInteger(arguments[3]);
            case INCRBY, DECRBY, REQUIREVERSION, WATCHED -> Arguments.parseInteger(arguments[2]);
            case SET -> SetOptions.parseOptions(arguments);
            case SETEX, PSETEX -> SetOptions.parseTimeArgument(command.type(), arguments);
            case GETEX -> SetOptions.parseOptions(command.type(), arguments, 2);
            case EXPIRE, PEXPIRE, EXPIREAT, PEXPIREAT -> ExpireOptions.parseOptions(command.type(), arguments);
            case HSCAN -> ScanCursors.parseCursor(arguments[2]);
            case SCAN -> {
                ScanCursors.parseKeyCursor(arguments[1]);
                ScanOptions.parseKeyScanOptions(arguments, 2);
            }
            case GETREPLY, CANCELREQUEST -> Arguments.checkRequestId(arguments[2]);
            case REQUIRE -> GuardOperator.parseOperator(arguments);
            default -> {}
        }
    }

    private static CommandType getClientType(byte[][] arguments) {
        CommandType type = findClientCommand(getName(arguments));
        if (type == null) {
            throw new CommandException(Arguments.formatUnknownCommandError(arguments));
        }
        return type;
    }

    private static DataCommand parseStepArguments(CommandType type, byte[][] arguments) {
        if (type.isRequestIdCommand()) {
            throw new CommandException("ERR " + type + " inside a transaction is not allowed");
        }
        return parseArguments(type, arguments);
    }

    private static DataCommand parseArguments(CommandType type, byte[][] arguments) {
        int arity = type.getArity();
        if (arity > 0 ? arguments.length != arity : arguments.length < -arity) {
            throw createArityError(type);
        }
        if (type == CommandType.TXN || type == CommandType.SHARDEXEC) {
            return parseTransaction(type, arguments);
        } else if (CommitCommands.hasSteps(type)) {
            return CommitCommands.parseWithSteps(type, arguments);
        }
        checkLimits(type, arguments);
        checkWriteBytes(computeFieldBytes(type, arguments));
        boolean isWrite = type.getCategory() == Category.WRITE || CommitCommands.isResolution(type);
        int slot = type == CommandType.SCAN ? findScanSlot(arguments) : computeKeySlot(type, arguments);
        if (isWrite && slot == DataCommand.MULTIPLE_SLOTS) {
            throw new CommandException(CROSS_SLOT_ERROR);
        }
        return new DataCommand(type, arguments, slot, isWrite || type == CommandType.SHARDEXPIRE, List.of());
    }

    private static DataCommand parseTransaction(CommandType type, byte[][] arguments) {
        List<DataCommand> steps = new ArrayList<>();
        int stepCount = 0;
        for (int index = 1; index < arguments.length; ) {
            byte[][] stepArguments = copyStepArguments(arguments, index, steps.size());
            DataCommand step =
                    type == CommandType.TXN ? parseTxnStep(stepArguments, steps.size()) : parseExecStep(stepArguments);
            steps.add(step);
            stepCount += step.type() == CommandType.WATCHED
                    ? 0
                    : Math.max(1, step.steps().size());
            if (stepCount > Limits.MAX_TXN_STEPS) {
                throw new CommandException(
                        "TOOLARGE transaction exceeds the limit of " + Limits.MAX_TXN_STEPS + " steps");
            }
            index += 1 + stepArguments.length;
        }
        int slot = steps.get(0).slot();
        boolean isWrite = false;
        long fieldBytes = 0;
        for (DataCommand step : steps) {
            fieldBytes += computeFieldBytes(step.type(), step.arguments());
            if (step.slot() == DataCommand.MULTIPLE_SLOTS || (step.slot() != slot && type != CommandType.TXN)) {
                throw new CommandException(CROSS_SLOT_ERROR);
            }
            slot = step.slot() == slot ? slot : DataCommand.MULTIPLE_SLOTS;
            isWrite |= step.isWrite();
        }
        if (slot == DataCommand.MULTIPLE_SLOTS && steps.stream().anyMatch(step -> step.findFirstKey() == null)) {
            throw new CommandException(CROSS_SLOT_ERROR);
        }
        checkWriteBytes(fieldBytes);
        return new DataCommand(type, arguments, slot, isWrite, steps);
    }

    /** Returns the exclusive end of the transaction step whose argument count is at {@code countIndex}, or -1. */
    public static int findStepEnd(byte[][] arguments, int countIndex) {
        try {
            long argumentCount = Arguments.parseInteger(arguments[countIndex]);
            return argumentCount >= 1 && argumentCount < arguments.length - countIndex
                    ? countIndex + 1 + (int) argumentCount
                    : -1;
        } catch (CommandException notInteger) {
            return -1;
        }
    }

    private static byte[][] copyStepArguments(byte[][] arguments, int countIndex, int stepIndex) {
        int endIndex = findStepEnd(arguments, countIndex);
        if (endIndex < 0) {
            int remainingCount = arguments.length - countIndex - 1;
            throw new CommandException("ERR TXN step " + stepIndex + ": argument count "
                    + Arguments.quoteArgument(arguments[countIndex])
                    + " must be a positive integer of at most the " + remainingCount + " remaining arguments");
        }
        return Arrays.copyOfRange(arguments, countIndex + 1, endIndex);
    }

    private static DataCommand parseTxnStep(byte[][] arguments, int stepIndex) {
        try {
            CommandType type = findType(arguments[0]);
            if (type == null || type == CommandType.TXN || type.getCategory() == Category.INTERNAL) {
                throw new CommandException(
                        "ERR " + Arguments.quoteArgument(arguments[0]) + " is not a data command or a guard");
            }
            DataCommand step = parseStepArguments(type, arguments);
            checkSyntax(step);
            if (type == CommandType.HSCAN) {
                ScanOptions.parseFieldScanOptions(arguments);
            }
            return step;
        } catch (CommandException error) {
            String text = error.getMessage();
            throw text.startsWith("ERR ")
                    ? new CommandException("ERR TXN step " + stepIndex + ":" + text.substring("ERR".length()))
                    : error;
        }
    }

    private static DataCommand parseExecStep(byte[][] arguments) {
        CommandType type = findType(arguments[0]);
        return type == CommandType.WATCHED || type == CommandType.REQUESTID
                ? parseArguments(type, arguments)
                : parseQueuedCommand(arguments);
    }

    private static void checkLimits(CommandType type, byte[][] arguments) {
        int keyCount = DataCommand.getKeyCount(type, arguments);
        for (int i = 1; i < arguments.length; i++) {
            int length = arguments[i].length;
            if (length <= Limits.MAX_NAME_BYTES) {
                continue;
            }
            int keyOffset = i - type.getLayout().getFirstKeyIndex();
            int keyStep = type.getLayout().getKeyStep();
            boolean isKey = keyOffset >= 0 && keyOffset % keyStep == 0 && keyOffset / keyStep < keyCount;
            if (isKey || isFieldName(type, i)) {
                String subject = isKey ? "key" : "field name";
                throw new CommandException(Limits.formatSizeError(subject, length, Limits.MAX_NAME_BYTES));
            }
            if (length > Limits.MAX_VALUE_BYTES) {
                throw new CommandException(Limits.formatSizeError("value", length, Limits.MAX_VALUE_BYTES));
            }
        }
    }

    /** Returns how much the fields that a command sets count toward {@link Limits#MAX_WRITE_BYTES}. */
    private static long computeFieldBytes(CommandType type, byte[][] arguments) {
        long byteCount = 0;
        if (type.getLayout() == CommandType.Layout.KEY_FIELD_VALUE_PAIRS) {
            for (int i = 3; i < arguments.length; i += 2) {
                byteCount += Limits.FIELD_OVERHEAD_BYTES + arguments[i - 1].length + arguments[i].length;
            }
        }
        return byteCount;
    }

    /** A primary would need longer than the request timeout to reach the limit by executing the write. */
    private static void checkWriteBytes(long byteCount) {
        if (byteCount > Limits.MAX_WRITE_BYTES) {
            throw new CommandException(Limits.WRITE_TOO_LARGE_ERROR);
        }
    }

    private static boolean isFieldName(CommandType type, int argumentIndex) {
        return switch (type.getLayout()) {
            case KEY_FIELD -> argumentIndex == 2;
            case KEY_FIELDS -> argumentIndex >= 2;
            case KEY_FIELD_VALUE_PAIRS -> argumentIndex % 2 == 0;
            default -> false;
        };
    }

    private static int computeKeySlot(CommandType type, byte[][] arguments) {
        int keyCount = DataCommand.getKeyCount(type, arguments);
        if (keyCount == 0) {
            return DataCommand.MULTIPLE_SLOTS;
        }
        int slot = Slots.computeSlot(DataCommand.getKey(type, arguments, 0));
        for (int i = 1; i < keyCount; i++) {
            if (Slots.computeSlot(DataCommand.getKey(type, arguments, i)) != slot) {
                return DataCommand.MULTIPLE_SLOTS;
            }
        }
        return slot;
    }

    private static int findScanSlot(byte[][] arguments) {
        try {
            return ScanOptions.parseKeyScanOptions(arguments, 2).findSlot();
        } catch (CommandException reportedByCheckSyntax) {
            return DataCommand.MULTIPLE_SLOTS;
        }
    }

    private static byte[] getName(byte[][] arguments) {
        if (arguments.length == 0) {
            throw new CommandException("ERR the command name is missing");
        }
        return arguments[0];
    }

    /** Returns the type of any command or step, in any case. */
    public static @Nullable CommandType findType(byte[] name) {
        for (int index = computeNameIndex(name); ; index = (index + 1) % TYPES_BY_NAME_HASH.length) {
            CommandType type = TYPES_BY_NAME_HASH[index];
            if (type == null || Arguments.isKeyword(name, type.name())) {
                return type;
            }
        }
    }

    private static int computeNameIndex(byte[] name) {
        int hash = 0;
        for (int i = 0; i < Math.min(name.length, 8); i++) {
            hash = hash * 31 + Arguments.toUpperCase(name[i]);
        }
        return Math.floorMod(hash, TYPES_BY_NAME_HASH.length);
    }

    private static CommandException createArityError(CommandType type) {
        return new CommandException(Arguments.formatArityError(type.getLowerCaseName()));
    }
}
