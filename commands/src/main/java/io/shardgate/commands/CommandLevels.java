package io.shardgate.commands;

import io.shardgate.protocol.ErrorCode;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.protocol.command.DataCommand;
import io.shardgate.protocol.command.SetOptions;

/**
 * The writes that need format level 4. Invariant: below it, a shard executes only what release 0.2.0 can parse, because such a member may
 * become the primary, and would answer a retry with an error that means "had no effect".
 */
final class CommandLevels {
    static final String UPGRADE_ERROR = ErrorCode.UPGRADE_UNFINISHED.getPrefix()
            + ": this command or option needs format level 4; run 'shardgate cluster upgrade'";

    private CommandLevels() {}

    static boolean needsLevel4(DataCommand command) {
        return switch (command.type()) {
            case HSET,
                    HSETNX,
                    HMSET,
                    HGET,
                    HMGET,
                    HGETALL,
                    HDEL,
                    HINCRBY,
                    HEXISTS,
                    HLEN,
                    HKEYS,
                    HVALS,
                    HSCAN,
                    HDELIFEQ,
                    GET,
                    MGET,
                    INCR,
                    INCRBY,
                    DECR,
                    DECRBY,
                    DEL,
                    EXISTS,
                    TYPE,
                    KEYVERSION,
                    SCAN,
                    REQUIRE,
                    REQUIREVERSION,
                    WATCHED,
                    REQUESTID -> false;
            case TXN, SHARDEXEC -> command.steps().stream().anyMatch(CommandLevels::needsLevel4);
            case SET -> hasLevel4Option(command.arguments());
            default -> true;
        };
    }

    private static boolean hasLevel4Option(byte[][] arguments) {
        try {
            SetOptions options = SetOptions.parseOptions(arguments);
            return options.expectedValue() != null || options.keepsDeadline() || options.expiry() != null;
        } catch (CommandException reportedByItsStep) {
            return false;
        }
    }
}
