package io.shardgate.core.topology;

/** Derives sequences from the clock, for a shard whose highest used sequence is unknown. */
public final class ClockSequences {
    /** More writes than a shard takes in 100 days at 100,000 a second. */
    public static final long SKIPPED_SEQUENCE_COUNT = 1L << 40;

    private static final long MAX_SEQUENCES_PER_SECOND = 1L << 21;

    private ClockSequences() {}

    /** Returns the clock's bound for the sequences of a shard. */
    public static long computeClockSequence(long wallClockMillis) {
        return wallClockMillis / 1000 * MAX_SEQUENCES_PER_SECOND
                + wallClockMillis % 1000 * MAX_SEQUENCES_PER_SECOND / 1000;
    }

    /**
     * Returns {@code clockSequence}, raised by multiples of {@link #SKIPPED_SEQUENCE_COUNT} until it reaches {@code minSequence}.
     * The result always depends on the clock, so two restores of one backup continue at different sequences.
     */
    public static long computeNextSequence(long minSequence, long clockSequence) {
        return Math.max(
                clockSequence, minSequence + Math.floorMod(clockSequence - minSequence, SKIPPED_SEQUENCE_COUNT));
    }
}
