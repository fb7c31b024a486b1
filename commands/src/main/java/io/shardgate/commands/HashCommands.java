package io.shardgate.commands;

import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.GuardOperator;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.protocol.command.ScanOptions;
import java.util.Arrays;

/** The commands on one hash. Each one fails, if at all, before it changes a row. The caller saves the hash. */
final class HashCommands {
    private static final ScanOptions DEFAULT_SCAN_OPTIONS = ScanOptions.parseFieldScanOptions(new byte[0][]);

    private HashCommands() {}

    static void executeCommand(CommandType type, byte[][] arguments, StoredHash hash, Reply reply) {
        switch (type) {
            case HSET -> reply.writeInteger(putFields(hash, arguments));
            case HMSET -> {
                putFields(hash, arguments);
                reply.writeOk();
            }
            case HSETNX ->
                reply.writeFlag(hash.getField(arguments[2]) == null && hash.putField(arguments[2], arguments[3]));
            case HINCRBY ->
                reply.writeInteger(incrementField(hash, arguments[2], Arguments.parseInteger(arguments[3])));
            case HDEL -> reply.writeInteger(removeFields(hash, arguments));
            case HDELIFEQ ->
                reply.writeFlag(
                        Arrays.equals(hash.getField(arguments[2]), arguments[3]) && hash.removeField(arguments[2]));
            case HGET -> reply.writeValue(hash.getField(arguments[2]));
            case HMGET -> {
                reply.getWriter().writeArrayHeader(arguments.length - 2L);
                for (int i = 2; i < arguments.length; i++) {
                    reply.writeValue(hash.getField(arguments[i]));
                }
            }
            case HEXISTS -> reply.writeFlag(hash.getField(arguments[2]) != null);
            case HLEN -> reply.writeInteger(hash.getFieldCount());
            case HGETALL -> {
                reply.getWriter().writeMapHeader(hash.getFieldCount());
                hash.writePairs(reply);
            }
            case HKEYS, HVALS -> {
                reply.getWriter().writeArrayHeader(hash.getFieldCount());
                hash.visitFields((name, value) -> reply.writeValue(type == CommandType.HKEYS ? name : value));
            }
            case HSCAN -> scanFields(hash, arguments, reply);
            default -> throw new IllegalArgumentException("type=" + type + " is not a hash command");
        }
    }

    /** Returns whether the condition of a {@code REQUIRE} step holds. */
    static boolean evaluateGuard(byte[][] arguments, StoredHash hash) {
        byte[] value = hash.getField(arguments[2]);
        return switch (GuardOperator.parseOperator(arguments)) {
            case EXISTS -> value != null;
            case MISSING -> value == null;
            case EQ -> Arrays.equals(value, arguments[4]);
            case NE -> !Arrays.equals(value, arguments[4]);
            case INTEQ -> Counters.parseField(value) == Arguments.parseInteger(arguments[4]);
            case INTNE -> Counters.parseField(value) != Arguments.parseInteger(arguments[4]);
            case LT -> Counters.parseField(value) < Arguments.parseInteger(arguments[4]);
            case LE -> Counters.parseField(value) <= Arguments.parseInteger(arguments[4]);
            case GT -> Counters.parseField(value) > Arguments.parseInteger(arguments[4]);
            case GE -> Counters.parseField(value) >= Arguments.parseInteger(arguments[4]);
        };
    }

    private static int putFields(StoredHash hash, byte[][] arguments) {
        int addedCount = 0;
        for (int i = 2; i < arguments.length; i += 2) {
            addedCount += hash.putField(arguments[i], arguments[i + 1]) ? 1 : 0;
        }
        return addedCount;
    }

    private static int removeFields(StoredHash hash, byte[][] arguments) {
        int removedCount = 0;
        for (int i = 2; i < arguments.length; i++) {
            removedCount += hash.removeField(arguments[i]) ? 1 : 0;
        }
        return removedCount;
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
        ScanPage page = new ScanPage(options, 0);
        hash.scanFields(ScanCursors.parseCursor(arguments[2]), page);
        page.writeReply(reply);
    }
}
