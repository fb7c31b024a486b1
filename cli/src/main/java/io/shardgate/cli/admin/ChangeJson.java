package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.Output;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.transaction.LoggedTransaction;
import io.shardgate.core.row.Field;
import io.shardgate.server.history.DecodedWrite;
import java.util.Arrays;
import java.util.Base64;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of keys and their changes. */
final class ChangeJson {
    private ChangeJson() {}

    static ObjectNode formatWrite(DecodedWrite write) {
        ObjectNode json = Output.createObject()
                .put("event", "write")
                .put("time", RestoreWindow.formatTime(write.timeMillis()))
                .put("shard", write.shardId())
                .put("sequence", write.sequence());
        json.putArray("requestIds")
                .addAll(write.requestIds().stream().map(ChangeJson::formatBytes).toList());
        LoggedTransaction transaction = write.transaction();
        if (transaction != null) {
            json.putObject("transaction")
                    .put("id", new String(transaction.attemptId(), UTF_8))
                    .put("home", transaction.isHome())
                    .putArray("otherKeys")
                    .addAll(transaction.otherKeys().stream()
                            .map(ChangeJson::formatBytes)
                            .toList());
        }
        json.putArray("changes")
                .addAll(write.changes().stream().map(ChangeJson::formatChange).toList());
        return json;
    }

    static ObjectNode formatChange(KeyChange change) {
        ObjectNode json = Output.createObject().set("key", formatBytes(change.key()));
        switch (change) {
            case KeyChange.Deletion _ -> json.put("type", "none");
            case KeyChange.Deadline _ -> json.put("type", "deadline");
            case KeyChange.StringValue string -> json.put("type", "string").set("value", formatBytes(string.value()));
            case KeyChange.HashFields hash -> {
                ArrayNode fields =
                        json.put("type", "hash").put("whole", hash.isWhole()).putArray("fields");
                hash.fields()
                        .forEach(field -> fields.addArray()
                                .add(formatBytes(field.name()))
                                .add(
                                        field.kind() == Field.Kind.DELETION
                                                ? json.nullNode()
                                                : formatBytes(field.value())));
            }
        }
        if (change.deadlineMillis() != KeyHead.NO_DEADLINE) {
            json.put("deadlineMillis", change.deadlineMillis());
        }
        return json;
    }

    private static JsonNode formatBytes(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        return Arrays.equals(text.getBytes(UTF_8), bytes)
                ? JsonNodeFactory.instance.stringNode(text)
                : Output.createObject().put("base64", Base64.getEncoder().encodeToString(bytes));
    }
}
