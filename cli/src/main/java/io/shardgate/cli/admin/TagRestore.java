package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.ShardgateException;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.server.history.HashTag;
import io.shardgate.server.history.TagHistory;
import io.shardgate.transport.Deadline;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the steps of {@code backup restore --tag}, which is one guarded write to a running cluster. */
final class TagRestore extends RouterSelection {
    /** How late a restore point may be before the backup counts as stopped. This decides only when to refuse. */
    private static final Duration POINT_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_SAMPLED_INTERVAL_COUNT = 9;

    @Option(
            names = "--tag",
            required = true,
            paramLabel = "TAG",
            description = "Instead, set only this hash tag's keys in a live cluster to their state at --time.")
    private String tagText;

    @Option(names = "--dry-run", description = "With --tag: show the changes without making them.")
    private boolean isDryRun;

    @Option(
            names = "--allow-incomplete-history",
            description =
                    "With --tag: continue although the archive lacks later writes. Trades among them are not listed.")
    private boolean allowsIncompleteHistory;

    @Option(
            names = "--accept-trades",
            paramLabel = "FIRST-LAST",
            converter = TradeRange.Converter.class,
            description =
                    "With --tag: undo this side of the later trades with these sequences, as --dry-run prints them.")
    private @Nullable TradeRange acceptedTrades;

    /** The guards of the write refer to the live keys that were read, so the history must reach that read to name each trade that it undoes. */
    void restoreTag(ClusterArchive archive, Instant time, SuspectPointOption suspectOption, AdminOptions admin)
            throws IOException, InterruptedException {
        HashTag tag = HashTag.parseTag(tagText);
        ClientSettings settings = createSettings(admin);
        try (TagRestoreReport report = new TagRestoreReport();
                ShardgateClient client = ShardgateClient.connectToCluster(settings)) {
            boolean isOwnArchive = client.getClusterId() == archive.clusterId();
            if (!isOwnArchive) {
                checkHistory(
                        List.of("the archive is of clusterId=" + Long.toHexString(archive.clusterId())
                                + ", and has no write of the routers' clusterId="
                                + Long.toHexString(client.getClusterId())),
                        report);
            }
            waitForPoint(archive, time);
            TagHistory history = new TagHistory(archive, tag, time, report::addLaterWrite);
            history.readNewPoints();
            List<KeyChange> values = history.readKeys();
            suspectOption.checkReasons(history.listSuspectReasons());
            checkHistory(history.listMissingHistory(), report);

            LiveTag live = new LiveTag(client, settings, tag);
            List<KeyChange> changes = live.computeDifference(values);
            boolean isLate = isOwnArchive && !waitForHistory(archive, history, live);
            List<String> causes = new ArrayList<>(history.listMissingHistory());
            if (isLate) {
                causes.add("the archive has not reached sequence=" + live.getSequence() + " of shardId="
                        + live.getShardId() + "; 'backup status' tells why");
            }
            if (!history.hasConsistentEnd()) {
                causes.add("no consistent restore point follows the tag's last write, so the archive may lack a forced"
                        + " recovery of another group; 'backup status' tells why");
            }
            checkHistory(causes, report);
            report.setLossFilter(history::isLost);
            report.flushLists();
            TradeRange unacceptedTrades = changes.isEmpty() ? null : findUnacceptedTrades(report);
            boolean isApplied = !isDryRun && unacceptedTrades == null;
            if (isApplied && !live.applyChanges(changes)) {
                throw new CliException(
                        "nothing was restored, because a client has changed the tag's keys meanwhile; log the player out, and try again");
            }
            Writer output = new BufferedWriter(new OutputStreamWriter(System.out, UTF_8));
            if (admin.isJson()) {
                report.printJson(output, time, changes, isApplied);
            } else {
                report.printText(output, changes, isApplied);
            }
            output.flush();
            if (isDryRun) {
                live.checkRequestLimits(changes);
            } else if (unacceptedTrades != null) {
                throw new CliException("nothing was restored, because undoing one side of the listed trades duplicates"
                        + " or destroys their items. If you correct the other players yourself, add --accept-trades "
                        + unacceptedTrades.formatText());
            }
        } catch (ShardgateException e) {
            throw new CliException(String.valueOf(e.getMessage()), e);
        }
    }

    private @Nullable TradeRange findUnacceptedTrades(TagRestoreReport report) {
        TradeRange trades = report.findTradeRange();
        return trades != null && acceptedTrades != null && acceptedTrades.containsRange(trades) ? null : trades;
    }

    /** Each cause needs another action of the operator, so none may hide the others. */
    private void checkHistory(List<String> causes, TagRestoreReport report) {
        causes.forEach(report::addMissingHistory);
        if (!causes.isEmpty() && !allowsIncompleteHistory) {
            throw new CliException(
                    "nothing was restored, because a later trade may be unknown: " + String.join(". Also, ", causes)
                            + ". If other records show the player's trades, add --allow-incomplete-history");
        }
    }

    /** A running backup has not archived the last seconds yet. */
    private static void waitForPoint(ClusterArchive archive, Instant time) throws IOException {
        Duration age = Duration.between(time, Instant.now()).abs();
        Deadline deadline = new Deadline(
                age.compareTo(POINT_TIMEOUT) < 0 ? POINT_TIMEOUT.minus(age) : Duration.ZERO, POLL_INTERVAL);
        while (archive.listPoints().stream()
                        .noneMatch(name -> name.isConsistent() && name.timeMillis() >= time.toEpochMilli())
                && deadline.waitForRetry()) {
            ProgressLine.TERMINAL.showText("Waiting for a restore point after " + time);
        }
        ProgressLine.TERMINAL.eraseLine();
    }

    /** Returns whether {@code history} has reached the read of {@code live}. */
    private static boolean waitForHistory(ClusterArchive archive, TagHistory history, LiveTag live) throws IOException {
        Deadline deadline = new Deadline(computeNextPointTimeout(archive.listPoints()), POLL_INTERVAL);
        history.readNewPoints();
        while (!(history.hasReached(live.getShardId(), live.getSequence()) && history.hasConsistentEnd())
                && deadline.waitForRetry()) {
            ProgressLine.TERMINAL.showText("Waiting for a restore point with the latest writes");
            history.readNewPoints();
        }
        ProgressLine.TERMINAL.eraseLine();
        return history.hasReached(live.getShardId(), live.getSequence());
    }

    /** The archive does not tell the backup's interval, so this uses the median of the last ones. */
    private static Duration computeNextPointTimeout(List<PointName> names) {
        if (names.isEmpty()) {
            return Duration.ZERO;
        }
        long[] intervalsMillis = IntStream.range(Math.max(1, names.size() - MAX_SAMPLED_INTERVAL_COUNT), names.size())
                .mapToLong(index ->
                        names.get(index).timeMillis() - names.get(index - 1).timeMillis())
                .sorted()
                .toArray();
        long intervalMillis = intervalsMillis.length == 0 ? 0 : intervalsMillis[(intervalsMillis.length - 1) / 2];
        long ageMillis =
                Math.max(0, Instant.now().toEpochMilli() - names.getLast().timeMillis());
        return POINT_TIMEOUT.plusMillis(intervalMillis - ageMillis);
    }
}
