package io.shardgate.protocol.command;

import io.shardgate.protocol.Slots;

/** Checks the arguments that have no options record of their own. Each method throws CommandException for an invalid one. */
final class CommandSyntax {
    private static final String PAIR_COUNT_ERROR = "ERR invalid numkeys value or out of range";

    private CommandSyntax() {}

    /** Returns the number of keys of {@code MSETEX}. */
    static int parsePairCount(byte[][] arguments) {
        long pairCount = Arguments.parseInteger(arguments[1], PAIR_COUNT_ERROR);
        if (pairCount < 1 || pairCount > Integer.MAX_VALUE) {
            throw new CommandException(PAIR_COUNT_ERROR);
        } else if (2 + 2 * pairCount > arguments.length) {
            throw new CommandException(Arguments.SYNTAX_ERROR);
        }
        return (int) pairCount;
    }

    /** Checks {@code FIELDS count} after the key. */
    static void checkFieldCount(byte[][] arguments) {
        if (!Arguments.isKeyword(arguments[2], "FIELDS")) {
            throw new CommandException(Arguments.SYNTAX_ERROR);
        } else if (Arguments.parseInteger(arguments[3]) != arguments.length - 4L) {
            throw new CommandException(
                    "ERR numfields should be greater than 0 and match the provided number of fields");
        }
    }

    static void checkMemorySubcommand(byte[][] arguments) {
        if (!Arguments.isKeyword(arguments[1], "USAGE")) {
            throw new CommandException(
                    "ERR unknown subcommand " + Arguments.quoteArgument(arguments[1]) + ". MEMORY supports USAGE.");
        } else if (arguments.length < 3) {
            throw new CommandException(Arguments.formatArityError("memory|usage"));
        }
    }

    static void checkMemoryOptions(byte[][] arguments) {
        for (int i = 3; i < arguments.length; i += 2) {
            if (!Arguments.isKeyword(arguments[i], "SAMPLES")
                    || i + 1 == arguments.length
                    || Arguments.parseInteger(arguments[i + 1]) < 0) {
                throw new CommandException(Arguments.SYNTAX_ERROR);
            }
        }
    }

    /** A key in place of its tag would erase more than its caller expects. */
    static void checkHashTag(byte[] hashTag) {
        if (Slots.getHashTag(hashTag).length != hashTag.length) {
            throw new CommandException(
                    "ERR ERASETAG takes a hash tag without braces, not " + Arguments.quoteArgument(hashTag));
        }
    }
}
