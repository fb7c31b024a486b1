package io.shardgate.protocol.command;

import io.shardgate.protocol.Slots;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code SCAN} and {@code HSCAN}.
 *
 * @param pattern the glob of {@code MATCH}
 * @param typeName the upper-case argument of {@code TYPE}
 * @param hasValues false with {@code NOVALUES}
 */
public record ScanOptions(
        byte @Nullable [] pattern, long count, @Nullable String typeName, boolean hasValues) {
    private static final int DEFAULT_COUNT = 10;
    private static final List<String> REDIS_TYPE_NAMES = List.of("STRING", "HASH", "LIST", "SET", "ZSET", "STREAM");

    /** Parses the options of {@code SCAN}, which start at {@code firstIndex}. */
    public static ScanOptions parseKeyScanOptions(byte[][] arguments, int firstIndex) {
        return parseOptions(arguments, firstIndex, true);
    }

    /** Parses the options of {@code HSCAN key cursor}. */
    public static ScanOptions parseFieldScanOptions(byte[][] arguments) {
        return parseOptions(arguments, 3, false);
    }

    /** Returns the slot of every key that the pattern can match, or {@link DataCommand#MULTIPLE_SLOTS}. */
    public int findSlot() {
        byte[] hashTag = findHashTag();
        return hashTag == null ? DataCommand.MULTIPLE_SLOTS : Slots.computeSlot(hashTag);
    }

    /** Returns the hash tag of every key that the pattern can match, or null if they may differ in it. */
    public byte @Nullable [] findHashTag() {
        if (pattern == null) {
            return null;
        }
        int literalLength = 0;
        while (literalLength < pattern.length && "*?[\\".indexOf(pattern[literalLength]) < 0) {
            literalLength++;
        }
        byte[] prefix = Arrays.copyOf(pattern, literalLength);
        boolean hasHashTag = Slots.getHashTag(prefix).length < literalLength;
        return hasHashTag || literalLength == pattern.length ? Slots.getHashTag(prefix) : null;
    }

    private static ScanOptions parseOptions(byte[][] arguments, int firstIndex, boolean isKeyScan) {
        byte[] pattern = null;
        long count = DEFAULT_COUNT;
        String typeName = null;
        boolean hasValues = true;
        for (int index = firstIndex; index < arguments.length; ) {
            byte[] option = arguments[index++];
            boolean hasOperand = index < arguments.length;
            if (hasOperand && Arguments.isKeyword(option, "MATCH")) {
                pattern = arguments[index++];
            } else if (hasOperand && Arguments.isKeyword(option, "COUNT")) {
                count = Arguments.parseInteger(arguments[index++]);
                if (count < 1) {
                    throw new CommandException(Arguments.SYNTAX_ERROR);
                }
            } else if (hasOperand && isKeyScan && Arguments.isKeyword(option, "TYPE")) {
                typeName = parseTypeName(arguments[index++]);
            } else if (!Arguments.isKeyword(option, "NOVALUES")) {
                throw new CommandException(Arguments.SYNTAX_ERROR);
            } else if (isKeyScan) {
                throw new CommandException("ERR NOVALUES option can only be used in HSCAN");
            } else {
                hasValues = false;
            }
        }
        return new ScanOptions(pattern, count, typeName, hasValues);
    }

    private static String parseTypeName(byte[] argument) {
        for (String typeName : REDIS_TYPE_NAMES) {
            if (Arguments.isKeyword(argument, typeName)) {
                return typeName;
            }
        }
        throw new CommandException("ERR unknown type name " + Arguments.quoteArgument(argument));
    }
}
