package io.shardgate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.Output;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import java.util.Arrays;
import java.util.Base64;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of a key or its change, from which {@link KeyParser} recovers the same bytes. */
public final class KeyJson {
    private KeyJson() {}

    public static ObjectNode formatChange(KeyChange change) {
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

    public static JsonNode formatBytes(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        return Arrays.equals(text.getBytes(UTF_8), bytes)
                ? JsonNodeFactory.instance.stringNode(text)
                : Output.createObject().put("base64", Base64.getEncoder().encodeToString(bytes));
    }
}
