package io.shardgate.cli.text;

import io.shardgate.core.runtime.ByteSizes;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats durations and sizes. */
public final class Units {
    public static final long MEBIBYTE = 1L << 20;
    public static final long GIBIBYTE = 1L << 30;

    /** Larger values mean "unlimited", and are reduced to these, whose sums and small multiples still fit a long. */
    private static final Duration MAX_DURATION = Duration.ofDays(3650);

    private static final long MAX_SIZE_BYTES = 1L << 50;

    private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([a-z]*)");
    private static final Map<String, Long> NANOS_BY_UNIT = Map.of(
            "ns", 1L,
            "us", 1_000L,
            "ms", 1_000_000L,
            "s", 1_000_000_000L,
            "m", 60_000_000_000L,
            "min", 60_000_000_000L,
            "h", 3_600_000_000_000L,
            "d", 86_400_000_000_000L);
    private static final Map<String, Long> BYTES_BY_UNIT = Map.ofEntries(
            Map.entry("", 1L),
            Map.entry("b", 1L),
            Map.entry("kb", 1_000L),
            Map.entry("mb", 1_000_000L),
            Map.entry("gb", 1_000_000_000L),
            Map.entry("tb", 1_000_000_000_000L),
            Map.entry("k", 1L << 10),
            Map.entry("m", MEBIBYTE),
            Map.entry("g", GIBIBYTE),
            Map.entry("kib", 1L << 10),
            Map.entry("mib", MEBIBYTE),
            Map.entry("gib", GIBIBYTE),
            Map.entry("tib", 1L << 40));

    private Units() {}

    /** Converts an option such as {@code 100MB} to bytes. */
    public static final class SizeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseSize(text);
        }
    }

    public static Duration parseDuration(String text) {
        return Duration.ofNanos(
                text.equals("0")
                        ? 0
                        : parseQuantity(
                                text, NANOS_BY_UNIT, MAX_DURATION.toNanos(), "a duration such as 50ms, 5s, 10m or 1h"));
    }

    /** Also accepts a rate such as {@code 100MB/s}. */
    public static long parseSize(String text) {
        return parseQuantity(
                text.replaceFirst("/s$", ""), BYTES_BY_UNIT, MAX_SIZE_BYTES, "a size such as 512KiB, 100MB or 2GiB");
    }

    public static String formatDuration(Duration duration) {
        if (duration.toSeconds() < 1) {
            return String.format(Locale.ROOT, "%.1f ms", duration.toNanos() / 1e6);
        }
        if (duration.toMinutes() < 2) {
            return String.format(Locale.ROOT, "%.1f s", duration.toMillis() / 1e3);
        }
        return duration.toMinutes() + " min " + duration.toSecondsPart() + " s";
    }

    /** Formats {@code duration} so that {@link #parseDuration} returns the same value. */
    public static String formatExactDuration(Duration duration) {
        return BigDecimal.valueOf(duration.toNanos(), 9).stripTrailingZeros().toPlainString() + "s";
    }

    public static String formatSize(long byteCount) {
        return ByteSizes.formatSize(byteCount);
    }

    /** Like {@link #formatSize}, but exact if rounding would hide the difference from one of {@code otherSizes}. */
    public static String formatDistinctSize(long byteCount, long... otherSizes) {
        String text = formatSize(byteCount);
        if (LongStream.of(otherSizes)
                .noneMatch(other -> other != byteCount && formatSize(other).equals(text))) {
            return text;
        }
        return text + " (" + byteCount + " bytes)";
    }

    private static long parseQuantity(String text, Map<String, Long> factors, long maxValue, String expectedForm) {
        Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
        if (factor == null) {
            throw new TypeConversionException("'" + text + "' is not " + expectedForm);
        }
        try {
            return Math.min(
                    maxValue,
                    new BigDecimal(matcher.group(1))
                            .multiply(BigDecimal.valueOf(factor))
                            .toBigInteger()
                            .longValueExact());
        } catch (ArithmeticException exception) {
            throw new TypeConversionException("'" + text + "' is too large");
        }
    }
}
