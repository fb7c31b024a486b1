package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RequestIds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads keywords and numbers from arguments by Redis's rules. */
public final class Arguments {
    public static final String SYNTAX_ERROR = "ERR syntax error";
    public static final String NOT_INTEGER_ERROR = "ERR value is not an integer or out of range";

    private static final List<String> SCRIPT_COMMANDS =
            List.of("EVAL", "EVAL_RO", "EVALSHA", "EVALSHA_RO", "SCRIPT", "FCALL", "FCALL_RO", "FUNCTION");
    private static final int MAX_QUOTED_BYTES = 128;
    private static final int ARGUMENT_OVERHEAD_BYTES = 24;

    /** The concurrent collector does not compress references. */
    private static final int REFERENCE_BYTES = 8;

    private Arguments() {}

    public static long estimateHeapBytes(byte[][] arguments) {
        long byteCount = 0;
        for (byte[] argument : arguments) {
            byteCount += argument.length + ARGUMENT_OVERHEAD_BYTES;
        }
        return byteCount;
    }

    /** Returns the heap of a further array that refers to the elements of {@code arguments}. */
    public static long estimateCopyBytes(byte[][] arguments) {
        return (long) REFERENCE_BYTES * arguments.length;
    }

    /** Compares {@code argument} with an upper-case ASCII {@code keyword}, ignoring the argument's case. */
    public static boolean isKeyword(byte[] argument, String keyword) {
        if (argument.length != keyword.length()) {
            return false;
        }
        for (int i = 0; i < argument.length; i++) {
            if (toUpperCase(argument[i]) != keyword.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the element of {@code keywords} whose name is {@code argument}, in any case. */
    public static <T extends Enum<T>> @Nullable T findKeyword(byte[] argument, T[] keywords) {
        for (T keyword : keywords) {
            if (isKeyword(argument, keyword.name())) {
                return keyword;
            }
        }
        return null;
    }

    /** Parses a canonical signed 64-bit decimal, or throws {@link #NOT_INTEGER_ERROR}. */
    public static long parseInteger(byte[] text) {
        return parseInteger(text, NOT_INTEGER_ERROR);
    }

    /** Parses a signed 64-bit decimal with no plus sign, space or leading zero, or throws {@code errorText}. */
    public static long parseInteger(byte[] text, String errorText) {
        int start = text.length > 0 && text[0] == '-' ? 1 : 0;
        if (text.length == start || (text[start] == '0' && text.length > 1)) {
            throw new CommandException(errorText);
        }
        long negativeValue = 0;
        for (int i = start; i < text.length; i++) {
            int digit = text[i] - '0';
            if (digit < 0 || digit > 9 || negativeValue < (Long.MIN_VALUE + digit) / 10) {
                throw new CommandException(errorText);
            }
            negativeValue = negativeValue * 10 - digit;
        }
        if (start == 0 && negativeValue == Long.MIN_VALUE) {
            throw new CommandException(errorText);
        }
        return start == 0 ? -negativeValue : negativeValue;
    }

    public static byte[] formatInteger(long value) {
        return Long.toString(value).getBytes(ISO_8859_1);
    }

    /** Returns the start of {@code argument} in single quotes, for an error text. */
    public static String quoteArgument(byte[] argument) {
        return quoteArgument(argument, MAX_QUOTED_BYTES);
    }

    /** Returns Redis's error text for a command that does not exist. A script gets another, because Redisson would resend it forever. */
    public static String formatUnknownCommandError(byte[][] arguments) {
        if (SCRIPT_COMMANDS.stream().anyMatch(name -> isKeyword(arguments[0], name))) {
            return "ERR scripts are not supported; use TXN, or DELIFEQ to release a lock";
        }
        StringBuilder quoted = new StringBuilder();
        for (int i = 1; i < arguments.length && quoted.length() < MAX_QUOTED_BYTES; i++) {
            quoted.append(quoteArgument(arguments[i], MAX_QUOTED_BYTES - quoted.length()))
                    .append(' ');
        }
        return "ERR unknown command " + quoteArgument(arguments[0]) + ", with args beginning with: " + quoted;
    }

    /** Returns Redis's error text for a wrong argument count; {@code commandName} is in lower case. */
    public static String formatArityError(String commandName) {
        return "ERR wrong number of arguments for '" + commandName + "' command";
    }

    static int toUpperCase(byte character) {
        return character >= 'a' && character <= 'z' ? character - ('a' - 'A') : character;
    }

    private static String quoteArgument(byte[] argument, int maxBytes) {
        return "'" + new String(argument, 0, Math.min(argument.length, maxBytes), ISO_8859_1) + "'";
    }

    public static void checkRequestId(byte[] requestId) {
        int length = requestId.length - RequestIds.getPrefixLength(requestId);
        if (requestId.length == 0 || length > Limits.MAX_REQUEST_ID_BYTES) {
            throw new CommandException(
                    "ERR request ID of " + length + " bytes must have 1 to " + Limits.MAX_REQUEST_ID_BYTES + " bytes");
        }
    }
}
