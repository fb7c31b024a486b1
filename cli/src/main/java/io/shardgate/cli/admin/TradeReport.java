package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.session.AdminSession;
import io.shardgate.cli.text.CliException;
import io.shardgate.cli.text.Table;
import io.shardgate.cli.transfer.KeyJson;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.TransactionCheck;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.topology.TransactionPart;
import io.shardgate.protocol.RequestIds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The trades that forced recoveries have left half done.
 *
 * @param problem why the list may be incomplete; empty if it is complete
 */
record TradeReport(TransactionCheck check, String problem) {
    private static final TransactionCheck NO_CHECK = new TransactionCheck(List.of(), List.of(), List.of(), 0, false);
    private static final String OLDER_DATA_WARNING =
            "The list is incomplete if a disk was restored from an older copy, or a shard was abandoned.";

    /** A failure becomes the report's problem, because the recovery before it has succeeded. */
    static TradeReport checkTrades(AdminOptions admin) {
        try (AdminSession session = admin.openSession()) {
            TransactionCheck check = TransactionCheck.checkAllShards(
                    command -> session.executeCommand(command, AdminResult.LostParts.class));
            return new TradeReport(
                    check,
                    check.uncheckedShardIds().isEmpty()
                            ? ""
                            : "the shards " + check.uncheckedShardIds()
                                    + " have not answered; run 'cluster check-trades' when they serve");
        } catch (CliException e) {
            return new TradeReport(NO_CHECK, e.getMessage() + "; run 'cluster check-trades'");
        }
    }

    /** Adds the report's fields to {@code output}, and returns that. */
    ObjectNode addJson(ObjectNode output) {
        addParts(output.putArray("halfDoneTrades"), check.lostParts(), "lostKey");
        addParts(output.putArray("uncertainTrades"), check.uncertainParts(), "key");
        return output.put("tradesCheckedSinceMillis", check.watermarkMillis())
                .put("hasUncheckedTradesBeforeUpgrade", check.lacksEarlyReceipts())
                .put("tradeCheckProblem", problem);
    }

    private static void addParts(ArrayNode trades, List<TransactionPart> parts, String keyName) {
        for (TransactionPart part : parts) {
            ArrayNode otherKeys = trades.addObject()
                    .put("attemptId", decodeText(part.attemptId()))
                    .put("timeMillis", getTimeMillis(part))
                    .set(keyName, KeyJson.formatBytes(part.key()))
                    .putArray("otherKeys");
            part.otherKeys().forEach(key -> otherKeys.add(KeyJson.formatBytes(key)));
        }
    }

    String formatText() {
        List<String> lines = new ArrayList<>();
        check.lostParts().forEach(part -> lines.add(formatPart("Half-done trade ", "lostKey", part)));
        check.uncertainParts().forEach(part -> lines.add(formatPart("Uncertain trade ", "key", part)));
        if (!check.uncertainParts().isEmpty()) {
            lines.add(
                    "An uncertain trade ran during the upgrade, and may be complete. Read its key before you repeat that part.");
        }
        if (!problem.isEmpty()) {
            lines.add("The list of half-done trades is INCOMPLETE: " + problem);
        } else if (lines.isEmpty()) {
            lines.add("Found no half-done trade");
        }
        if (check.watermarkMillis() > 0) {
            lines.add("Trades before " + Instant.ofEpochMilli(check.watermarkMillis())
                    + " were not checked, because every member had them. " + OLDER_DATA_WARNING);
        }
        if (check.lacksEarlyReceipts()) {
            lines.add("Trades before the upgrade to format level " + FormatLevels.TRANSACTION_RECEIPTS
                    + " were not checked, because they have no receipts. " + OLDER_DATA_WARNING);
        }
        return String.join("\n", lines);
    }

    private static String formatPart(String prefix, String keyName, TransactionPart part) {
        return Table.escapeControlCharacters(prefix + decodeText(part.attemptId()) + " at "
                + Instant.ofEpochMilli(getTimeMillis(part)) + ": " + keyName + "=" + formatKey(part.key())
                + " otherKeys="
                + part.otherKeys().stream().map(TradeReport::formatKey).toList());
    }

    private static long getTimeMillis(TransactionPart part) {
        return RequestIds.findTimeMillis(part.attemptId()).orElse(0);
    }

    private static String formatKey(byte[] key) {
        JsonNode json = KeyJson.formatBytes(key);
        return json.isString() ? json.asString() : json.toString();
    }

    private static String decodeText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }
}
