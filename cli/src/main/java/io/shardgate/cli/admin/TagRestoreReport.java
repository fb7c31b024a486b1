package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shardgate.cli.text.JsonText;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.transfer.KeyJson;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.server.history.DecodedWrite;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The result of {@code backup restore --tag}. It names every later trade, so its lists are in temporary files instead of the heap. */
final class TagRestoreReport implements AutoCloseable {
    private static final int MAX_LISTED_WRITE_COUNT = 100;
    private static final int MAX_LINE_LENGTH = 400;
    private static final String CHANGES_FIELD = ",\"changes\":[";

    /** One JSON value. It can exceed the heap, so it never becomes a string. */
    private interface Line {
        void writeText(Writer output) throws IOException;
    }

    /** Each line has a write's sequence, and the next one its JSON. */
    private static final class LineFile implements AutoCloseable {
        private final FileChannel channel;
        private final Writer writer;
        long lineCount;

        LineFile() throws IOException {
            channel = FileChannel.open(Files.createTempFile("shardgate-", ".jsonl"), READ, WRITE, DELETE_ON_CLOSE);
            writer = Channels.newWriter(channel, UTF_8);
        }

        void addWrite(long sequence, JsonNode json) {
            try {
                writer.write(sequence + "\n");
                JsonText.writeLine(writer, json);
                writer.write('\n');
                lineCount++;
            } catch (IOException e) {
                throw createWriteException(e);
            }
        }

        void flushLines() {
            try {
                writer.flush();
            } catch (IOException e) {
                throw createWriteException(e);
            }
        }

        /** Each line must be written once, in order. The archive shows a loss only after the write. */
        Stream<Line> streamLines(LongPredicate lossFilter) throws IOException {
            flushLines();
            BufferedReader reader = new BufferedReader(Channels.newReader(channel.position(0), UTF_8));
            Line nextLine = output -> {
                // The mark comes first, because a long line is shortened.
                if (lossFilter.test(Long.parseLong(reader.readLine()))) {
                    output.append((char) reader.read()).write("\"lost\":true,");
                }
                for (int character = reader.read(); character != '\n' && character >= 0; character = reader.read()) {
                    output.write(character);
                }
            };
            return LongStream.range(0, lineCount).mapToObj(_ -> nextLine);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        private static UncheckedIOException createWriteException(IOException cause) {
            return new UncheckedIOException(
                    "cannot store the list of later writes in directory=" + System.getProperty("java.io.tmpdir") + ": "
                            + cause.getMessage(),
                    cause);
        }
    }

    /** Shortens a long line, but not before {@code marker}. */
    private static final class TruncatingWriter extends Writer {
        private final StringBuilder prefix = new StringBuilder();
        private final String marker;
        private int markerIndex = -1;

        TruncatingWriter(String marker) {
            this.marker = marker;
        }

        @Override
        public void write(char[] characters, int offset, int length) {
            if (prefix.length() <= getMaxLength()) {
                // The marker can span several writes. A search from index 0 would take quadratic time.
                int searchIndex = Math.max(0, prefix.length() - marker.length());
                prefix.append(characters, offset, length);
                if (markerIndex < 0) {
                    markerIndex = prefix.indexOf(marker, searchIndex);
                }
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}

        String formatText() {
            return prefix.length() > getMaxLength() ? prefix.substring(0, getMaxLength()) + "..." : prefix.toString();
        }

        private int getMaxLength() {
            return markerIndex < 0 ? Integer.MAX_VALUE : Math.max(MAX_LINE_LENGTH, markerIndex);
        }
    }

    private final LineFile laterWrites = new LineFile();
    private final LineFile laterTrades = new LineFile();
    private long laterWriteCount;
    private @Nullable TradeRange tradeRange;
    private LongPredicate lossFilter = _ -> false;

    /** Why later writes may be missing from the lists. */
    private final Set<String> missingHistory = new LinkedHashSet<>();

    TagRestoreReport() throws IOException {}

    void addLaterWrite(DecodedWrite write) {
        boolean isListed = laterWriteCount++ < MAX_LISTED_WRITE_COUNT;
        if (isListed || write.isTrade()) {
            JsonNode json = ChangeJson.formatWrite(write);
            if (isListed) {
                laterWrites.addWrite(write.sequence(), json);
            }
            if (write.isTrade()) {
                laterTrades.addWrite(write.sequence(), json);
                tradeRange = tradeRange == null
                        ? new TradeRange(write.sequence(), write.sequence())
                        : tradeRange.addSequence(write.sequence());
            }
        }
    }

    /** Returns null if the tag has had no later trade. */
    @Nullable
    TradeRange findTradeRange() {
        return tradeRange;
    }

    void addMissingHistory(String cause) {
        missingHistory.add(cause);
    }

    /** {@code lossFilter} tests a write's sequence. */
    void setLossFilter(LongPredicate lossFilter) {
        this.lossFilter = lossFilter;
    }

    /** Throws now if the report could not be printed after the restore. */
    void flushLists() {
        laterWrites.flushLines();
        laterTrades.flushLines();
    }

    void printJson(Writer output, Instant time, List<KeyChange> changes, boolean isApplied) throws IOException {
        ObjectNode scalars = Output.createObject()
                .put("restoreTime", time.toString())
                .put("applied", isApplied)
                .put("laterWriteCount", laterWriteCount);
        if (tradeRange != null) {
            scalars.put("laterTradeRange", tradeRange.formatText());
        }
        if (!missingHistory.isEmpty()) {
            scalars.put("missingHistory", String.join(". Also, ", missingHistory));
        }
        String text = JsonText.formatIndented(scalars);
        output.write(text.substring(0, text.lastIndexOf('}')).stripTrailing());
        printArray(output, "changes", formatChanges(changes));
        printArray(output, "laterWrites", laterWrites.streamLines(lossFilter));
        printArray(output, "laterTrades", laterTrades.streamLines(lossFilter));
        output.write("\n}\n");
    }

    void printText(Writer output, List<KeyChange> changes, boolean isApplied) throws IOException {
        printSection(
                output,
                (isApplied ? "Changed " : "Would change ") + changes.size() + " keys",
                formatChanges(changes),
                "");
        printSection(
                output,
                "The archive has " + laterWriteCount + " later writes of this tag.",
                laterWrites.streamLines(lossFilter),
                CHANGES_FIELD);
        printSection(
                output,
                "Of those, " + laterTrades.lineCount
                        + " are trades with other hash tags. Undoing one side of a trade duplicates or destroys its item."
                        + (tradeRange == null || isApplied
                                ? ""
                                : " It needs --accept-trades " + tradeRange.formatText()),
                laterTrades.streamLines(lossFilter),
                CHANGES_FIELD);

        for (String cause : missingHistory) {
            output.write("These lists are incomplete: " + cause + "\n");
        }
    }

    @Override
    public void close() throws IOException {
        laterWrites.close();
        laterTrades.close();
    }

    private static Stream<Line> formatChanges(List<KeyChange> changes) {
        return changes.stream().map(change -> output -> JsonText.writeLine(output, KeyJson.formatChange(change)));
    }

    private static void printArray(Writer output, String name, Stream<Line> elements) throws IOException {
        output.write(",\n  \"" + name + "\" : [");
        String separator = "\n    ";
        for (var iterator = elements.iterator(); iterator.hasNext(); separator = ",\n    ") {
            iterator.next().writeText(output.append(separator));
        }
        output.write(" ]");
    }

    private static void printSection(Writer output, String heading, Stream<Line> lines, String marker)
            throws IOException {
        output.write(heading + "\n");
        for (var iterator = lines.iterator(); iterator.hasNext(); ) {
            TruncatingWriter line = new TruncatingWriter(marker);
            iterator.next().writeText(line);
            output.write("  " + line.formatText() + "\n");
        }
    }
}
