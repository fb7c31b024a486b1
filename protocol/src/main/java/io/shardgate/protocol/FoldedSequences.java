package io.shardgate.protocol;

/**
 * The entries of a client that keeps one sequence for all descendants of a root shard, as the Java client of release 0.2.0 does.
 *
 * <p>Invariant: a folded sequence never rises, so the use of one child cannot hide another child's lost write. It records only when
 * the session began. Each read with it is fresh, and a shard refuses it after any later forced recovery.
 */
public final class FoldedSequences {
    private static final int KIND_SHIFT = 56;
    private static final long VALUE_MASK = (1L << KIND_SHIFT) - 1;

    /** The value is the router's time at the session's first reply. */
    private static final long TIME_KIND = 0x50;

    /** The value is the session's last entry before the split. */
    private static final long SEQUENCE_KIND = 0x51;

    private FoldedSequences() {}

    /** Returns the entry of a session that has sent {@code sequence} to a child at {@code timeMillis}. */
    public static long foldSequence(long sequence, long timeMillis) {
        if (sequence == SessionToken.NO_SEQUENCE) {
            return TIME_KIND << KIND_SHIFT | (timeMillis & VALUE_MASK);
        }
        return isFolded(sequence) ? sequence : SEQUENCE_KIND << KIND_SHIFT | (sequence & VALUE_MASK);
    }

    public static boolean isFolded(long sequence) {
        return sequence >> KIND_SHIFT == TIME_KIND || sequence >> KIND_SHIFT == SEQUENCE_KIND;
    }

    /** Returns the sequence that a shard must have reached to accept the entry {@code sequence}. */
    public static long getRequiredSequence(long sequence) {
        return isFolded(sequence) ? 0 : sequence;
    }

    /** Returns whether the session of {@code foldedSequence} began before a forced recovery. */
    public static boolean precedesRecovery(long foldedSequence, long lastSkippedSequence, long recoveryTimeMillis) {
        return (foldedSequence & VALUE_MASK)
                <= (foldedSequence >> KIND_SHIFT == TIME_KIND ? recoveryTimeMillis : lastSkippedSequence);
    }
}
