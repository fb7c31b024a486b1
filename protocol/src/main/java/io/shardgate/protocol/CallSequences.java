package io.shardgate.protocol;

/**
 * The {@code new-sequence} of a {@code CALL} reply. After {@code MULTIPLEX TRANSACTIONS}, a value below -1 also tells the session to drop
 * its entries of all other shards.
 */
public final class CallSequences {
    private static final long DROP_BASE = -3;

    private CallSequences() {}

    /** {@code sequence} may be {@link SessionToken#NO_SEQUENCE}. */
    public static long encodeSequence(long sequence, boolean dropsOtherEntries) {
        return dropsOtherEntries ? DROP_BASE - sequence : sequence;
    }

    public static boolean dropsOtherEntries(long encodedSequence) {
        return encodedSequence < SessionToken.NO_SEQUENCE;
    }

    public static long decodeSequence(long encodedSequence) {
        return dropsOtherEntries(encodedSequence) ? DROP_BASE - encodedSequence : encodedSequence;
    }
}
