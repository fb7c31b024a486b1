package io.shardgate.protocol;

/**
 * Entries that no longer tell how new a read must be, but still detect a forced recovery. A session folds the entries that may precede a
 * transaction. A router folds those of a client without {@code SPLITS}, which keeps one sequence for all descendants of a root
 * shard. Each read with a folded entry is fresh.
 *
 * <p>Invariant: a shard refuses an entry if a forced recovery has lost a write for which it stands. An <em>exact</em> entry stands for the
 * writes up to its sequence, like an unfolded one. An <em>open-ended</em> entry also stands for unknown later ones, so it never rises, and
 * a shard refuses it after any later forced recovery.
 */
public final class FoldedSequences {
    /** A forced recovery continues at least this far above each lost write, so none separates two sequences that are closer. */
    public static final long MIN_RECOVERY_GAP = 1L << 22;

    private static final int KIND_SHIFT = 56;
    private static final long VALUE_MASK = (1L << KIND_SHIFT) - 1;

    /** The value is the lowest time of a forced recovery after the session's first call. */
    private static final long TIME_KIND = 0x50;

    /** The value is the session's last entry before the split or the transaction. */
    private static final long SEQUENCE_KIND = 0x51;

    /** The value covers every write that the session has made or seen in the shard. No node and no token's text has this kind. */
    private static final long EXACT_KIND = 0x52;

    private FoldedSequences() {}

    /** Returns whether the entry is open-ended, and its value is not a sequence. */
    public static boolean lacksSequence(long sequence) {
        return getKind(sequence) == TIME_KIND;
    }

    /** Returns the entry of a session that has sent {@code sequence} to a child while no later recovery could precede {@code timeMillis}. */
    public static long foldSequence(long sequence, long timeMillis) {
        if (sequence == SessionToken.NO_SEQUENCE) {
            return TIME_KIND << KIND_SHIFT | (timeMillis & VALUE_MASK);
        }
        return foldSequence(sequence);
    }

    /** Returns an open-ended entry. {@code sequence} must not be {@link SessionToken#NO_SEQUENCE}. */
    public static long foldSequence(long sequence) {
        return isOpenEnded(sequence) ? sequence : SEQUENCE_KIND << KIND_SHIFT | (sequence & VALUE_MASK);
    }

    /** Returns an exact entry, unless {@code sequence} is open-ended. It must not be {@link SessionToken#NO_SEQUENCE}. */
    public static long foldExactly(long sequence) {
        return isOpenEnded(sequence) ? sequence : EXACT_KIND << KIND_SHIFT | (sequence & VALUE_MASK);
    }

    /** Returns the open-ended form of an exact entry, which earlier releases understand, and any other entry unchanged. */
    public static long widenIfExact(long sequence) {
        return isExact(sequence) ? foldSequence(sequence) : sequence;
    }

    /** Returns whether a forced recovery may have lost the lower of two unfolded sequences of a shard, and issued the higher. */
    public static boolean maySpanRecovery(long first, long second) {
        return Math.abs(first - second) >= MIN_RECOVERY_GAP;
    }

    /**
     * Joins the entries that two branches of a session have for one shard, of which at most one is missing. A shard refuses the result if it
     * would refuse either.
     */
    public static long mergeSequences(long first, long second) {
        if (first == SessionToken.NO_SEQUENCE || second == SessionToken.NO_SEQUENCE) {
            return foldExactly(Math.max(first, second));
        } else if (isOpenEnded(first)
                || isOpenEnded(second)
                || maySpanRecovery(unfoldSequence(first), unfoldSequence(second))) {
            // A time and a sequence are not comparable.
            return getKind(foldSequence(first)) == getKind(foldSequence(second))
                    ? Math.min(foldSequence(first), foldSequence(second))
                    : foldSequence(0);
        }
        long maxSequence = Math.max(unfoldSequence(first), unfoldSequence(second));
        return isExact(first) || isExact(second) ? foldExactly(maxSequence) : maxSequence;
    }

    /** Reverses {@link #foldSequence(long)} and {@link #foldExactly}, and returns any other entry unchanged. */
    public static long unfoldSequence(long sequence) {
        return getKind(sequence) == SEQUENCE_KIND || isExact(sequence) ? sequence & VALUE_MASK : sequence;
    }

    /** Returns the entry as a router sends it. An open-ended one is negative. */
    public static long encodeForNode(long sequence) {
        return isOpenEnded(sequence) ? sequence | Long.MIN_VALUE : unfoldSequence(sequence);
    }

    /** Returns {@link SessionToken#NO_SEQUENCE} for a folded entry, and any other unchanged. */
    public static long discardIfFolded(long sequence) {
        return isFolded(sequence) ? SessionToken.NO_SEQUENCE : sequence;
    }

    private static long getKind(long sequence) {
        return (sequence & Long.MAX_VALUE) >> KIND_SHIFT;
    }

    public static boolean isFolded(long sequence) {
        return isOpenEnded(sequence) || isExact(sequence);
    }

    public static boolean isExact(long sequence) {
        return getKind(sequence) == EXACT_KIND;
    }

    public static boolean isOpenEnded(long sequence) {
        return lacksSequence(sequence) || getKind(sequence) == SEQUENCE_KIND;
    }

    /** Returns the sequence that a shard must have reached to accept the entry {@code sequence}. */
    public static long getRequiredSequence(long sequence) {
        return isFolded(sequence) ? 0 : sequence;
    }

    /** Returns whether the session of {@code foldedSequence} began before a forced recovery. One without a time has the initial summary's. */
    public static boolean precedesRecovery(long foldedSequence, long lastSkippedSequence, long recoveryTimeMillis) {
        long timeMillis = Math.max(SessionSummaries.INITIAL, recoveryTimeMillis);
        return (foldedSequence & VALUE_MASK)
                <= (getKind(foldedSequence) == TIME_KIND ? timeMillis : lastSkippedSequence);
    }
}
