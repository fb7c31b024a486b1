package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * One slot's part of a transaction that has taken effect in another slot.
 *
 * @param key a key of this part
 * @param otherKeys a key of each other part that is known
 * @param prepareSequence the sequence of the write that stored a participant's intent, or {@link #HOME_SEQUENCE}
 */
public record TransactionPart(
        @Tag(1) byte[] attemptId,
        @Tag(2) byte[] key,
        @Tag(3) List<byte[]> otherKeys,
        @Tag(4) long prepareSequence) {
    /** A home has no intent, and its participants do not know the sequence of its decision. */
    public static final long HOME_SEQUENCE = 0;
}
