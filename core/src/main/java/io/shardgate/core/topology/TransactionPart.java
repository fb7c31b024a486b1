package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * One slot's part of a transaction that has taken effect in another slot.
 *
 * @param key a key of this part
 * @param otherKeys a key of each other part that writes
 * @param sequence one at which the part had its intent or its decision, or {@link #UNKNOWN_SEQUENCE}
 * @param isUncertain the part is not known to be lost, because one of its transaction may have finished before its shard kept receipts
 */
public record TransactionPart(
        @Tag(1) byte[] attemptId,
        @Tag(2) byte[] key,
        @Tag(3) List<byte[]> otherKeys,
        @Tag(4) long sequence,
        @Tag(620) Kind kind,
        @Tag(760) boolean isUncertain) {
    public static final long UNKNOWN_SEQUENCE = 0;

    public TransactionPart(byte[] attemptId, byte[] key, List<byte[]> otherKeys, long sequence, Kind kind) {
        this(attemptId, key, otherKeys, sequence, kind, false);
    }

    public TransactionPart asUncertain() {
        return new TransactionPart(attemptId, key, otherKeys, sequence, kind, true);
    }

    public enum Kind {
        /** A participant that its home names. */
        @Tag(1)
        PARTICIPANT,
        @Tag(2)
        HOME,
        /** A home without a write step. Its loss only aborts the participants that have not resolved their intents. */
        @Tag(3)
        READING_HOME,
        /** A participant that another one names. It is lost if it has no receipt, and its home is lost. */
        @Tag(4)
        PEER
    }
}
