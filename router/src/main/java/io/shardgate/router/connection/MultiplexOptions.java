package io.shardgate.router.connection;

import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code MULTIPLEX}, which may come in any order.
 *
 * @param hasDeadlines whether each {@code CALL} has a timeout after its request ID
 * @param supportsPools whether the client computes shards from the list of pools
 * @param supportsTransactions whether the client decodes {@link io.shardgate.protocol.CallSequences}
 * @param supportsSplits whether the client keeps an entry for each child that the router announces
 * @param supportsEntries whether a {@code CALL} may carry the entries of a transaction's participants
 * @param clientName names the client process, whose connections then share one part of each queue
 */
record MultiplexOptions(
        boolean isFragmenting,
        boolean hasDeadlines,
        boolean supportsPools,
        boolean supportsTransactions,
        boolean supportsSplits,
        boolean supportsEntries,
        byte @Nullable [] clientName) {
    static MultiplexOptions parseOptions(byte[][] arguments) {
        boolean isFragmenting = false;
        boolean hasDeadlines = false;
        boolean supportsPools = false;
        boolean supportsTransactions = false;
        boolean supportsSplits = false;
        boolean supportsEntries = false;
        byte[] clientName = null;
        for (int index = 1; index < arguments.length; index++) {
            if (Arguments.isKeyword(arguments[index], "FRAGMENTS")) {
                isFragmenting = true;
            } else if (Arguments.isKeyword(arguments[index], "DEADLINES")) {
                hasDeadlines = true;
            } else if (Arguments.isKeyword(arguments[index], "POOLS")) {
                supportsPools = true;
            } else if (Arguments.isKeyword(arguments[index], "TRANSACTIONS")) {
                supportsTransactions = true;
            } else if (Arguments.isKeyword(arguments[index], "SPLITS")) {
                supportsSplits = true;
            } else if (Arguments.isKeyword(arguments[index], "ENTRIES")) {
                supportsEntries = true;
            } else if (Arguments.isKeyword(arguments[index], "CLIENT") && index + 1 < arguments.length) {
                clientName = ClientState.parseName(arguments[++index]);
            } else {
                throw new CommandException(
                        "ERR syntax error; expected MULTIPLEX [FRAGMENTS] [DEADLINES] [POOLS] [TRANSACTIONS] [SPLITS] [ENTRIES] [CLIENT <name>]");
            }
        }
        return new MultiplexOptions(
                isFragmenting,
                hasDeadlines,
                supportsPools,
                supportsTransactions,
                supportsSplits,
                supportsEntries,
                clientName);
    }
}
