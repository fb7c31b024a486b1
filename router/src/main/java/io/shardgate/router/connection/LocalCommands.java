package io.shardgate.router.connection;

import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.router.Router;

/** The commands that a router answers without a shard or the state of a connection. */
final class LocalCommands {
    private static final byte[] PONG =
            new RespWriter().writeSimpleString("PONG").toByteArray();

    private LocalCommands() {}

    static byte[] executePing(byte[][] arguments) {
        if (arguments.length > 2) {
            return RespWriter.encodeError(Arguments.formatArityError("ping"));
        }
        return arguments.length == 1 ? PONG : encodeBulkString(arguments[1]);
    }

    static byte[] encodeTime(long timeMillis) {
        return new RespWriter()
                .writeArrayHeader(2)
                .writeBulkString(Long.toString(timeMillis / 1_000))
                .writeBulkString(Long.toString(timeMillis % 1_000 * 1_000))
                .toByteArray();
    }

    static byte[] executeSelect(byte[][] arguments) {
        return Arguments.parseInteger(arguments[1]) == 0
                ? RespValues.OK
                : RespWriter.encodeError("ERR DB index is out of range");
    }

    static byte[] encodeBulkString(byte[] value) {
        return new RespWriter().writeBulkString(value).toByteArray();
    }

    static byte[] executeFault(byte[][] arguments, Router router, ClientChannel channel) {
        if (!router.getSettings().isFaultInjectionEnabled()) {
            throw new CommandException("ERR FAULT needs a router that was started with --enable-fault-injection");
        }
        boolean isStrict = Arguments.isKeyword(arguments[2], "STRICT");
        boolean isIgnoring = isStrict || Arguments.isKeyword(arguments[2], "ON");
        if (!Arguments.isKeyword(arguments[1], "HOLDMAP")
                || !(isIgnoring || Arguments.isKeyword(arguments[2], "OFF"))) {
            throw new CommandException("ERR syntax error; expected FAULT HOLDMAP ON|STRICT|OFF");
        }
        router.setIgnoringMapUpdates(isIgnoring);
        router.setRefusalRequired(isStrict);
        channel.broadcastIgnoringMapUpdates(isIgnoring, isStrict);
        return RespValues.OK;
    }
}
