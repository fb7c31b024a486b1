package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shardgate.client.Command;
import io.shardgate.client.ReplyDecoder;
import io.shardgate.client.Session;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import io.shardgate.protocol.RespReplyParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of one hash tag in a running cluster. Its write applies only if no key has changed since it was read. */
final class LiveTag {
    private final Session session;
    private final NavigableMap<byte[], Long> versions = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], KeyChange> values = new TreeMap<>(Arrays::compareUnsigned);

    LiveTag(Session session, List<byte[]> keys) {
        this.session = session;
        keys.forEach(this::readKey);
    }

    /** Returns the changes that give the tag exactly {@code targetValues}. */
    List<KeyChange> computeDifference(List<KeyChange> targetValues) {
        NavigableMap<byte[], KeyChange> changes = new TreeMap<>(Arrays::compareUnsigned);
        values.keySet().forEach(key -> changes.put(key, new KeyChange.Deletion(key)));
        for (KeyChange target : targetValues) {
            changes.compute(target.key(), (key, _) -> compareValues(values.get(key), target));
        }
        return List.copyOf(changes.values());
    }

    /** Returns false, and changes nothing, if a key has changed since it was read. */
    boolean applyChanges(List<KeyChange> changes) {
        List<byte[]> arguments = new ArrayList<>(List.of(encodeText("TXN")));
        changes.forEach(change -> versions.putIfAbsent(change.key(), 0L));
        versions.forEach(
                (key, version) -> addStep(arguments, "REQUIREVERSION", key, List.of(encodeText(version.toString()))));
        for (KeyChange change : changes) {
            switch (change) {
                case KeyChange.Deletion _ -> addStep(arguments, "DEL", change.key(), List.of());
                case KeyChange.StringValue string -> addStep(arguments, "SET", change.key(), List.of(string.value()));
                case KeyChange.HashFields hash -> addHashSteps(arguments, hash);
                case KeyChange.Deadline _ -> {}
            }
            KeyChange present = values.get(change.key());
            if (change.deadlineMillis() != KeyHead.NO_DEADLINE) {
                addStep(
                        arguments,
                        "PEXPIREAT",
                        change.key(),
                        List.of(encodeText(Long.toString(change.deadlineMillis()))));
            } else if (present != null && present.deadlineMillis() != KeyHead.NO_DEADLINE) {
                addStep(arguments, "PERSIST", change.key(), List.of());
            }
        }
        return session.executeCommand(Command.createCommand(arguments.toArray(byte[][]::new), reply -> {
            reply.readElementCount();
            return reply.readInteger() == 1;
        }));
    }

    private static @Nullable KeyChange compareValues(@Nullable KeyChange present, KeyChange target) {
        if (present instanceof KeyChange.StringValue first && target instanceof KeyChange.StringValue second) {
            return Arrays.equals(first.value(), second.value()) ? compareDeadlines(first, second) : target;
        } else if (present instanceof KeyChange.HashFields first && target instanceof KeyChange.HashFields second) {
            NavigableMap<byte[], Field> formerFields = new TreeMap<>(Arrays::compareUnsigned);
            first.fields().forEach(field -> formerFields.put(field.name(), field));
            NavigableMap<byte[], Field> changes = new TreeMap<>(Arrays::compareUnsigned);
            for (Field field : second.fields()) {
                Field former = formerFields.remove(field.name());
                if (former == null || !Arrays.equals(former.value(), field.value())) {
                    changes.put(field.name(), field);
                }
            }
            formerFields.keySet().forEach(name -> changes.put(name, Field.createDeletion(name)));
            return changes.isEmpty()
                    ? compareDeadlines(first, second)
                    : new KeyChange.HashFields(
                            target.key(), false, List.copyOf(changes.values()), target.deadlineMillis());
        }
        return target;
    }

    private static @Nullable KeyChange compareDeadlines(KeyChange present, KeyChange target) {
        return present.deadlineMillis() == target.deadlineMillis()
                ? null
                : new KeyChange.Deadline(target.key(), target.deadlineMillis());
    }

    private void readKey(byte[] key) {
        versions.put(key, executeRead(RespReplyParser::readInteger, "KEYVERSION", key));
        long deadlineMillis =
                Math.max(KeyHead.NO_DEADLINE, executeRead(RespReplyParser::readInteger, "PEXPIRETIME", key));
        if (executeRead(RespReplyParser::readString, "TYPE", key).equals("hash")) {
            List<byte[]> strings = executeRead(LiveTag::readStrings, "HGETALL", key);
            values.put(
                    key,
                    new KeyChange.HashFields(
                            key,
                            true,
                            IntStream.range(0, strings.size() / 2)
                                    .mapToObj(index ->
                                            Field.createValue(strings.get(2 * index), strings.get(2 * index + 1)))
                                    .toList(),
                            deadlineMillis));
        } else {
            executeRead(reply -> Optional.ofNullable(reply.readBytes()), "GET", key)
                    .ifPresent(value -> values.put(key, new KeyChange.StringValue(key, value, deadlineMillis)));
        }
    }

    private <T> T executeRead(ReplyDecoder<T> decoder, String name, byte[]... arguments) {
        return session.executeCommand(Command.createCommand(
                        Stream.concat(Stream.of(encodeText(name)), Arrays.stream(arguments))
                                .toArray(byte[][]::new),
                        decoder)
                .withFreshRead());
    }

    static List<byte[]> readStrings(RespReplyParser reply) {
        List<byte[]> strings = new ArrayList<>();
        for (int remainingCount = reply.readElementCount(); remainingCount > 0; remainingCount--) {
            strings.add(requireNonNull(reply.readBytes()));
        }
        return strings;
    }

    private static void addHashSteps(List<byte[]> arguments, KeyChange.HashFields hash) {
        List<byte[]> pairs = new ArrayList<>();
        List<byte[]> deletedNames = new ArrayList<>();
        for (Field field : hash.fields()) {
            if (field.kind() == Field.Kind.DELETION) {
                deletedNames.add(field.name());
            } else {
                Collections.addAll(pairs, field.name(), field.value());
            }
        }
        if (hash.isWhole()) {
            addStep(arguments, "DEL", hash.key(), List.of());
        }
        if (!pairs.isEmpty()) {
            addStep(arguments, "HSET", hash.key(), pairs);
        }
        if (!deletedNames.isEmpty()) {
            addStep(arguments, "HDEL", hash.key(), deletedNames);
        }
    }

    private static void addStep(List<byte[]> arguments, String name, byte[] key, List<byte[]> stepArguments) {
        Collections.addAll(arguments, encodeText(Integer.toString(2 + stepArguments.size())), encodeText(name), key);
        arguments.addAll(stepArguments);
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }
}
