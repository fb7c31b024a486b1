package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.SetOptions;

/** The commands on strings. Each one fails, if at all, before it changes a row. */
final class StringCommands {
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
            if (entry.isHash()) {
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
            StoredString.saveValue(keyspace, entry, arguments[2]);
        }
    }

    private static long incrementValue(Keyspace keyspace, byte[] key, long increment) {
        KeyEntry entry = keyspace.loadKey(key);
        entry.checkType(false);
        KeyHead head = entry.head();
        if (head != null && head.encoding() != KeyHead.Encoding.INLINE_STRING) {
            throw new CommandException(Arguments.NOT_INTEGER_ERROR);
        }
        long sum = Counters.addIncrement(Counters.parseString(head == null ? null : head.payload()), increment);
        StoredString.saveValue(keyspace, entry, Arguments.formatInteger(sum));
        return sum;
    }

    private static void writeValue(Keyspace keyspace, KeyEntry entry, Reply reply) {
        entry.checkType(false);
        if (entry.head() == null) {
            reply.writeValue(null);
        } else {
            reply.writeChunks(StoredString.loadChunks(keyspace, entry));
        }
    }
}
