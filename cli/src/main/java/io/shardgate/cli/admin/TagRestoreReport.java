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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** The result of {@code backup restore --tag}. It names every later trade, so its lists are in temporary files instead of the heap. */
final class TagRestoreReport implements AutoCloseable {
    private static final int MAX_LISTED_WRITE_COUNT = 100;
    private static final int MAX_LINE_LENGTH = 400;
    private static final Pattern SEQUENCE_PATTERN = Pattern.compile("\"sequence\":(\\d+)");

    private static final class LineFile implements AutoCloseable {
        private final FileChannel channel;
        private final Writer writer;
        long lineCount;

        LineFile() throws IOException {
            channel = FileChannel.open(Files.createTempFile("shardgate-", ".jsonl"), READ, WRITE, DELETE_ON_CLOSE);
            writer = Channels.newWriter(channel, UTF_8);
        }

        void addLine(String line) {
            try {
                writer.append(line).append('\n');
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

        Stream<String> streamLines() throws IOException {
            flushLines();
            return new BufferedReader(Channels.newReader(channel.position(0), UTF_8)).lines();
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

    private final LineFile laterWrites = new LineFile();
    private final LineFile laterTrades = new LineFile();
    private long laterWriteCount;
    private LongPredicate lossFilter = _ -> false;

    /** Why later writes may be missing from the lists. */
    private final Set<String> missingHistory = new LinkedHashSet<>();

    TagRestoreReport() throws IOException {}

    void addLaterWrite(DecodedWrite write) {
        boolean isListed = laterWriteCount++ < MAX_LISTED_WRITE_COUNT;
        if (isListed || write.isTrade()) {
            String line = JsonText.formatLine(ChangeJson.formatWrite(write));
            if (isListed) {
                laterWrites.addLine(line);
            }
            if (write.isTrade()) {
                laterTrades.addLine(line);
            }
        }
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
        if (!missingHistory.isEmpty()) {
            scalars.put("missingHistory", String.join(". Also, ", missingHistory));
        }
        String text = JsonText.formatIndented(scalars);
        output.write(text.substring(0, text.lastIndexOf('}')).stripTrailing());
        printArray(output, "changes", formatChanges(changes));
        printArray(output, "laterWrites", markLosses(laterWrites));
        printArray(output, "laterTrades", markLosses(laterTrades));
        output.write("\n}\n");
    }

    void printText(Writer output, List<KeyChange> changes, boolean isApplied) throws IOException {
        printSection(
                output, (isApplied ? "Changed " : "Would change ") + changes.size() + " keys", formatChanges(changes));
        printSection(
                output, "The archive has " + laterWriteCount + " later writes of this tag.", markLosses(laterWrites));
        printSection(
                output,
                "Of those, " + laterTrades.lineCount
                        + " are trades with other hash tags. Undoing one side of a trade duplicates or destroys its item.",
                markLosses(laterTrades));
        for (String cause : missingHistory) {
            output.write("These lists are incomplete: " + cause + "\n");
        }
    }

    @Override
    public void close() throws IOException {
        laterWrites.close();
        laterTrades.close();
    }

    /** The archive shows a loss only after the write. The mark comes first, because a long line is shortened. */
    private Stream<String> markLosses(LineFile file) throws IOException {
        return file.streamLines().map(line -> {
            Matcher match = SEQUENCE_PATTERN.matcher(line);
            return match.find() && lossFilter.test(Long.parseLong(match.group(1)))
                    ? "{\"lost\":true," + line.substring(1)
                    : line;
        });
    }

    private static Stream<String> formatChanges(List<KeyChange> changes) {
        return changes.stream().map(KeyJson::formatChange).map(JsonText::formatLine);
    }

    private static void printArray(Writer output, String name, Stream<String> elements) throws IOException {
        output.write(",\n  \"" + name + "\" : [");
        String separator = "\n    ";
        for (var iterator = elements.iterator(); iterator.hasNext(); separator = ",\n    ") {
            output.append(separator).append(iterator.next());
        }
        output.write(" ]");
    }

    private static void printSection(Writer output, String heading, Stream<String> lines) throws IOException {
        output.write(heading + "\n");
        for (var iterator = lines.iterator(); iterator.hasNext(); ) {
            String line = iterator.next();
            output.write("  " + (line.length() > MAX_LINE_LENGTH ? line.substring(0, MAX_LINE_LENGTH) + "..." : line)
                    + "\n");
        }
    }
}
