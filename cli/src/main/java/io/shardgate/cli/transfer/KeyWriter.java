package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.cli.text.CliException;
import io.shardgate.client.ShardgateException;
import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import io.shardgate.protocol.Limits;
import io.shardgate.protocol.RespReplyParser.ErrorReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes changes with commands whose result does not depend on how often a sequence of them is repeated. */
record KeyWriter(ClusterWriter writer, TransferReport report) implements ClusterSink.BatchHandler {
    private static final int MAX_PART_BYTES = 1 << 20;

    /** A typical inventory is one part, because a later part rewrites the pages of the earlier ones. */
    static final int MAX_PART_FIELD_COUNT = 5_000;

    /** Any other error, such as NOSPACE, is no property of the key, and ends the import. */
    private static final Set<String> KEY_ERROR_CODES = Set.of("ERR", "TOOLARGE", "TXNABORT", "WRONGTYPE");

    private record Write(ClusterSink.Item item, int commandCount) {}

    /** Returns consecutive parts that each fit in a request, and one empty part for no fields. */
    static List<List<Field>> splitFields(List<Field> fields) {
        List<List<Field>> parts = new ArrayList<>();
        int startIndex = 0;
        long byteCount = 0;
        for (int index = 0; index < fields.size(); index++) {
            long fieldBytes =
                    (long) fields.get(index).name().length + fields.get(index).value().length;
            if (index > startIndex
                    && (byteCount + fieldBytes > MAX_PART_BYTES || index - startIndex == MAX_PART_FIELD_COUNT)) {
                parts.add(fields.subList(startIndex, index));
                startIndex = index;
                byteCount = 0;
            }
            byteCount += fieldBytes;
        }
        parts.add(fields.subList(startIndex, fields.size()));
        return parts;
    }

    /** Returns why no cluster can store {@code change}, or null. The check precedes the first part of a large hash. */
    static @Nullable String findExceededLimit(KeyChange change) {
        int nameBytes = change.key().length;
        int valueBytes = change instanceof KeyChange.StringValue string ? string.value().length : 0;
        if (change instanceof KeyChange.HashFields hash) {
            for (Field field : hash.fields()) {
                nameBytes = Math.max(nameBytes, field.name().length);
                valueBytes = Math.max(valueBytes, field.value().length);
            }
        }
        if (nameBytes > Limits.MAX_NAME_BYTES) {
            return Limits.formatSizeError("key or field name", nameBytes, Limits.MAX_NAME_BYTES);
        }
        return valueBytes > Limits.MAX_VALUE_BYTES
                ? Limits.formatSizeError("value", valueBytes, Limits.MAX_VALUE_BYTES)
                : null;
    }

    /** Returns the message of an error that concerns one key, or null for any other reply. Throws any other error. */
    static @Nullable String findKeyError(@Nullable Object reply) {
        if (reply instanceof ErrorReply error) {
            if (!KEY_ERROR_CODES.contains(ShardgateException.parseErrorCode(error.message()))) {
                throw new CliException("the cluster replied: " + error.message());
            }
            return error.message();
        }
        return null;
    }

    @Override
    public void handleBatch(List<ClusterSink.Item> items) throws IOException {
        List<ClusterWriter.Write> commands = new ArrayList<>();
        List<Write> writes = new ArrayList<>();
        for (ClusterSink.Item item : items) {
            String problem = findExceededLimit(item.change());
            if (problem == null) {
                List<byte[][]> itemCommands = listCommands(item.change());
                itemCommands.forEach(command ->
                        commands.add(new ClusterWriter.Write(item.change().key(), command)));
                writes.add(new Write(item, itemCommands.size()));
            } else {
                report.addProblem(item.lineNumber(), item.change().key(), problem);
            }
        }
        Iterator<@Nullable Object> replies = writer.executeWrites(commands).iterator();
        for (Write write : writes) {
            String problem = null;
            for (int index = 0; index < write.commandCount(); index++) {
                String error = findKeyError(replies.next());
                problem = problem == null ? error : problem;
            }
            if (problem == null) {
                report.addChange(write.item().change());
            } else {
                report.addProblem(
                        write.item().lineNumber(), write.item().change().key(), problem);
            }
        }
    }

    private static List<byte[][]> listCommands(KeyChange change) {
        byte[] key = change.key();
        return switch (change) {
            case KeyChange.Deletion _ -> List.<byte[][]>of(createCommand("DEL", key));
            case KeyChange.Deadline _ -> List.<byte[][]>of(createDeadlineCommand(change));
            case KeyChange.StringValue string ->
                List.<byte[][]>of(
                        change.deadlineMillis() == KeyHead.NO_DEADLINE
                                ? createCommand("SET", key, string.value())
                                : createCommand("SET", key, string.value(), "PXAT", change.deadlineMillis()));
            case KeyChange.HashFields hash -> {
                List<byte[][]> commands = new ArrayList<>();
                for (List<Field> part : splitFields(hash.fields())) {
                    commands.add(createHashCommand(hash, part, hash.isWhole() && commands.isEmpty()));
                }
                yield commands;
            }
        };
    }

    /** Every part sets the deadline, so a hash that expires between two parts does not return without one. */
    private static byte[][] createHashCommand(KeyChange.HashFields hash, List<Field> part, boolean replacesKey) {
        List<byte[]> arguments = new ArrayList<>(List.<byte[]>of("TXN".getBytes(UTF_8)));
        if (replacesKey) {
            addStep(arguments, createCommand("DEL", hash.key()));
        }
        for (int index = 0; index < part.size(); ) {
            Field.Kind kind = part.get(index).kind();
            List<byte[]> step =
                    new ArrayList<>(List.of(createCommand(kind == Field.Kind.DELETION ? "HDEL" : "HSET", hash.key())));
            for (; index < part.size() && part.get(index).kind() == kind; index++) {
                step.add(part.get(index).name());
                if (kind != Field.Kind.DELETION) {
                    step.add(part.get(index).value());
                }
            }
            addStep(arguments, step.toArray(byte[][]::new));
        }
        if (!hash.isWhole() || hash.deadlineMillis() != KeyHead.NO_DEADLINE) {
            addStep(arguments, createDeadlineCommand(hash));
        }
        return arguments.toArray(byte[][]::new);
    }

    private static byte[][] createDeadlineCommand(KeyChange change) {
        return change.deadlineMillis() == KeyHead.NO_DEADLINE
                ? createCommand("PERSIST", change.key())
                : createCommand("PEXPIREAT", change.key(), change.deadlineMillis());
    }

    private static void addStep(List<byte[]> arguments, byte[][] step) {
        arguments.add(Integer.toString(step.length).getBytes(UTF_8));
        Collections.addAll(arguments, step);
    }
}
