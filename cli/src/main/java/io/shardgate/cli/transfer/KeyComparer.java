package io.shardgate.cli.transfer;

import static io.shardgate.cli.transfer.RespSocket.createCommand;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.core.row.Field;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports each change that the cluster does not reflect, and writes nothing. The parts of a hash must be consecutive. */
final class KeyComparer implements ClusterSink.BatchHandler {
    private static final long ABSENT = -2;

    /** A hash of which further parts may follow. */
    private record OpenHash(long lineNumber, byte[] key, long expectedCount, long actualCount) {}

    private final ServerConnection connection;
    private final TransferReport report;
    private final long deadlineToleranceMillis;
    private @Nullable OpenHash openHash;

    KeyComparer(ServerConnection connection, TransferReport report, long deadlineToleranceMillis) {
        this.connection = connection;
        this.report = report;
        this.deadlineToleranceMillis = deadlineToleranceMillis;
    }

    @Override
    public void handleBatch(List<ClusterSink.Item> items) throws IOException {
        List<List<byte[][]>> reads =
                items.stream().map(item -> listReads(item.change())).toList();
        List<@Nullable Object> replies =
                connection.executeCommands(reads.stream().flatMap(List::stream).toList());
        int replyIndex = 0;
        for (int index = 0; index < items.size(); index++) {
            ClusterSink.Item item = items.get(index);
            if (openHash != null
                    && !(item.change() instanceof KeyChange.HashFields hash
                            && !hash.isWhole()
                            && Arrays.equals(hash.key(), openHash.key()))) {
                finishHash();
            }
            int endIndex = replyIndex + reads.get(index).size();
            String difference = findDifference(item, replies.subList(replyIndex, endIndex));
            replyIndex = endIndex;
            if (difference == null) {
                report.addChange(item.change());
            } else {
                openHash = null;
                report.addProblem(item.lineNumber(), item.change().key(), difference);
            }
        }
    }

    /** Must follow the last batch. */
    void finishHash() {
        if (openHash != null && openHash.actualCount() > openHash.expectedCount()) {
            report.addProblem(
                    openHash.lineNumber(),
                    openHash.key(),
                    "the cluster has fieldCount=" + openHash.actualCount() + ", expected " + openHash.expectedCount());
        }
        openHash = null;
    }

    /** The deadline is read last, so that it shows whether the key has expired during the other reads. */
    private static List<byte[][]> listReads(KeyChange change) {
        List<byte[][]> reads = new ArrayList<>();
        if (KeyWriter.findExceededLimit(change) != null) {
            return reads;
        } else if (change instanceof KeyChange.StringValue) {
            reads.add(createCommand("GET", change.key()));
        } else if (change instanceof KeyChange.HashFields hash && !hash.fields().isEmpty()) {
            for (List<Field> part : KeyWriter.splitFields(hash.fields())) {
                reads.add(createCommand(Stream.concat(
                                Stream.of("HMGET", hash.key()), part.stream().map(Field::name))
                        .toArray()));
            }
            reads.add(createCommand("HLEN", hash.key()));
        }
        reads.add(createCommand("PEXPIRETIME", change.key()));
        return reads;
    }

    private @Nullable String findDifference(ClusterSink.Item item, List<@Nullable Object> replies) {
        KeyChange change = item.change();
        if (replies.isEmpty()) {
            return KeyWriter.findExceededLimit(change);
        }
        for (Object reply : replies) {
            String error = KeyWriter.findKeyError(reply);
            if (error != null) {
                return error;
            }
        }
        long deadlineMillis = connection.castReply(replies.getLast(), Long.class);
        boolean isAbsenceExpected = change instanceof KeyChange.Deletion
                || (change instanceof KeyChange.HashFields hash && hash.isWhole() && countValues(hash) == 0);
        if (deadlineMillis == ABSENT) {
            return isAbsenceExpected || TransferReport.isExpired(change) ? null : "the cluster lacks it";
        } else if (isAbsenceExpected) {
            return "the cluster has it, but the source does not";
        } else if (Math.abs(Math.max(KeyHead.NO_DEADLINE, deadlineMillis) - change.deadlineMillis())
                > deadlineToleranceMillis) {
            return "the cluster has deadlineMillis=" + formatDeadline(deadlineMillis) + ", expected "
                    + formatDeadline(change.deadlineMillis());
        } else if (change instanceof KeyChange.StringValue string && !hasValue(replies.getFirst(), string.value())) {
            return "the cluster has another value";
        }
        return change instanceof KeyChange.HashFields hash && !hash.fields().isEmpty()
                ? compareFields(item.lineNumber(), hash, replies)
                : null;
    }

    private @Nullable String compareFields(long lineNumber, KeyChange.HashFields hash, List<@Nullable Object> replies) {
        int fieldIndex = 0;
        for (Object reply : replies.subList(0, replies.size() - 2)) {
            for (Object value : connection.castReply(reply, List.class)) {
                Field field = hash.fields().get(fieldIndex++);
                if (field.kind() == Field.Kind.DELETION ? value != null : !hasValue(value, field.value())) {
                    return "the cluster " + (value == null ? "lacks" : "has another value of") + " field="
                            + KeyJson.formatBytes(field.name());
                }
            }
        }
        long actualCount = connection.castReply(replies.get(replies.size() - 2), Long.class);
        if (hash.isWhole()) {
            openHash = new OpenHash(lineNumber, hash.key(), countValues(hash), actualCount);
        } else if (openHash != null) {
            openHash = new OpenHash(
                    openHash.lineNumber(), hash.key(), openHash.expectedCount() + countValues(hash), actualCount);
        }
        return null;
    }

    private static long countValues(KeyChange.HashFields hash) {
        return hash.fields().stream()
                .filter(field -> field.kind() != Field.Kind.DELETION)
                .count();
    }

    private static boolean hasValue(@Nullable Object reply, byte[] expected) {
        return reply instanceof byte[] actual && Arrays.equals(actual, expected);
    }

    private static String formatDeadline(long deadlineMillis) {
        return deadlineMillis <= KeyHead.NO_DEADLINE ? "none" : Long.toString(deadlineMillis);
    }
}
