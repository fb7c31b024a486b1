package io.shardgate.commands.execution;

import io.shardgate.commands.keyspace.KeyEntry;
import io.shardgate.commands.keyspace.KeyHead;
import io.shardgate.commands.keyspace.Keyspace;
import io.shardgate.protocol.command.CommandType;
import io.shardgate.protocol.command.ExpireOptions;
import io.shardgate.protocol.command.ExpiryTime;
import org.jspecify.annotations.Nullable;

/** The commands on the deadline of a key. None stores a deadline that has passed: it deletes the key instead. */
final class ExpiryCommands {
    private static final int ABSENT_KEY_REPLY = -2;
    private static final int NO_DEADLINE_REPLY = -1;

    private ExpiryCommands() {}

    static void executeCommand(CommandType type, byte[][] arguments, Keyspace keyspace, Reply reply) {
        KeyEntry entry = keyspace.loadKey(arguments[1]);
        switch (type) {
            case EXPIRE, PEXPIRE, EXPIREAT, PEXPIREAT -> {
                ExpireOptions options = ExpireOptions.parseOptions(type, arguments);
                long deadlineMillis = computeDeadline(keyspace, options.time());
                boolean isAllowed =
                        entry.head() != null && options.allowsChange(entry.getDeadlineMillis(), deadlineMillis);
                if (isAllowed) {
                    replaceDeadline(keyspace, entry, options.time());
                }
                reply.writeFlag(isAllowed);
            }
            case PERSIST -> {
                replaceDeadline(keyspace, entry, null);
                reply.writeFlag(entry.hasDeadline());
            }
            case TTL, PTTL, EXPIRETIME, PEXPIRETIME -> reply.writeInteger(readDeadline(type, keyspace, entry));
            default -> throw new IllegalArgumentException("type=" + type + " is not an expiry command");
        }
    }

    /** A null {@code time} removes the deadline. Any other requires that the key exists. */
    static void replaceDeadline(Keyspace keyspace, KeyEntry entry, @Nullable ExpiryTime time) {
        if (time != null && hasPassed(keyspace, time)) {
            keyspace.deleteKey(entry);
        } else if (time != null || entry.hasDeadline()) {
            keyspace.saveDeadline(entry, computeDeadline(keyspace, time));
        }
    }

    static boolean hasPassed(Keyspace keyspace, ExpiryTime time) {
        return time.millis() <= (time.isRelative() ? 0 : keyspace.getContext().timeMillis());
    }

    static long computeDeadline(Keyspace keyspace, @Nullable ExpiryTime time) {
        if (time == null) {
            return KeyHead.NO_DEADLINE;
        }
        return time.isRelative() ? time.computeDeadline(keyspace.readStartTime()) : time.millis();
    }

    private static long readDeadline(CommandType type, Keyspace keyspace, KeyEntry entry) {
        if (!entry.hasDeadline()) {
            return entry.head() == null ? ABSENT_KEY_REPLY : NO_DEADLINE_REPLY;
        }
        long millis = type == CommandType.TTL || type == CommandType.PTTL
                ? keyspace.computeRemainingMillis(entry)
                : entry.getDeadlineMillis();
        return type == CommandType.TTL || type == CommandType.EXPIRETIME
                ? Long.divideUnsigned(millis + 500, 1_000)
                : millis;
    }
}
