package io.shardgate.commands;

import io.shardgate.protocol.command.DataCommand;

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
        RowCursor input = new RowCursor(row);
        return new RequestRecord(input.readLong(), input.readNumber(), input.copyRemainingBytes());
    }

    byte[] encodeRow() {
        return new RowCursor(Long.BYTES + RowCursor.getNumberLength(sequence) + reply.length)
                .writeLong(digest)
                .writeNumber(sequence)
                .writeBytes(reply)
                .getWrittenBytes();
    }

    private static long extendDigest(long seed, DataCommand command) {
        // String.hashCode is specified, so it is stable across versions, unlike an ordinal.
        long digest = seed * 31 + command.type().name().hashCode();
        for (int i = 0; i < command.steps().size(); i++) {
            digest = extendDigest(digest, command.steps().get(i));
        }
        byte[][] arguments = command.arguments();
        for (int i = 1; command.steps().isEmpty() && i < arguments.length; i++) {
            digest = SipHash.computeHash(digest, arguments[i]);
        }
        // The count closes a nested TXN, which would otherwise equal one that contains the following commands.
        return digest + command.steps().size();
    }
}
