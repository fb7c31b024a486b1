package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.commands.keyspace.StoredString;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.ExpiryTime;
import io.shardgate.protocol.command.ExtendedFloats;
import io.shardgate.protocol.command.SetOptions;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands on strings. Each one fails, if at all, before it changes a row. */
final class StringCommands {
    private StringCommands() {}

    static void executeCommand(DataCommand command, Keyspace keyspace, Reply reply) {
        CommandType type = command.type();
        byte[][] arguments = command.arguments();
        switch (type) {
            case GET -> writeValue(keyspace, keyspace.loadKey(arguments[1]), reply);
            case MGET -> getValues(arguments, keyspace, reply);
            case SET -> setValue(keyspace, arguments[1], arguments[2], SetOptions.parseOptions(arguments), reply);
            case SETEX, PSETEX ->
                setValue(keyspace, arguments[1], arguments[3], SetOptions.parseTimeArgument(type, arguments), reply);
            case GETSET -> setValue(keyspace, arguments[1], arguments[2], SetOptions.GET, reply);
            case SETNX, MSETNX -> reply.writeFlag(setValues(command, SetOptions.NX, keyspace));
            case MSETEX -> reply.writeFlag(setValues(command, SetOptions.parseOptionsAfterPairs(arguments), keyspace));
            case MSET -> {
                setValues(command, SetOptions.NONE, keyspace);
                reply.writeOk();
            }
            case GETDEL -> {
                KeyEntry entry = keyspace.loadKey(arguments[1]);
                writeValue(keyspace, entry, reply);
                keyspace.deleteKey(entry);
            }
            case DELIFEQ -> {
                KeyEntry entry = keyspace.loadKey(arguments[1]);
                reply.writeFlag(hasValue(keyspace, entry, arguments[2]) && keyspace.deleteKey(entry));
            }
            case STRLEN -> reply.writeInteger(measureValue(keyspace, keyspace.loadKey(arguments[1])));
            case INCRBYFLOAT -> {
                KeyEntry entry = keyspace.loadKey(arguments[1]);
                byte[] sum = Counters.addFloat(
                        findValue(keyspace, entry), arguments[2], ExtendedFloats.NOT_FLOAT_ERROR, reply.getBudget());
                StoredString.saveValue(keyspace, entry, sum);
                reply.writeValue(sum);
            }
            case GETEX -> {
                SetOptions options = SetOptions.parseOptions(type, arguments, 2);
                KeyEntry entry = keyspace.loadKey(arguments[1]);
                writeValue(keyspace, entry, reply);
                if (entry.head() != null && !options.keepsDeadline()) {
                    ExpiryCommands.replaceDeadline(keyspace, entry, options.expiry());
                }
            }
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

    private static void setValue(Keyspace keyspace, byte[] key, byte[] value, SetOptions options, Reply reply) {
        KeyEntry entry = keyspace.loadKey(key);
        boolean isRefused = !meetsCondition(keyspace, entry, options);
        if (options.returnsOldValue()) {
            writeValue(keyspace, entry, reply);
        } else if (isRefused) {
            reply.writeValue(null);
        } else {
            reply.writeOk();
        }
        if (!isRefused) {
            saveValue(keyspace, entry, value, options);
        }
    }

    /** Throws {@code WRONGTYPE} for a hash. An absent key has no value. */
    static boolean hasValue(Keyspace keyspace, KeyEntry entry, byte[] expectedValue) {
        return Arrays.equals(findValue(keyspace, entry), expectedValue);
    }

    static int measureValue(Keyspace keyspace, KeyEntry entry) {
        entry.checkType(false);
        return entry.head() == null ? 0 : StoredString.computeLength(StoredString.loadChunks(keyspace, entry));
    }

    private static byte @Nullable [] findValue(Keyspace keyspace, KeyEntry entry) {
        entry.checkType(false);
        return entry.head() == null ? null : StoredString.loadValue(keyspace, entry);
    }

    /** Sets all keys of {@code command} or none, and returns whether it has set them. */
    private static boolean setValues(DataCommand command, SetOptions options, Keyspace keyspace) {
        List<byte[]> keys = command.getKeys();
        if ((options.requiresAbsentKey() || options.requiresExistingKey())
                && !keys.stream().allMatch(key -> meetsCondition(keyspace, keyspace.loadKey(key), options))) {
            return false;
        }
        int firstValueIndex = command.type().getLayout().getFirstKeyIndex() + 1;
        for (int i = 0; i < keys.size(); i++) {
            saveValue(keyspace, keyspace.loadKey(keys.get(i)), command.arguments()[firstValueIndex + 2 * i], options);
        }
        return true;
    }

    private static boolean meetsCondition(Keyspace keyspace, KeyEntry entry, SetOptions options) {
        byte[] expectedValue = options.expectedValue();
        if (expectedValue != null) {
            return hasValue(keyspace, entry, expectedValue);
        }
        return entry.head() == null ? !options.requiresExistingKey() : !options.requiresAbsentKey();
    }

    private static void saveValue(Keyspace keyspace, KeyEntry entry, byte[] value, SetOptions options) {
        ExpiryTime expiry = options.expiry();
        if (expiry != null && ExpiryCommands.hasPassed(keyspace, expiry)) {
            keyspace.deleteKey(entry);
        } else if (options.keepsDeadline()) {
            StoredString.saveValue(keyspace, entry, value);
        } else {
            StoredString.saveValue(keyspace, entry, value, ExpiryCommands.computeDeadline(keyspace, expiry));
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
