package io.shardgate.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The forms of request IDs. A UUIDv7 carries its own time, so that a shard can expire its record. */
public final class RequestIds {
    /** Makes a request ID permanent. It is not part of the ID. */
    public static final String PERMANENT_PREFIX = "permanent:";

    /** The start of the error for an ID that another command has used, or that was cancelled. */
    public static final String REUSED_ERROR_PREFIX = "REQIDREUSED ";

    /** The start of the error for a UUIDv7 that is too old. */
    public static final String EXPIRED_ERROR_PREFIX = "REQIDEXPIRED ";

    /** The start of the error for a UUIDv7 that is too far ahead. */
    public static final String FUTURE_ERROR_PREFIX = "ERR the request ID is too far in the future";

    /** How often a sender replaces the generated ID of one write with an ID of the suggested time. */
    public static final int MAX_REPLACEMENT_COUNT = 3;

    private static final byte[] PERMANENT_PREFIX_BYTES = PERMANENT_PREFIX.getBytes(StandardCharsets.US_ASCII);
    private static final String SUGGESTION_PREFIX = "; generate new IDs with time=";
    private static final Pattern SUGGESTION = Pattern.compile(SUGGESTION_PREFIX + "([0-9]{1,15})$");
    private static final int TEXT_LENGTH = 36;
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

    private RequestIds() {}

    /** Returns a UUIDv7 (RFC 9562) with 74 random bits, as lowercase hyphenated ASCII text. */
    public static byte[] generateUuidV7(long unixTimeMillis, RandomGenerator random) {
        long highBits = (unixTimeMillis << 16) | 0x7000 | (random.nextLong() & 0x0FFF);
        long lowBits = (random.nextLong() >>> 2) | Long.MIN_VALUE;
        byte[] text = new byte[TEXT_LENGTH];
        int digitIndex = 0;
        for (int index = 0; index < TEXT_LENGTH; index++) {
            if (isSeparatorIndex(index)) {
                text[index] = '-';
            } else {
                long bits = digitIndex < 16 ? highBits : lowBits;
                text[index] = HEX_DIGITS[(int) (bits >>> (60 - 4 * (digitIndex % 16))) & 0xF];
                digitIndex++;
            }
        }
        return text;
    }

    /** Returns the time of a UUIDv7. Any other request ID is permanent, and has none. */
    public static OptionalLong findTimeMillis(byte[] requestId) {
        if (requestId.length != TEXT_LENGTH
                || requestId[14] != '7'
                || Character.digit(requestId[19], 16) >> 2 != 0b10) {
            return OptionalLong.empty();
        }
        long timeMillis = 0;
        for (int index = 0; index < TEXT_LENGTH; index++) {
            int digit = Character.digit(requestId[index], 16);
            if (isSeparatorIndex(index) ? requestId[index] != '-' : digit < 0) {
                return OptionalLong.empty();
            }
            timeMillis = digit >= 0 && index < 13 ? timeMillis << 4 | digit : timeMillis;
        }
        return OptionalLong.of(timeMillis);
    }

    private static boolean isSeparatorIndex(int index) {
        return index == 8 || index == 13 || index == 18 || index == 23;
    }

    /** Returns the length of the {@link #PERMANENT_PREFIX} of {@code requestId}, or 0 if it has none. */
    public static int getPrefixLength(byte[] requestId) {
        int length = PERMANENT_PREFIX_BYTES.length;
        return requestId.length >= length && Arrays.equals(requestId, 0, length, PERMANENT_PREFIX_BYTES, 0, length)
                ? length
                : 0;
    }

    /** Returns whether {@code errorText} refuses a UUIDv7 as too old or too far ahead. */
    public static boolean isTimeRefusal(String errorText) {
        ErrorCode code = ErrorCode.parseCode(errorText);
        return code == ErrorCode.REQUEST_ID_EXPIRED || code == ErrorCode.REQUEST_ID_IN_FUTURE;
    }

    /** Returns the error text of the RESP value {@code reply} if that is a time refusal, and otherwise null. */
    public static @Nullable String findTimeRefusal(byte[] reply) {
        if (reply[0] != '-') {
            return null;
        }
        String errorText = new String(reply, 1, reply.length - 3, StandardCharsets.ISO_8859_1);
        return isTimeRefusal(errorText) ? errorText : null;
    }

    /** Returns the end of a time refusal, which names a time that the shard accepts now. */
    public static String formatSuggestedTime(long unixTimeMillis) {
        return SUGGESTION_PREFIX + unixTimeMillis;
    }

    /** Returns the time that {@link #formatSuggestedTime} added to {@code errorText}, if that is a time refusal. */
    public static OptionalLong findSuggestedTime(String errorText) {
        if (!isTimeRefusal(errorText)) {
            return OptionalLong.empty();
        }
        Matcher matcher = SUGGESTION.matcher(errorText);
        return matcher.find() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }
}
