package io.shardgate.commands;

import io.shardgate.protocol.command.DataCommand;
import java.nio.ByteBuffer;

/**
 * The stored outcome of a write.
 *
 * @param digest identifies the command, so that a retry can be distinguished from another use of the request ID
 */
record RequestRecord(long digest, long sequence, byte[] reply) {
    /** Covers every argument, except that the case of command names does not matter. */
    static long computeDigest(DataCommand command) {
        return extendDigest(0, command);
    }

    static RequestRecord decodeRow(byte[] row) {
        ByteBuffer input = ByteBuffer.wrap(row);
        long digest = input.getLong();
        long sequence = RowNumbers.readNumber(input);
        byte[] reply = new byte[input.remaining()];
        input.get(reply);
        return new RequestRecord(digest, sequence, reply);
    }

    byte[] encodeRow() {
        ByteBuffer output = ByteBuffer.allocate(Long.BYTES + RowNumbers.getEncodedLength(sequence) + reply.length);
        RowNumbers.writeNumber(output.putLong(digest), sequence);
        return output.put(reply).array();
    }

    private static long extendDigest(long seed, DataCommand command) {
        // String.hashCode is specified, so it is stable across versions, unlike an ordinal.
        long digest = seed * 31 + command.type().name().hashCode();
        for (DataCommand step : command.steps()) {
            digest = extendDigest(digest, step);
        }
        byte[][] arguments = command.arguments();
        for (int i = 1; command.steps().isEmpty() && i < arguments.length; i++) {
            digest = SipHash.computeHash(digest, arguments[i]);
        }
        // The count closes a nested TXN, which would otherwise equal one that contains the following commands.
        return digest + command.steps().size();
    }
}
