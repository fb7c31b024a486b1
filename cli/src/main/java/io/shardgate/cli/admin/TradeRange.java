package io.shardgate.cli.admin;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Names the trades of one hash tag by the sequences of the first and the last one. */
record TradeRange(long firstSequence, long lastSequence) {
    static final class Converter implements ITypeConverter<TradeRange> {
        private static final Pattern PATTERN = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

        @Override
        public TradeRange convert(String text) {
            Matcher match = PATTERN.matcher(text);
            if (!match.matches()) {
                throw new TypeConversionException(
                        "'" + text + "' must be the sequences FIRST-LAST that --dry-run prints");
            }
            return new TradeRange(Long.parseLong(match.group(1)), Long.parseLong(match.group(2)));
        }
    }

    TradeRange addSequence(long sequence) {
        return new TradeRange(Math.min(firstSequence, sequence), Math.max(lastSequence, sequence));
    }

    boolean containsRange(TradeRange other) {
        return firstSequence <= other.firstSequence && other.lastSequence <= lastSequence;
    }

    String formatText() {
        return firstSequence + "-" + lastSequence;
    }
}
