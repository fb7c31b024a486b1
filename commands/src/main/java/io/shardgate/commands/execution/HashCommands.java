package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.RowKeys;
import io.shardgate.commands.keyspace.StoredHash;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.GuardOperator;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.protocol.command.ScanOptions;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The commands on one hash. Each one fails, if at all, before it changes a row. The caller saves the hash. */
final class HashCommands {
    private static final int MIN_SORTED_FIELDS = 512;
    private static final ScanOptions DEFAULT_SCAN_OPTIONS = ScanOptions.parseFieldScanOptions(new byte[0][]);

    private HashCommands() {}

    static void executeCommand(CommandType type, byte[][] arguments, StoredHash hash, Reply reply) {
        switch (type) {
            case HSET -> reply.writeInteger(putFields(hash, arguments));
            case HMSET -> {
                putFields(hash, arguments);
                reply.writeOk();
            }
            case HSETNX -> reply.writeFlag(!hash.hasField(arguments[2]) && hash.putField(arguments[2], arguments[3]));
            case HINCRBY ->
                reply.writeInteger(incrementField(hash, arguments[2], Arguments.parseInteger(arguments[3])));
            case HDEL -> reply.writeInteger(removeFields(hash, arguments));
            case HDELIFEQ ->
                reply.writeFlag(
                        Arrays.equals(hash.getField(arguments[2]), arguments[3]) && hash.removeField(arguments[2]));
            case HINCRBYFLOAT -> {
                byte[] sum = Counters.addFloat(
                        hash.getField(arguments[2]), arguments[3], "ERR hash value is not a float", reply.getBudget());
                hash.putField(arguments[2], sum);
                reply.writeValue(sum);
            }
            case HGETDEL -> {
                reply.getWriter().writeArrayHeader(arguments.length - 4L);
                for (int i = 4; i < arguments.length; i++) {
                    reply.writeValue(hash.getField(arguments[i]));
                    hash.removeField(arguments[i]);
                }
            }
            case HSTRLEN -> {
                byte[] value = hash.getField(arguments[2]);
                reply.writeInteger(value == null ? 0 : value.length);
            }
            case HGET -> reply.writeValue(hash.getField(arguments[2]));
            case HMGET -> writeValues(hash, arguments, reply);
            case HEXISTS -> reply.writeFlag(hash.hasField(arguments[2]));
            case HLEN -> reply.writeInteger(hash.getFieldCount());
            case HGETALL -> {
                reply.getWriter().writeMapHeader(hash.getFieldCount());
                writePairs(hash, reply);
            }
            case HKEYS, HVALS -> {
                reply.getWriter().writeArrayHeader(hash.getFieldCount());
                hash.visitFields((name, value) -> reply.writeValue(type == CommandType.HKEYS ? name : value.get()));
            }
            case HSCAN -> scanFields(hash, arguments, reply);
            default -> throw new IllegalArgumentException("type=" + type + " is not a hash command");
        }
    }

    /** Returns whether the condition of a {@code REQUIRE} step holds. */
    static boolean evaluateGuard(byte[][] arguments, StoredHash hash) {
        GuardOperator operator = GuardOperator.parseOperator(arguments);
        return switch (operator) {
            case EXISTS -> hash.hasField(arguments[2]);
            case MISSING -> !hash.hasField(arguments[2]);
            case EQ -> Arrays.equals(hash.getField(arguments[2]), arguments[4]);
            case NE -> !Arrays.equals(hash.getField(arguments[2]), arguments[4]);
            default ->
                operator.compareIntegers(
                        Counters.parseField(hash.getField(arguments[2])), Arguments.parseInteger(arguments[4]));
        };
    }

    private static void writePairs(StoredHash hash, Reply reply) {
        hash.visitPairs(reply::writeBody, (name, value) -> {
            reply.writeValue(name);
            reply.writeRecord(value);
        });
    }

    private static void writeValues(StoredHash hash, byte[][] arguments, Reply reply) {
        reply.getWriter().writeArrayHeader(arguments.length - 2L);
        if (!needsSorting(hash, arguments.length - 2)) {
            for (int i = 2; i < arguments.length; i++) {
                reply.writeValue(hash.getField(arguments[i]));
            }
            return;
        }
        RespWriter values = new RespWriter();
        int[] offsets = new int[arguments.length];
        int[] lengths = new int[arguments.length];
        for (int i : listNameIndexes(hash, arguments, 1)) {
            byte[] value = hash.getField(arguments[i]);
            offsets[i] = values.getSize();
            reply.checkSize(offsets[i] + (value == null ? 0 : value.length));
            lengths[i] = values.writeBulkString(value).getSize() - offsets[i];
        }
        byte[] valueBytes = values.takeBytes();
        reply.getWriter().ensureCapacity(valueBytes.length);
        for (int i = 2; i < arguments.length; i++) {
            reply.getWriter().writeEncoded(valueBytes, offsets[i], lengths[i]);
        }
    }

    private static boolean needsSorting(StoredHash hash, int nameCount) {
        return hash.isPaged() && nameCount >= MIN_SORTED_FIELDS;
    }

    private static int putFields(StoredHash hash, byte[][] arguments) {
        int addedCount = 0;
        for (int i : listNameIndexes(hash, arguments, 2)) {
            addedCount += hash.putField(arguments[i], arguments[i + 1]) ? 1 : 0;
        }
        return addedCount;
    }

    private static int removeFields(StoredHash hash, byte[][] arguments) {
        int removedCount = 0;
        for (int i : listNameIndexes(hash, arguments, 1)) {
            removedCount += hash.removeField(arguments[i]) ? 1 : 0;
        }
        return removedCount;
    }

    /** Returns the index of each field name. Many fields of a paged hash are ordered by position, so that each page is read once. */
    private static int[] listNameIndexes(StoredHash hash, byte[][] arguments, int step) {
        int[] indexes = new int[(arguments.length - 2) / step];
        for (int i = 0; i < indexes.length; i++) {
            indexes[i] = 2 + i * step;
        }
        return !needsSorting(hash, indexes.length)
                ? indexes
                : IntStream.of(indexes)
                        .mapToLong(
                                index -> (long) RowKeys.computeFieldPosition(arguments[index]) << Integer.SIZE | index)
                        .sorted()
                        .mapToInt(positionAndIndex -> (int) positionAndIndex)
                        .toArray();
    }

    private static long incrementField(StoredHash hash, byte[] name, long increment) {
        long sum = Counters.addIncrement(Counters.parseField(hash.getField(name)), increment);
        hash.putField(name, Arguments.formatInteger(sum));
        return sum;
    }

    private static void scanFields(StoredHash hash, byte[][] arguments, Reply reply) {
        // Redis does not read the options if the key is absent.
        ScanOptions options =
                hash.getFieldCount() == 0 ? DEFAULT_SCAN_OPTIONS : ScanOptions.parseFieldScanOptions(arguments);
        ScanPage page = new ScanPage(options, 0, reply.getBudget());
        if (hash.isPaged()) {
            hash.scanFields(ScanCursors.parseCursor(arguments[2]), (position, name, value) -> {
                boolean isAdmitted = page.admitPosition(position);
                if (isAdmitted) {
                    page.addEntry(name, value.get());
                }
                return isAdmitted;
            });
        } else {
            // As in Redis, a small hash is one page, whatever the cursor.
            hash.visitFields((name, value) -> page.addEntry(name, value.get()));
        }
        page.writeReply(reply);
    }
}
