package io.shardgate.cli.admin;

import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Output;
import io.shardgate.cli.text.ProgressLine;
import io.shardgate.cli.transfer.KeyJson;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.ShardgateClient;
import io.shardgate.client.ShardgateException;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.server.history.HashTag;
import io.shardgate.server.history.TagHistory;
import io.shardgate.transport.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The options and the steps of {@code backup restore --tag}, which is one guarded write to a running cluster. */
final class TagRestore extends RouterSelection {
    /** Exceeds the default intervals between restore points. */
    private static final Duration POINT_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_LISTED_WRITE_COUNT = 100;
    private static final int MAX_LINE_LENGTH = 400;

    @Option(
            names = "--tag",
            required = true,
            paramLabel = "TAG",
            description = "Instead, set only this hash tag's keys in a live cluster to their state at --time.")
    private String tagText;

    @Option(names = "--dry-run", description = "With --tag: show the changes without making them.")
    private boolean isDryRun;

    void restoreTag(ClusterArchive archive, Instant time, AdminOptions admin) throws IOException, InterruptedException {
        HashTag tag = HashTag.parseTag(tagText);
        ClientSettings settings = createSettings(admin);
        waitForPoint(archive, time);
        ObjectNode json =
                Output.createObject().put("restoreTime", time.toString()).put("laterWriteCount", 0);
        ArrayNode laterWrites = json.putArray("laterWrites");
        ArrayNode laterTrades = json.putArray("laterTrades");
        List<KeyChange> values = TagHistory.readKeys(archive, tag, time, write -> {
            json.put("laterWriteCount", json.get("laterWriteCount").asLong() + 1);
            if (write.transaction() != null) {
                laterTrades.add(ChangeJson.formatWrite(write));
            }
            if (laterWrites.size() < MAX_LISTED_WRITE_COUNT) {
                laterWrites.add(ChangeJson.formatWrite(write));
            }
        });
        List<KeyChange> changes = writeValues(settings, tag, values);
        json.put("applied", !isDryRun)
                .putArray("changes")
                .addAll(changes.stream().map(KeyJson::formatChange).toList());
        admin.printResult(
                json,
                (isDryRun ? "Would change " : "Changed ") + changes.size() + " keys" + formatLines(json.get("changes"))
                        + "\nThe archive has " + json.get("laterWriteCount")
                        + " later writes of this tag." + formatLines(laterWrites)
                        + "\nOf those, " + laterTrades.size()
                        + " are trades with other slots. Undoing one side of a trade duplicates or destroys its item."
                        + formatLines(laterTrades));
    }

    private List<KeyChange> writeValues(ClientSettings settings, HashTag tag, List<KeyChange> values)
            throws IOException, InterruptedException {
        try (ShardgateClient client = ShardgateClient.connectToCluster(settings)) {
            LiveTag live = new LiveTag(
                    client.createSession(),
                    TagKeys.listKeys(
                            settings,
                            client.getPools().getPoolOfKey(tag.createKey()).index(),
                            tag));
            List<KeyChange> changes = live.computeDifference(values);
            if (!isDryRun && !changes.isEmpty() && !live.applyChanges(changes)) {
                throw new CliException(
                        "nothing was restored, because a client has changed the tag's keys meanwhile; log the player out, and try again");
            }
            return changes;
        } catch (ShardgateException e) {
            throw new CliException(String.valueOf(e.getMessage()), e);
        }
    }

    /** A running backup has not archived the last seconds yet. */
    private static void waitForPoint(ClusterArchive archive, Instant time) throws IOException {
        Duration age = Duration.between(time, Instant.now()).abs();
        Deadline deadline = new Deadline(
                age.compareTo(POINT_TIMEOUT) < 0 ? POINT_TIMEOUT.minus(age) : Duration.ZERO, POLL_INTERVAL);
        while (RestoreWindow.fromPoints(archive.listPoints()).latestMillis() < time.toEpochMilli()
                && deadline.waitForRetry()) {
            ProgressLine.TERMINAL.showText("Waiting for a restore point after " + time);
        }
        ProgressLine.TERMINAL.eraseLine();
    }

    private static String formatLines(JsonNode elements) {
        return elements.valueStream()
                .map(JsonNode::toString)
                .map(line ->
                        "\n  " + (line.length() > MAX_LINE_LENGTH ? line.substring(0, MAX_LINE_LENGTH) + "..." : line))
                .collect(Collectors.joining());
    }
}
