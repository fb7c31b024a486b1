package io.shardgate.protocol;

/**
 * What a session knows about the shards for which it has no entry. A summary has the session's <em>start time</em>: no forced recovery with
 * a lower time can have lost a write that the session has made or seen. From the first eviction on, it is the {@linkplain FoldedSequences
 * open-ended entry} of that time, and stands for each missing entry.
 *
 * <p>Invariant: a session without an entry for a shard has never used that shard, or sends it the summary.
 */
public final class SessionSummaries {
    /** The shard ID of a summary in a token, a call and a list of participants. Earlier releases take it for a shard without requests. */
    public static final int ENTRY_ID = ShardIds.ID_LIMIT - 1;

    /** The summary of a session that has begun before any forced recovery, or in an earlier release. A token omits it. */
    public static final long INITIAL = 1;

    /** The summary of a session that has seen a write of unknown time, for which it has an entry. */
    public static final long UNKNOWN_START = 0;

    /** The summary of a session that has seen a write of unknown time in an unknown shard. */
    public static final long UNKNOWN_SHARDS = markEviction(UNKNOWN_START);

    private SessionSummaries() {}

    public static long markEviction(long summary) {
        return FoldedSequences.foldSequence(SessionToken.NO_SEQUENCE, summary);
    }

    /** Returns the entry of a shard that has none. */
    public static long getDefaultEntry(long summary) {
        return FoldedSequences.isFolded(summary) ? markEviction(summary) : SessionToken.NO_SEQUENCE;
    }

    /** Returns a summary that a shard refuses if it would refuse either. */
    public static long mergeSummaries(long first, long second) {
        long earlierEntry = Math.min(markEviction(first), markEviction(second));
        return FoldedSequences.isFolded(first) || FoldedSequences.isFolded(second)
                ? earlierEntry
                : Math.min(first, second);
    }
}
