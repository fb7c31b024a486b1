package io.shardgate.protocol.command;

import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A participant of the transaction whose reply a request record stores. It has no key, because the erasure of that participant's hash tag
 * would not reach the record.
 *
 * @param poolHash see {@link PoolTable#computePoolHash}
 */
public record StoredVote(int poolHash, int slot, long prepareSequence) {
    public static final int ENCODED_BYTES = Integer.BYTES + Short.BYTES + Long.BYTES;

    public static byte[] encodeVotes(CommitDecision decision) {
        byte[] votes = new byte[ENCODED_BYTES * decision.participants().size()];
        ByteBuffer output = ByteBuffer.wrap(votes);
        for (CommitDecision.Participant participant : decision.participants()) {
            output.putInt(PoolTable.computePoolHash(participant.key()))
                    .putShort((short) Slots.computeSlot(participant.key()))
                    .putLong(participant.prepareSequence());
        }
        return votes;
    }

    public static List<StoredVote> decodeVotes(byte[] encodedVotes) {
        List<StoredVote> votes = new ArrayList<>();
        for (ByteBuffer input = ByteBuffer.wrap(encodedVotes); input.hasRemaining(); ) {
            votes.add(new StoredVote(input.getInt(), input.getShort(), input.getLong()));
        }
        return votes;
    }
}
