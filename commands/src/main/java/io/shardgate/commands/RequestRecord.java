package io.shardgate.commands;

import java.nio.ByteBuffer;

/**
 * The stored outcome of a write.
 *
 * @param digest identifies the command, so that a retry can be distinguished from another use of the request ID
 */
record RequestRecord(long digest, long sequence, byte[] reply) {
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
}
