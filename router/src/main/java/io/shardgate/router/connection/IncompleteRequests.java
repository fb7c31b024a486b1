package io.shardgate.router.connection;

import io.shardgate.protocol.RespRequestParser;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.Router;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Estimates the destination of a request from its first arguments. Only the priority of its credit may depend on that. */
final class IncompleteRequests {
    /** That of {@code SESSION token FRESH REQID id TXN count}. */
    private static final int MAX_PREFIX_LENGTH = 7;

    private IncompleteRequests() {}

    /** Returns the group of the first key of the request that {@code parser} is inside, if that key has arrived. */
    static OptionalInt estimateGroupId(Router router, RespRequestParser parser) {
        int commandIndex = 0;
        for (int length = measurePrefix(parser, 0); length > 0; length = measurePrefix(parser, commandIndex)) {
            commandIndex += length;
        }
        byte[] key = parser.findArgument(commandIndex + 1);
        try {
            return key == null || !router.isReady()
                    ? OptionalInt.empty()
                    : OptionalInt.of(router.getShardGroupId(router.getPools().computeShardId(key)));
        } catch (UnknownPoolException _) {
            return OptionalInt.empty();
        }
    }

    /** Returns the argument count of the wrapper or option at {@code index}, or 0 for a command name. */
    private static int measurePrefix(RespRequestParser parser, int index) {
        byte[] argument = index < MAX_PREFIX_LENGTH ? parser.findArgument(index) : null;
        if (argument == null) {
            return 0;
        } else if (Arguments.isKeyword(argument, "FRESH")) {
            return 1;
        }
        return Stream.of("SESSION", "REQID", "TXN").anyMatch(name -> Arguments.isKeyword(argument, name)) ? 2 : 0;
    }
}
