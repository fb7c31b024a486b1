package io.shardgate.core.topology;

import io.shardgate.core.codec.Tag;
import java.util.List;

/**
 * An intent or a decision that has outlasted its timeout.
 *
 * @param participantKeys for an intent, a key of its slot; for a decision, a key of each participant
 * @param isCommitted true for a decision. The outcome of an intent is known only to its home
 * @param ageMillis the time for which the reporting node has had the row
 */
public record UnresolvedTransaction(
        @Tag(1) int shardId,
        @Tag(2) byte[] attemptId,
        @Tag(3) byte[] homeKey,
        @Tag(4) List<byte[]> participantKeys,
        @Tag(5) boolean isCommitted,
        @Tag(6) long ageMillis) {
    /** A decision blocks nothing, so routers have this long to collect its deletion with others. */
    public static final long DECISION_TIMEOUT_MILLIS = 3_000;
}
