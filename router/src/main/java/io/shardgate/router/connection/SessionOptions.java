package io.shardgate.router.connection;

import io.shardgate.protocol.SessionToken;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code SESSION} before its command.
 *
 * @param commandIndex the index of the command's name among the arguments
 */
record SessionOptions(SessionToken token, byte @Nullable [] requestId, boolean isFresh, int commandIndex) {
    static SessionOptions parseOptions(byte[][] arguments, long clusterId) {
        byte[] requestId = null;
        boolean isFresh = false;
        int index = 2;
        while (index < arguments.length) {
            if (requestId == null && Arguments.isKeyword(arguments[index], "REQID") && index + 1 < arguments.length) {
                requestId = arguments[index + 1];
                index += 2;
            } else if (!isFresh && Arguments.isKeyword(arguments[index], "FRESH")) {
                isFresh = true;
                index++;
            } else {
                if (requestId != null) {
                    Arguments.checkRequestId(requestId);
                }
                return new SessionOptions(SessionToken.parseToken(arguments[1], clusterId), requestId, isFresh, index);
            }
        }
        throw new CommandException(Arguments.formatArityError("session"));
    }

    /** Gives an unused token the summary of a session that begins now. */
    SessionOptions startIfUnused(long startSummary) {
        return token.isUnused()
                ? new SessionOptions(token.withSummary(startSummary), requestId, isFresh, commandIndex)
                : this;
    }
}
