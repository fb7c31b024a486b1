package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.Output;
import io.shardgate.cli.transfer.KeyJson;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.server.history.DecodedWrite;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of an archived write. */
final class ChangeJson {
    private ChangeJson() {}

    static ObjectNode formatWrite(DecodedWrite write) {
        ObjectNode json = Output.createObject()
                .put("event", "write")
                .put("time", RestoreWindow.formatTime(write.time().latestMillis()));
        if (!write.time().isExact()) {
            json.put("earliestTime", RestoreWindow.formatTime(write.time().earliestMillis()));
        }
        json.put("shard", write.shardId()).put("sequence", write.sequence());
        json.putArray("requestIds")
                .addAll(write.requestIds().stream().map(KeyJson::formatBytes).toList());
        LoggedTransaction transaction = write.transaction();
        if (transaction != null) {
            json.putObject("transaction")
                    .put("id", new String(transaction.attemptId(), UTF_8))
                    .put("home", transaction.isHome())
                    .putArray("otherKeys")
                    .addAll(transaction.otherKeys().stream()
                            .map(KeyJson::formatBytes)
                            .toList());
        }
        if (!write.otherKeys().isEmpty()) {
            json.putArray("otherKeys")
                    .addAll(write.otherKeys().stream().map(KeyJson::formatBytes).toList());
        }
        json.putArray("changes")
                .addAll(write.changes().stream().map(KeyJson::formatChange).toList());
        return json;
    }
}
