package io.shardgate.commands;

import io.shardgate.commands.KeyHead.Encoding;
import io.shardgate.commands.Keyspace.KeyEntry;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.SetOptions;

/** The commands on strings. Each one fails, if at all, before it changes a row. */
final class StringCommands {
    /** A longer value has its own row, so that {@code SCAN}, {@code DEL} and {@code SET} do not read it. */
    private static final int MAX_INLINE_BYTES = 1024;

    private StringCommands() {}

    static void executeCommand(CommandType type, byte[][] arguments, Keyspace keyspace, Reply reply) {
        switch (type) {
            case GET -> writeValue(keyspace, keyspace.loadKey(arguments[1]), reply);
            case MGET -> getValues(arguments, keyspace, reply);
            case SET -> setValue(arguments, keyspace, reply);
            case INCR -> reply.writeInteger(incrementValue(keyspace, arguments[1], 1));
            case DECR -> reply.writeInteger(incrementValue(keyspace, arguments[1], -1));
            case INCRBY ->
                reply.writeInteger(incrementValue(keyspace, arguments[1], Arguments.parseInteger(arguments[2])));
            case DECRBY -> {
                long increment = Counters.negateDecrement(Arguments.parseInteger(arguments[2]));
                reply.writeInteger(incrementValue(keyspace, arguments[1], increment));
            }
            default -> throw new IllegalArgumentException("type=" + type + " is not a string command");
        }
    }

    private static void getValues(byte[][] arguments, Keyspace keyspace, Reply reply) {
        reply.getWriter().writeArrayHeader(arguments.length - 1L);
        for (int i = 1; i < arguments.length; i++) {
            KeyEntry entry = keyspace.loadKey(arguments[i]);
            boolean isHash = entry.head() != null && entry.head().encoding().isHash();
            if (isHash) {
                reply.writeValue(null);
            } else {
                writeValue(keyspace, entry, reply);
            }
        }
    }

    private static void setValue(byte[][] arguments, Keyspace keyspace, Reply reply) {
        SetOptions options = SetOptions.parseOptions(arguments);
        KeyEntry entry = keyspace.loadKey(arguments[1]);
        boolean isRefused = entry.head() == null ? options.requiresExistingKey() : options.requiresAbsentKey();
        if (options.returnsOldValue()) {
            writeValue(keyspace, entry, reply);
        } else if (isRefused) {
            reply.writeValue(null);
        } else {
            reply.writeOk();
        }
        if (!isRefused) {
            saveValue(keyspace, entry, arguments[2]);
        }
    }

    private static long incrementValue(Keyspace keyspace, byte[] key, long increment) {
        KeyEntry entry = keyspace.loadKey(key);
        Keyspace.checkType(entry, false);
        KeyHead head = entry.head();
        if (head != null && head.encoding() != Encoding.INLINE_STRING) {
            throw new CommandException(Arguments.NOT_INTEGER_ERROR);
        }
        long sum = Counters.addIncrement(Counters.parseString(head == null ? null : head.payload()), increment);
        saveValue(keyspace, entry, Arguments.formatInteger(sum));
        return sum;
    }

    private static void writeValue(Keyspace keyspace, KeyEntry entry, Reply reply) {
        Keyspace.checkType(entry, false);
        KeyHead head = entry.head();
        if (head == null) {
            reply.writeValue(null);
        } else if (head.encoding() == Encoding.CHUNKED_STRING) {
            reply.writeChunks(keyspace.loadChunks(head.objectId(), head.fieldCount()));
        } else {
            reply.writeValue(head.encoding().hasBody() ? keyspace.loadBody(head) : head.payload());
        }
    }

    private static void saveValue(Keyspace keyspace, KeyEntry entry, byte[] value) {
        StagedValue staged = keyspace.claimStagedValue(value);
        if (staged != null) {
            keyspace.saveHead(
                    entry, Encoding.CHUNKED_STRING, staged.getObjectId(), staged.getChunkCount(), KeyHead.NO_PAYLOAD);
        } else if (value.length <= MAX_INLINE_BYTES) {
            keyspace.saveHead(entry, Encoding.INLINE_STRING, KeyHead.NO_OBJECT, 0, value);
        } else {
            keyspace.saveHead(entry, Encoding.BODY_STRING, keyspace.saveBody(entry, value), 0, KeyHead.NO_PAYLOAD);
        }
    }
}
