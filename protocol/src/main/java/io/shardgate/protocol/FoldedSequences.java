package io.shardgate.protocol;

/**
 * Entries that no longer tell how new a read must be, but still detect a forced recovery. A session folds the entries that may precede a
 * transaction. A router folds those of a client that keeps one sequence for all descendants of a root shard, as the Java client of release
 * 0.2.0 does.
 *
 * <p>Invariant: a folded sequence never rises, so no later use of the shard or of its sibling can hide a lost write. Each read with it is
 * fresh, and a shard refuses it after any later forced recovery.
 */
public final class FoldedSequences {
    private static final int KIND_SHIFT = 56;
    private static final long VALUE_MASK = (1L << KIND_SHIFT) - 1;

    /** The value is the router's time at the session's first reply. */
    private static final long TIME_KIND = 0x50;

    /** The value is the session's last entry before the split or the transaction. */
    private static final long SEQUENCE_KIND = 0x51;

    private FoldedSequences() {}

    /** Returns the entry of a session that has sent {@code sequence} to a child at {@code timeMillis}. */
    public static long foldSequence(long sequence, long timeMillis) {
        if (sequence == SessionToken.NO_SEQUENCE) {
            return TIME_KIND << KIND_SHIFT | (timeMillis & VALUE_MASK);
        }
        return foldSequence(sequence);
    }

    /** {@code sequence} must not be {@link SessionToken#NO_SEQUENCE}. */
    public static long foldSequence(long sequence) {
        return isFolded(sequence) ? sequence : SEQUENCE_KIND << KIND_SHIFT | (sequence & VALUE_MASK);
    }

    /**
     * Joins the entries that two branches of a session have for one shard, of which at most one is missing. Unless both are unfolded, the result is
     * folded at the lower value, which a shard refuses if it would refuse either.
     */
    public static long mergeSequences(long first, long second) {
        if (first == SessionToken.NO_SEQUENCE || second == SessionToken.NO_SEQUENCE) {
            return foldSequence(Math.max(first, second));
        }
        return isFolded(first) || isFolded(second)
                ? Math.min(foldSequence(first), foldSequence(second))
                : Math.max(first, second);
    }

    /** Reverses {@link #foldSequence(long)}, and returns any other entry unchanged. */
    public static long unfoldSequence(long sequence) {
        return getKind(sequence) == SEQUENCE_KIND ? sequence & VALUE_MASK : sequence;
    }

    /** Returns the entry as a router sends it. A folded one is negative, because a node of release 0.2.0 would refuse it as too high. */
    public static long encodeForNode(long sequence) {
        return isFolded(sequence) ? sequence | Long.MIN_VALUE : sequence;
    }

    /** Returns {@link SessionToken#NO_SEQUENCE} for a folded entry, and any other unchanged. */
    public static long discardIfFolded(long sequence) {
        return isFolded(sequence) ? SessionToken.NO_SEQUENCE : sequence;
    }

    private static long getKind(long sequence) {
        return (sequence & Long.MAX_VALUE) >> KIND_SHIFT;
    }

    public static boolean isFolded(long sequence) {
        return getKind(sequence) == TIME_KIND || getKind(sequence) == SEQUENCE_KIND;
    }

    /** Returns the sequence that a shard must have reached to accept the entry {@code sequence}. */
    public static long getRequiredSequence(long sequence) {
        return isFolded(sequence) ? 0 : sequence;
    }

    /** Returns whether the session of {@code foldedSequence} began before a forced recovery. */
    public static boolean precedesRecovery(long foldedSequence, long lastSkippedSequence, long recoveryTimeMillis) {
        return (foldedSequence & VALUE_MASK)
                <= (getKind(foldedSequence) == TIME_KIND ? recoveryTimeMillis : lastSkippedSequence);
    }
}
