package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.backup.WriteFeed;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.protocol.Slots;
import io.shardgate.protocol.command.PoolTable;
import io.shardgate.server.history.DecodedWrite;
import io.shardgate.server.history.HashTag;
import io.shardgate.server.history.WriteDecoders;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "changes", description = "Print the writes in a backup's archive as JSON Lines.")
public final class ChangesCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Pattern POSITION_PATTERN = Pattern.compile("(\\d+-\\d+):(\\d{1,9}):(\\d{1,18})");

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

    private final Writer output = new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8);

    /** The shards of the point that is being printed. */
    private PoolTable pools = PoolTable.createInitial(0, 1);

    private final class LinePrinter implements WriteFeed.Listener {
        private final WriteDecoders decoders;

        LinePrinter(WriteDecoders decoders) {
            this.decoders = decoders;
        }

        @Override
        public void handleWrite(PointName point, ShardChain chain, ArchivedWrite write) throws IOException {
            Optional<DecodedWrite> decoded = decoders.decodeWrite(point, chain.shardId(), write);
            if (decoded.isPresent() && write.timeMillis() >= since.toEpochMilli()) {
                output.write(ChangeJson.formatWrite(decoded.get())
                                .put("position", formatPoint(point) + ":" + chain.shardId() + ":" + write.sequence())
                        + "\n");
            }
        }

        @Override
        public void handleGap(PointName point, int shardId, long previousSequence, long lastSequence, boolean isLost)
                throws IOException {
            output.write(Output.createObject()
                            .put("event", isLost ? "lost" : "gap")
                            .put("time", RestoreWindow.formatTime(point.timeMillis()))
                            .put("shard", shardId)
                            .put("firstSequence", previousSequence + 1)
                            .put("lastSequence", lastSequence)
                    + "\n");
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        HashTag tag = tagText == null ? null : HashTag.parseTag(tagText);
        ClusterArchive archive = archiveOptions.openArchive();
        List<PointName> names = archive.listPoints();
        Matcher resumed = POSITION_PATTERN.matcher(Objects.requireNonNullElse(position, ""));
        if (!resumed.matches() && position != null) {
            throw new CliException("--after is '" + position + "', but must be the position of a line");
        } else if (names.isEmpty()) {
            throw new CliException("the archive has no restore point");
        }
        int baseIndex = position == null
                ? PointName.findLastAt(names, since.minusMillis(1))
                        .map(names::indexOf)
                        .orElse(0)
                : names.stream().map(ChangesCommand::formatPoint).toList().indexOf(resumed.group(1)) - 1;
        if (baseIndex < 0) {
            throw new CliException("position=" + position + " is from another archive, or older than the retention");
        }
        WriteFeed feed = new WriteFeed(
                archive,
                archive.readPoint(names.get(baseIndex)),
                new LinePrinter(new WriteDecoders(
                        archive,
                        (shardId, key) -> (tag == null || tag.isTagOf(key))
                                && pools.getSlots(shardId).containsSlot(Slots.computeSlot(key)))));
        if (position != null) {
            feed.skipWrites(
                    archive.readPoint(names.get(baseIndex + 1)),
                    Integer.parseInt(resumed.group(2)),
                    Long.parseLong(resumed.group(3)));
        }
        printPoints(archive, feed, tag, names.subList(baseIndex + 1, names.size()));
        for (long lastNumber = names.getLast().number(); isFollowing; ) {
            Thread.sleep(POLL_INTERVAL);
            List<PointName> laterNames = archive.listPoints(lastNumber + 1);
            printPoints(archive, feed, tag, laterNames);
            lastNumber =
                    laterNames.isEmpty() ? lastNumber : laterNames.getLast().number();
        }
        return 0;
    }

    private void printPoints(ClusterArchive archive, WriteFeed feed, @Nullable HashTag tag, List<PointName> names)
            throws IOException {
        try {
            for (PointName name : names) {
                RestorePoint point = archive.readPoint(name);
                pools = point.createPoolTable(archive.clusterId());
                for (ShardChain chain : tag == null
                        ? point.shards()
                        : point.findChainOfKey(archive.clusterId(), tag.createKey()).stream()
                                .toList()) {
                    feed.readChain(name, chain);
                }
            }
        } finally {
            output.flush();
        }
    }

    private static String formatPoint(PointName point) {
        return point.number() + "-" + point.timeMillis();
    }
}
