package io.shardgate.simulator.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.RestorePoint;
import io.shardgate.backup.format.RestorePoint.ShardChain;
import io.shardgate.commands.TagContent;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyLockedException;
import io.shardgate.core.row.Field;
import io.shardgate.core.row.RecordReader;
import io.shardgate.simulator.disk.ArchiveReplay;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keys of one hash tag, as a consumer of the feed stores them. It is immutable. */
public record TagValues(Map<String, KeyValue> valuesByKey) {
    /** A string has {@code text} and no {@code fields}. */
    public record KeyValue(@Nullable String text, Map<String, String> fields, long deadlineMillis) {}

    static TagValues createFromKeys(List<KeyChange> keys) {
        return new TagValues(Map.of()).applyChanges(keys);
    }

    /** Returns the values of each of {@code players} in {@code point}, unless a transaction has locked one, or its shard has no checkpoint. */
    public static Map<Player, TagValues> readPoint(ClusterArchive archive, RestorePoint point, List<Player> players)
            throws IOException {
        Map<Player, TagValues> valuesByPlayer = new LinkedHashMap<>();
        for (ShardChain chain : point.shards()) {
            List<Player> shardPlayers = players.stream()
                    .filter(player -> player.isInShard(chain.shardId()))
                    .toList();
            if (chain.checkpoint() == null || shardPlayers.isEmpty()) {
                continue;
            }
            RecordReader rows = ArchiveReplay.restoreRows(new ChainReader(archive, chain));
            for (Player player : shardPlayers) {
                try {
                    valuesByPlayer.put(
                            player,
                            createFromKeys(TagContent.readKeys(
                                    rows, player.getTagText().getBytes(US_ASCII))));
                } catch (KeyLockedException _) {
                    // The point does not determine this tag's values by itself.
                }
            }
        }
        return valuesByPlayer;
    }

    Map<String, String> getFields(String key) {
        return valuesByKey.containsKey(key) ? valuesByKey.get(key).fields() : Map.of();
    }

    TagValues applyChanges(List<KeyChange> changes) {
        Map<String, KeyValue> values = new TreeMap<>(valuesByKey);
        changes.forEach(change -> values.compute(decodeText(change.key()), (_, value) -> applyChange(value, change)));
        return new TagValues(values);
    }

    private static @Nullable KeyValue applyChange(@Nullable KeyValue value, KeyChange change) {
        return switch (change) {
            case KeyChange.Deletion _ -> null;
            case KeyChange.Deadline deadline ->
                value == null ? null : new KeyValue(value.text(), value.fields(), deadline.deadlineMillis());
            case KeyChange.StringValue string ->
                new KeyValue(decodeText(string.value()), Map.of(), string.deadlineMillis());
            case KeyChange.HashFields hash -> {
                Map<String, String> fields = new TreeMap<>(hash.isWhole() || value == null ? Map.of() : value.fields());
                hash.fields()
                        .forEach(field -> fields.compute(
                                decodeText(field.name()),
                                (_, _) -> field.kind() == Field.Kind.DELETION ? null : decodeText(field.value())));
                yield new KeyValue(null, fields, hash.deadlineMillis());
            }
        };
    }

    private static String decodeText(byte[] bytes) {
        return new String(bytes, US_ASCII);
    }
}
