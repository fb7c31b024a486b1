package io.shardgate.coordinator.zookeeper;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Passes on ZooKeeper's quorum SASL packets, and refuses a long token before ZooKeeper allocates it. It never reads beyond
 * the current packet, and {@link #reset} returns to the start of that packet's header.
 */
@SuppressWarnings("InputStreamSlowMultibyteRead") // An authentication has less than 1 KB.
final class SaslPacketInput extends InputStream {
    /** The limit of DIGEST-MD5 in RFC 2831. */
    private static final int MAX_TOKEN_BYTES = 4 << 10;

    /** The header has a magic number, a status and the token's length, which is -1 without a token. */
    private static final int TOKEN_LENGTH_OFFSET = Long.BYTES + Integer.BYTES;

    private final DataInputStream input;
    private final ByteBuffer header =
            ByteBuffer.allocate(TOKEN_LENGTH_OFFSET + Integer.BYTES).limit(0);
    private int remainingTokenBytes;

    SaslPacketInput(DataInputStream input) {
        this.input = input;
    }

    @Override
    public int read() throws IOException {
        if (!header.hasRemaining() && remainingTokenBytes <= 0) {
            input.readFully(header.array());
            remainingTokenBytes = header.clear().getInt(TOKEN_LENGTH_OFFSET);
        }
        if (remainingTokenBytes > MAX_TOKEN_BYTES) {
            throw new IOException("tokenBytes=" + remainingTokenBytes + " exceeds " + MAX_TOKEN_BYTES);
        }
        if (header.hasRemaining()) {
            return Byte.toUnsignedInt(header.get());
        }
        remainingTokenBytes--;
        return input.readUnsignedByte();
    }

    @Override
    public void reset() {
        header.rewind();
    }
}
