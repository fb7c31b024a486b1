package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.backup.MissingPoints;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.ConflictName;
import io.shardgate.backup.format.DamagedArchiveException;
import io.shardgate.backup.format.PointName;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.JsonText;
import io.shardgate.cli.text.Output;
import io.shardgate.server.history.DecodedWrite;
import io.shardgate.server.history.FeedPosition;
import io.shardgate.server.history.HashTag;
import io.shardgate.server.history.HistoryReader;
import io.shardgate.server.history.WriteTime;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "changes", description = "Print the writes in a backup's archive as JSON Lines.")
public final class ChangesCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Mixin
    private ArchiveOptions archiveOptions;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Omit the writes before this RFC 3339 time.")
    private Instant since = Instant.EPOCH;

    @Option(names = "--after", paramLabel = "POSITION", description = "Resume after the line that has this position.")
    private @Nullable String position;

    @Option(
            names = "--tag",
            paramLabel = "TAG",
            description = "Print only the keys of this hash tag, given without braces.")
    private @Nullable String tagText;

    @Option(names = "--follow", description = "Keep printing as the backup adds writes.")
    private boolean isFollowing;

    @Option(
            names = "--allow-inconsistent",
            description = "End with the writes that wait for the home's part of a trade, without their positions.")
    private boolean allowsInconsistent;

    private boolean hasPositions = true;
    private final Writer output = new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8);

    private final class LinePrinter implements HistoryReader.Listener {
        @Override
        public void handleEntry(
                FeedPosition linePosition, ArchivedWrite entry, WriteTime time, @Nullable DecodedWrite write) {
            if (write != null && time.mayBeSince(since.toEpochMilli())) {
                ObjectNode line = ChangeJson.formatWrite(write);
                printLine(hasPositions ? line.put("position", linePosition.formatText()) : line);
            }
        }

        @Override
        public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost) {
            printLine(Output.createObject()
                    .put("event", isLost ? "lost" : "gap")
                    .put("time", RestoreWindow.formatTime(point.timeMillis()))
                    .put("shard", shardId)
                    .put("firstSequence", previousSequence + 1)
                    .put("lastSequence", lastSequence));
        }

        /** A failure of the output is no IOException, because only those of the archive are retried. */
        private void printLine(JsonNode line) {
            try {
                JsonText.writeLine(output, line);
                output.write('\n');
            } catch (IOException e) {
                throw new CliException(String.valueOf(e.getMessage()), e);
            }
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (isFollowing && allowsInconsistent) {
            throw new CliException("--allow-inconsistent cannot be combined with --follow");
        }
        ClusterArchive archive = archiveOptions.openArchive();
        HistoryReader reader = openReader(archive);
        String reportedFailure = "";
        while (true) {
            String failure = printNewPoints(reader);
            if (!isFollowing) {
                MissingPoints.findMissingEnd(archive).ifPresent(problem -> {
                    throw new CliException("the last writes may be absent from the output: " + problem);
                });
                printWaitingWrites(reader);
                checkConflicts(archive);
                return 0;
            } else if (!failure.isEmpty() && reportedFailure.isEmpty()) {
                System.err.println("shardgate: waiting for the archive: " + failure);
            }
            reportedFailure = failure;
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** The {@code lost} events of a copy's writes follow only once the conflict is resolved. */
    private static void checkConflicts(ClusterArchive archive) throws IOException {
        for (ConflictName conflict : archive.listConflicts()) {
            if (conflict.isUnresolved()) {
                throw new CliException("the output may have the writes of a copy: " + conflict.describeProblem());
            }
        }
    }

    private void printWaitingWrites(HistoryReader reader) throws IOException {
        int shardCount = reader.listWaitingShardIds().size();
        if (shardCount > 0 && allowsInconsistent) {
            hasPositions = false;
            reader.readWaitingWrites();
            output.flush();
        } else if (shardCount > 0) {
            throw new CliException("the last writes of " + shardCount + " shards wait for the home's part of a trade,"
                    + " which may not be archived yet. Continue with --after later, or add --allow-inconsistent");
        }
    }

    private HistoryReader openReader(ClusterArchive archive) throws IOException {
        HashTag tag = tagText == null ? null : HashTag.parseTag(tagText);
        List<PointName> names = archive.listPoints();
        FeedPosition resumed = position == null
                ? null
                : FeedPosition.parsePosition(position)
                        .orElseThrow(() ->
                                new CliException("--after is '" + position + "', but must be the position of a line"));
        if (names.isEmpty()) {
            throw new CliException("the archive has no restore point");
        } else if (resumed == null) {
            PointName baseName = PointName.listLeadingBefore(names, since).reversed().stream()
                    .filter(name -> tag != null || name.isConsistent())
                    .findFirst()
                    .flatMap(name -> PointName.findLastCutBy(names, name))
                    .orElse(names.getFirst());
            return HistoryReader.startAfterPoint(archive, names, baseName, tag, new LinePrinter());
        }
        HistoryReader reader = HistoryReader.resumeAfterWrite(archive, names, resumed, tag, new LinePrinter());
        if (reader == null) {
            throw new CliException("position=" + position + " is from another archive, or older than the retention");
        }
        return reader;
    }

    /** Returns why the archive is unavailable, if {@code --follow} waits for it, and otherwise an empty string. */
    private String printNewPoints(HistoryReader reader) throws IOException {
        try {
            reader.readNewPoints();
            return "";
        } catch (IOException | UncheckedIOException e) {
            if (!isFollowing
                    || e instanceof DamagedArchiveException
                    || e.getCause() instanceof DamagedArchiveException) {
                throw e;
            }
            return String.valueOf(e.getMessage());
        } finally {
            output.flush();
        }
    }
}
