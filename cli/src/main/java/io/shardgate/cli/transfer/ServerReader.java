package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the present state of keys from Redis, Valkey or a router. Each key is yielded, as a deletion if it is absent, or is
 * reported. A large hash is yielded in consecutive parts, so memory does not depend on a key's size.
 */
final class ServerReader {
    /** The keys of a batch, and of a scan's page. */
    static final int MAX_BATCH_SIZE = 1_000;

    private static final long ABSENT = -2;
    private static final long PERSISTENT = -1;
    private static final long RELATIVE_DEADLINE_TOLERANCE_MILLIS = 1_000;

    private static final byte[][] MULTI_COMMAND = createCommand("MULTI");
    private static final byte[][] EXEC_COMMAND = createCommand("EXEC");

    record Page(long nextCursor, List<byte[]> elements) {}

    private record TypedKey(byte[] key, String type) {}

    private final ServerConnection connection;
    private final TransferReport report;

    /** Redis 6 has only {@code PTTL}, to which the server's {@code TIME} is added. */
    private final boolean hasAbsoluteDeadlines;

    /** It shrinks when the replies of a batch are large. */
    private int batchSize = 16;

    private boolean hasFieldDeadlines;

    /** Redis at {@code maxmemory} queues no command in a transaction, but still runs an empty one, which validates a {@code WATCH}. */
    private boolean usesWatch;

    ServerReader(ServerConnection connection, TransferReport report) throws IOException {
        this.connection = connection;
        this.report = report;
        hasAbsoluteDeadlines = !(connection.executeCommand("PEXPIRETIME", "") instanceof ErrorReply error
                && error.message().startsWith("ERR unknown command"));
    }

    long getDeadlineToleranceMillis() {
        return hasAbsoluteDeadlines ? 0 : RELATIVE_DEADLINE_TOLERANCE_MILLIS;
    }

    Page scanKeys(long cursor) throws IOException {
        return parsePage(connection.executeCommand("SCAN", Long.toUnsignedString(cursor), "COUNT", MAX_BATCH_SIZE));
    }

    boolean hasKeys() throws IOException {
        Page page = scanKeys(0);
        while (page.elements().isEmpty() && page.nextCursor() != 0) {
            page = scanKeys(page.nextCursor());
        }
        return !page.elements().isEmpty();
    }

    /** Returns those of {@code keys} that the server lacks. */
    List<byte[]> listAbsentKeys(List<byte[]> keys) throws IOException {
        return readTypes(keys).stream()
                .filter(key -> key.type().equals("none"))
                .map(TypedKey::key)
                .toList();
    }

    void readKeys(List<byte[]> keys, KeySource.Listener listener) throws IOException {
        hasFieldDeadlines = connection.readInfo("keyspace").values().stream()
                .anyMatch(text -> text.matches(".*(subexpiry|keys_with_volatile_items)=[1-9].*"));
        List<TypedKey> readableKeys = new ArrayList<>();
        for (TypedKey key : readTypes(keys)) {
            switch (key.type()) {
                case "string", "hash" -> readableKeys.add(key);
                case "none" -> listener.acceptChange(new KeyChange.Deletion(key.key()), 0);
                default -> report.addProblem(0, key.key(), "type=" + key.type() + " cannot be stored");
            }
        }
        for (int index = 0; index < readableKeys.size(); ) {
            index += readBatch(readableKeys.subList(index, Math.min(readableKeys.size(), index + batchSize)), listener);
        }
    }

    private List<TypedKey> readTypes(List<byte[]> keys) throws IOException {
        List<@Nullable Object> types = connection.executeCommands(
                keys.stream().map(key -> createCommand("TYPE", key)).toList());
        return IntStream.range(0, keys.size())
                .mapToObj(index -> new TypedKey(keys.get(index), connection.castReply(types.get(index), String.class)))
                .toList();
    }

    /** Reads a prefix of {@code keys}, and returns its size, which is 0 if the first read must be repeated. */
    private int readBatch(List<TypedKey> keys, KeySource.Listener listener) throws IOException {
        List<byte[][]> commands = keys.stream()
                .flatMap(key -> listReads(key, 0, KeyWriter.MAX_PART_FIELD_COUNT).stream())
                .toList();
        int readCount = commands.size() / keys.size();
        List<@Nullable Object> replies = connection.executePrefix(commands, readCount);
        int keyCount = replies.size() / readCount;
        batchSize = keyCount < keys.size()
                ? Math.max(1, keyCount / 2)
                : Math.min(MAX_BATCH_SIZE, batchSize + batchSize / 4 + 1);
        if (keyCount == 0) {
            readKey(keys.getFirst(), List.of(), listener);
            return 1;
        }
        boolean isWatched = usesWatch;
        for (int index = 0; index < keyCount; index++) {
            List<@Nullable Object> results =
                    parseTransaction(replies.subList(index * readCount, (index + 1) * readCount), isWatched);
            if (results == null) {
                return index;
            }
            readKey(keys.get(index), results, listener);
        }
        return keyCount;
    }

    /** The transaction gives a value its own deadline. That is read last, so that it shows whether the key has expired meanwhile. */
    private List<byte[][]> listReads(TypedKey key, long cursor, int pageSize) {
        List<byte[][]> commands = new ArrayList<>();
        commands.add(usesWatch ? createCommand("WATCH", key.key()) : MULTI_COMMAND);
        commands.add(
                key.type().equals("string")
                        ? createCommand("GET", key.key())
                        : createCommand("HSCAN", key.key(), Long.toUnsignedString(cursor), "COUNT", pageSize));
        commands.add(createCommand(hasAbsoluteDeadlines ? "PEXPIRETIME" : "PTTL", key.key()));
        if (!hasAbsoluteDeadlines) {
            commands.add(createCommand("TIME"));
        }
        if (usesWatch) {
            commands.add(MULTI_COMMAND);
        }
        commands.add(EXEC_COMMAND);
        return commands;
    }

    /**
     * Returns the results in the {@code replies} to {@link #listReads}, or null if the reads must be repeated with the new value of
     * {@link #usesWatch}. Throws any other error of the transaction itself.
     */
    private @Nullable List<@Nullable Object> parseTransaction(List<@Nullable Object> replies, boolean isWatched) {
        if (isWatched) {
            int multiIndex = replies.size() - 2;
            String _ = connection.castReply(replies.getFirst(), String.class);
            String _ = connection.castReply(replies.get(multiIndex), String.class);
            if (replies.getLast() == null) {
                usesWatch = false; // The key has changed, so the server may accept a transaction again.
                return null;
            }
            List<?> _ = connection.castReply(replies.getLast(), List.class);
            return replies.subList(1, multiIndex);
        }
        if (replies.stream().anyMatch(ServerReader::isOutOfMemoryError)) {
            usesWatch = true;
            return null;
        }
        for (Object status : replies.subList(0, replies.size() - 1)) {
            String _ = connection.castReply(status, String.class);
        }
        List<?> results = connection.castReply(replies.getLast(), List.class);
        return new ArrayList<@Nullable Object>(results);
    }

    private static boolean isOutOfMemoryError(@Nullable Object reply) {
        return reply instanceof ErrorReply error && error.message().startsWith("OOM ");
    }

    /** Returns the results of {@link #listReads}, or an empty list if a reply is too large. */
    private List<@Nullable Object> executeReads(TypedKey key, long cursor, int pageSize) throws IOException {
        while (true) {
            List<byte[][]> reads = listReads(key, cursor, pageSize);
            List<@Nullable Object> replies = connection.executePrefix(reads, reads.size());
            List<@Nullable Object> results =
                    replies.size() < reads.size() ? List.of() : parseTransaction(replies, usesWatch);
            if (results != null) {
                return results;
            }
        }
    }

    /** {@code firstReplies} are from {@link #parseTransaction}, and are empty if the value or its first page is too large for one reply. */
    private void readKey(TypedKey key, List<@Nullable Object> firstReplies, KeySource.Listener listener)
            throws IOException {
        List<@Nullable Object> replies = firstReplies;
        int pageSize = KeyWriter.MAX_PART_FIELD_COUNT;
        long cursor = 0;
        boolean isFirstPart = true;
        while (true) {
            if (replies.isEmpty() && (pageSize == 1 || key.type().equals("string"))) {
                report.addProblem(0, key.key(), "TOOLARGE a value exceeds 64 MiB");
                return;
            } else if (replies.isEmpty()) {
                pageSize = Math.ceilDiv(pageSize, 10);
            } else if (replies.getFirst() instanceof ErrorReply error
                    && error.message().startsWith("WRONGTYPE")) {
                readKeys(
                        List.<byte[]>of(key.key()), listener); // A client has replaced the key since its type was read.
                return;
            } else if (replies.getFirst() == null || connection.castReply(replies.get(1), Long.class) == ABSENT) {
                listener.acceptChange(new KeyChange.Deletion(key.key()), 0);
                return;
            } else if (replies.getFirst() instanceof byte[] value) {
                listener.acceptChange(new KeyChange.StringValue(key.key(), value, parseDeadline(replies)), 0);
                return;
            } else {
                Page page = parsePage(replies.getFirst());
                for (List<Field> part : KeyWriter.splitFields(parseFields(key.key(), page.elements()))) {
                    if (!part.isEmpty()) {
                        listener.acceptChange(
                                new KeyChange.HashFields(key.key(), isFirstPart, part, parseDeadline(replies)), 0);
                        isFirstPart = false;
                    }
                }
                cursor = page.nextCursor();
                if (cursor == 0) {
                    return;
                }
            }
            replies = executeReads(key, cursor, pageSize);
        }
    }

    private long parseDeadline(List<@Nullable Object> replies) {
        long millis = connection.castReply(replies.get(1), Long.class);
        if (millis == PERSISTENT) {
            return KeyHead.NO_DEADLINE;
        } else if (hasAbsoluteDeadlines) {
            return millis;
        }
        List<?> time = connection.castReply(replies.get(2), List.class);
        return millis + parseNumber(time.getFirst()) * 1_000 + parseNumber(time.getLast()) / 1_000;
    }

    private List<Field> parseFields(byte[] key, List<byte[]> elements) throws IOException {
        List<Field> fields = IntStream.range(0, elements.size() / 2)
                .mapToObj(index -> Field.createValue(elements.get(2 * index), elements.get(2 * index + 1)))
                .toList();
        if (hasFieldDeadlines && !fields.isEmpty()) {
            Object[] command = Stream.concat(
                            Stream.of("HPTTL", key, "FIELDS", fields.size()),
                            fields.stream().map(Field::name))
                    .toArray();
            if (connection.executeCommand(command) instanceof List<?> times
                    && times.stream().anyMatch(time -> time instanceof Long millis && millis >= 0)) {
                report.addProblem(
                        0, key, "the deadlines of its fields cannot be stored, so those fields will not expire");
            }
        }
        return fields;
    }

    private Page parsePage(@Nullable Object reply) {
        List<?> page = connection.castReply(reply, List.class);
        List<?> elements = connection.castReply(page.getLast(), List.class);
        return new Page(
                parseNumber(page.getFirst()),
                elements.stream().map(byte[].class::cast).toList());
    }

    private long parseNumber(Object reply) {
        return Long.parseUnsignedLong(new String(connection.castReply(reply, byte[].class), UTF_8));
    }
}
