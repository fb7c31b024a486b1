package io.shardgate.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.shardgate.cli.text.CliException;
import io.shardgate.client.ClientSettings;
import io.shardgate.client.Command;
import io.shardgate.client.ReplyDecoder;
import io.shardgate.client.Session;
import io.shardgate.client.ShardgateClient;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.core.row.Field;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.SessionToken;
import io.shardgate.server.history.HashTag;
import io.shardgate.server.history.TagHistory;
import java.io.IOException;
import java.nio.ByteBuffer;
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
    private final ShardgateClient client;
    private final ClientSettings settings;
    private final HashTag tag;
    private final Session session;
    private final NavigableMap<byte[], Long> versions = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], KeyChange> values = new TreeMap<>(Arrays::compareUnsigned);

    /** Whether a key was created between the listing and the read of the last version. */
    private final boolean hasMissedKey;

    private int shardId;
    private long sequence = SessionToken.NO_SEQUENCE;
    private long readBytes;

    LiveTag(ShardgateClient client, ClientSettings settings, HashTag tag) throws IOException, InterruptedException {
        this.client = client;
        this.settings = settings;
        this.tag = tag;
        session = client.createSession();
        listKeys().forEach(this::readKey);
        hasMissedKey = hasUnreadKey();
        readShardSequence();
    }

    int getShardId() {
        return shardId;
    }

    /** Returns a sequence of the tag's shard that includes every write which the keys have shown. */
    long getSequence() {
        return sequence;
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

    /**
     * Returns false, and changes nothing, if a key has changed or was created since the read. No guard covers a key that is created
     * after the last listing here. But a write that changes none of the guarded keys is kept whole, as if it followed this one.
     */
    boolean applyChanges(List<KeyChange> changes) throws IOException, InterruptedException {
        if (hasMissedKey || hasUnreadKey()) {
            return false;
        }
        return changes.isEmpty() || session.executeCommand(createTransaction(changes));
    }

    /** Throws {@link IllegalArgumentException} if the request of {@link #applyChanges} would exceed a limit of the protocol. */
    void checkRequestLimits(List<KeyChange> changes) {
        if (!changes.isEmpty()) {
            Command<Boolean> _ = createTransaction(changes);
        }
    }

    private Command<Boolean> createTransaction(List<KeyChange> changes) {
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
        return Command.createCommand(arguments.toArray(byte[][]::new), reply -> {
            reply.readElementCount();
            return reply.readInteger() == 1;
        });
    }

    static @Nullable KeyChange compareValues(@Nullable KeyChange present, KeyChange target) {
        if (present instanceof KeyChange.StringValue first && target instanceof KeyChange.StringValue second) {
            return Arrays.equals(first.value(), second.value()) ? compareDeadlines(first, second) : target;
        } else if (present instanceof KeyChange.HashFields first && target instanceof KeyChange.HashFields second) {
            return compareHashes(first, second);
        }
        return target;
    }

    /** A small hash keeps its insertion order, so it is rewritten if changes of single fields would give another. */
    private static @Nullable KeyChange compareHashes(KeyChange.HashFields present, KeyChange.HashFields target) {
        NavigableMap<byte[], Field> formerFields = new TreeMap<>(Arrays::compareUnsigned);
        present.fields().forEach(field -> formerFields.put(field.name(), field));
        List<Field> changes = new ArrayList<>();
        List<Field> addedFields = new ArrayList<>();
        for (Field field : target.fields()) {
            Field former = formerFields.remove(field.name());
            if (former == null) {
                addedFields.add(field);
            }
            if (former == null || !Arrays.equals(former.value(), field.value())) {
                changes.add(field);
            }
        }
        formerFields.keySet().forEach(name -> changes.add(Field.createDeletion(name)));
        Stream<Field> keptFields = present.fields().stream().filter(field -> !formerFields.containsKey(field.name()));
        if (LayoutLimits.DEFAULT.fitsInHead(target.fields())
                && !listNames(Stream.concat(keptFields, addedFields.stream()))
                        .equals(listNames(target.fields().stream()))) {
            return target;
        }
        return changes.isEmpty()
                ? compareDeadlines(present, target)
                : new KeyChange.HashFields(target.key(), false, changes, target.deadlineMillis());
    }

    private static List<ByteBuffer> listNames(Stream<Field> fields) {
        return fields.map(field -> ByteBuffer.wrap(field.name())).toList();
    }

    private static @Nullable KeyChange compareDeadlines(KeyChange present, KeyChange target) {
        return present.deadlineMillis() == target.deadlineMillis()
                ? null
                : new KeyChange.Deadline(target.key(), target.deadlineMillis());
    }

    private List<byte[]> listKeys() throws IOException, InterruptedException {
        return TagKeys.listKeys(
                settings, client.getPools().getPoolOfKey(tag.createKey()).index(), tag);
    }

    private boolean hasUnreadKey() throws IOException, InterruptedException {
        return !listKeys().stream().allMatch(versions::containsKey);
    }

    /** The token of a new session has only the entry of its read. */
    private void readShardSequence() {
        Session reader = client.createSession();
        long _ = reader.executeCommand(createRead(RespReplyParser::readInteger, "KEYVERSION", tag.createKey()));
        SessionToken.parseToken(encodeText(reader.exportToken())).visitEntries((entryShardId, entrySequence) -> {
            if (entrySequence > sequence) {
                shardId = entryShardId;
                sequence = entrySequence;
            }
        });
        if (sequence == SessionToken.NO_SEQUENCE) {
            throw new CliException("the router's reply has no sequence of the tag's shard; try again");
        }
    }

    private byte[] countBytes(byte[] bytes) {
        readBytes += bytes.length;
        if (readBytes > TagHistory.MAX_TAG_BYTES) {
            throw new CliException("the tag's keys in the cluster exceed maxBytes=" + TagHistory.MAX_TAG_BYTES);
        }
        return bytes;
    }

    private void readKey(byte[] key) {
        versions.put(key, executeRead(RespReplyParser::readInteger, "KEYVERSION", key));
        long deadlineMillis =
                Math.max(KeyHead.NO_DEADLINE, executeRead(RespReplyParser::readInteger, "PEXPIRETIME", key));
        if (executeRead(RespReplyParser::readString, "TYPE", key).equals("hash")) {
            List<byte[]> strings = executeRead(LiveTag::readStrings, "HGETALL", key);
            strings.forEach(this::countBytes);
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
                    .ifPresent(value ->
                            values.put(key, new KeyChange.StringValue(key, countBytes(value), deadlineMillis)));
        }
    }

    private <T> T executeRead(ReplyDecoder<T> decoder, String name, byte[]... arguments) {
        return session.executeCommand(createRead(decoder, name, arguments));
    }

    private static <T> Command<T> createRead(ReplyDecoder<T> decoder, String name, byte[]... arguments) {
        return Command.createCommand(
                        Stream.concat(Stream.of(encodeText(name)), Arrays.stream(arguments))
                                .toArray(byte[][]::new),
                        decoder)
                .withFreshRead();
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
        // With the deletions first, a small hash never outgrows the layout that keeps its order.
        if (!deletedNames.isEmpty()) {
            addStep(arguments, "HDEL", hash.key(), deletedNames);
        }
        if (!pairs.isEmpty()) {
            addStep(arguments, "HSET", hash.key(), pairs);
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
