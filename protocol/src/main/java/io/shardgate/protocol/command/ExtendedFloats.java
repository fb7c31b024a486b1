package io.shardgate.protocol.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The arithmetic of {@code INCRBYFLOAT}. Its results are those of Valkey on x86, whose {@code long double} has a significand of 64 bits. */
public final class ExtendedFloats {
    public static final String NOT_FLOAT_ERROR = "ERR value is not a valid float";

    private static final int SIGNIFICAND_BITS = 64;
    private static final int MAX_DECIMAL_EXPONENT = 4_932;
    private static final int MAX_TEXT_BYTES = 5_119;
    private static final int PRINTED_DECIMAL_COUNT = 17;
    private static final BigDecimal TWO = BigDecimal.valueOf(2);
    private static final BigDecimal HALF = new BigDecimal("0.5");
    private static final Pattern INFINITY = Pattern.compile("[+-]?inf(inity)?", Pattern.CASE_INSENSITIVE);

    private ExtendedFloats() {}

    /** A null {@code value} is 0. One that is not a number throws {@code valueErrorText}. */
    public static byte[] addIncrement(byte @Nullable [] value, byte[] increment, String valueErrorText) {
        BigDecimal first = value == null ? BigDecimal.ZERO : parseNumber(value, valueErrorText);
        BigDecimal second = parseNumber(increment, NOT_FLOAT_ERROR);
        BigDecimal sum = first == null || second == null ? null : first.add(second);
        if (sum == null || getDecimalExponent(sum) > MAX_DECIMAL_EXPONENT) {
            throw new CommandException("ERR increment would produce NaN or Infinity");
        }
        String text = roundNumber(sum)
                .setScale(PRINTED_DECIMAL_COUNT, RoundingMode.HALF_EVEN)
                .toPlainString();
        int endIndex = text.length();
        while (text.charAt(endIndex - 1) == '0') {
            endIndex--;
        }
        return text.substring(0, text.charAt(endIndex - 1) == '.' ? endIndex - 1 : endIndex)
                .getBytes(ISO_8859_1);
    }

    static void checkFiniteIncrement(byte[] increment) {
        if (parseNumber(increment, NOT_FLOAT_ERROR) == null) {
            throw new CommandException("ERR value is NaN or Infinity");
        }
    }

    /** Returns null for an infinity. */
    private static @Nullable BigDecimal parseNumber(byte[] bytes, String errorText) {
        String text = bytes.length > MAX_TEXT_BYTES ? "" : new String(bytes, ISO_8859_1);
        if (INFINITY.matcher(text).matches()) {
            return null;
        }
        BigDecimal number;
        try {
            number = new BigDecimal(text);
        } catch (NumberFormatException notNumber) {
            throw new CommandException(errorText);
        }
        if (number.signum() != 0 && Math.abs(getDecimalExponent(number)) > MAX_DECIMAL_EXPONENT) {
            throw new CommandException(errorText);
        }
        return roundNumber(number);
    }

    private static long getDecimalExponent(BigDecimal number) {
        return (long) number.precision() - number.scale();
    }

    private static BigDecimal roundNumber(BigDecimal number) {
        if (number.signum() == 0) {
            return BigDecimal.ZERO;
        }
        // Four bits for each leading decimal zero give the number an integer part.
        int leadingBitCount = 4 * (int) Math.max(0, 1 - getDecimalExponent(number));
        int binaryExponent = multiplyByPowerOfTwo(number.abs(), leadingBitCount)
                        .toBigInteger()
                        .bitLength()
                - leadingBitCount;
        BigDecimal significand =
                multiplyByPowerOfTwo(number, SIGNIFICAND_BITS - binaryExponent).setScale(0, RoundingMode.HALF_EVEN);
        return multiplyByPowerOfTwo(significand, binaryExponent - SIGNIFICAND_BITS);
    }

    private static BigDecimal multiplyByPowerOfTwo(BigDecimal number, int exponent) {
        return number.multiply(exponent >= 0 ? TWO.pow(exponent) : HALF.pow(-exponent));
    }
}
