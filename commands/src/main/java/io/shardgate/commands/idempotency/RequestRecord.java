package io.shardgate.commands.idempotency;

import io.shardgate.core.row.RowNumbers;
import io.shardgate.core.row.RowTables;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The stored outcome of a write.
 *
 * <pre>
 * expiring   low half of the digest, sequence in 8 bytes, reply
 * permanent  digest, a zero byte, sequence in 8 bytes, length of the hash tag, hash tag, reply
 * format 1   digest, sequence as a number, which does not start with a zero byte, reply
 * </pre>
 *
 * <p>From format level 5, the reply of a transaction on several slots follows {@code |}, the length of {@code votes} in a byte, and those.
 *
 * @param digest identifies the command, so that a retry can be distinguished from another use of the request ID
 * @param votes the encoded {@link io.shardgate.protocol.command.StoredVote}s, or empty
 */
public record RequestRecord(long digest, long sequence, byte[] reply, byte[] votes) {
    /** No reply starts with this byte. */
    private static final byte VOTES_MARKER = '|';

    private static final byte[] NO_VOTES = {};

    /** The reply of a cancelled ID. A release without cancellation finds another digest, and also replies {@code REQIDREUSED}. */
    private static final byte[] CANCELLED_REPLY =
            RespWriter.encodeError(RequestIds.REUSED_ERROR_PREFIX + "the request ID was cancelled");

    public RequestRecord(long digest, long sequence, byte[] reply) {
        this(digest, sequence, reply, NO_VOTES);
    }

    public static RequestRecord createCancellation(long digest, long sequence) {
        return new RequestRecord(digest, sequence, CANCELLED_REPLY);
    }

    public static RequestRecord decodeRow(byte[] key, byte[] row) {
        ByteBuffer input = ByteBuffer.wrap(row);
        long digest = isShort(key) ? Integer.toUnsignedLong(input.getInt()) : input.getLong();
        long sequence = isShort(key) ? input.getLong() : RowNumbers.readNumber(input);
        if (sequence == 0) {
            sequence = input.getLong();
            int tagLength = RowNumbers.readInt(input);
            input.position(input.position() + tagLength);
        }
        byte[] votes = NO_VOTES;
        if (input.hasRemaining() && row[input.position()] == VOTES_MARKER) {
            votes = new byte
                    [Byte.toUnsignedInt(input.position(input.position() + 1).get())];
            input.get(votes);
        }
        return new RequestRecord(digest, sequence, Arrays.copyOfRange(row, input.position(), row.length), votes);
    }

    /** Returns false for a permanent record of format 1. */
    public static boolean hasHashTag(byte[] permanentRow) {
        return permanentRow[Long.BYTES] == 0;
    }

    /** Requires {@link #hasHashTag}. */
    public static byte[] readHashTag(byte[] permanentRow) {
        ByteBuffer input = ByteBuffer.wrap(permanentRow).position(2 * Long.BYTES + 1);
        byte[] hashTag = new byte[RowNumbers.readInt(input)];
        input.get(hashTag);
        return hashTag;
    }

    /** Sets the sequence in a result of {@link #encodeRow}, unless it is that of an earlier write, as after an erasure. */
    public static void replaceSequence(byte[] key, byte[] row, long oldSequence, long newSequence) {
        int offset = isShort(key) ? Integer.BYTES : Long.BYTES + 1;
        if (ByteBuffer.wrap(row).getLong(offset) == oldSequence) {
            ByteBuffer.wrap(row).putLong(offset, newSequence);
        }
    }

    public boolean isCancellation() {
        return Arrays.equals(reply, CANCELLED_REPLY);
    }

    /** Returns whether {@code reply} is the result of a command. Otherwise it refuses every command with this ID. */
    public boolean hasResult() {
        return !isCancellation() && RequestIds.findTimeRefusal(reply) == null;
    }

    public boolean hasDigest(long commandDigest) {
        return digest == commandDigest || digest == Integer.toUnsignedLong((int) commandDigest);
    }

    public byte[] encodeRow(byte[] key, byte[] hashTag) {
        int headerBytes = isShort(key)
                ? Integer.BYTES + Long.BYTES
                : 2 * Long.BYTES + 1 + RowNumbers.getEncodedLength(hashTag.length) + hashTag.length;
        ByteBuffer output =
                ByteBuffer.allocate(headerBytes + (votes.length == 0 ? 0 : 2 + votes.length) + reply.length);
        if (isShort(key)) {
            output.putInt((int) digest).putLong(sequence);
        } else {
            RowNumbers.writeNumber(output.putLong(digest).put((byte) 0).putLong(sequence), hashTag.length);
            output.put(hashTag);
        }
        if (votes.length > 0) {
            output.put(VOTES_MARKER).put((byte) votes.length).put(votes);
        }
        return output.put(reply).array();
    }

    private static boolean isShort(byte[] key) {
        return key[0] == RowTables.EXPIRING_REQUESTS && key.length == RequestKeys.EXPIRING_KEY_BYTES;
    }
}
