package io.shardgate.server.history;

import io.shardgate.commands.transaction.LoggedTransaction;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** A point that is not consistent may have a participant's part without its home's. This tells those apart, since the last consistent point. */
final class DeliveredHomes {
    /** For each delivered home, by attempt ID. */
    private final Map<ByteBuffer, Integer> remainingPartCounts = new HashMap<>();

    /** For each part whose home was not found, the sequence of the home's chain in the first such point. */
    private final Map<ByteBuffer, Long> searchedSequences = new HashMap<>();

    void recordDelivery(LoggedTransaction part) {
        ByteBuffer attemptId = ByteBuffer.wrap(part.attemptId());
        if (part.isHome()) {
            remainingPartCounts.put(attemptId, part.otherKeys().size());
        } else {
            remainingPartCounts.computeIfPresent(attemptId, (_, count) -> count > 1 ? count - 1 : null);
        }
    }

    /**
     * Returns whether the home's part may follow {@code homeSequence}, up to which it is not among the undelivered writes. If the
     * home's chain has grown since an earlier point had {@code part}, it was cut after the home's part had committed.
     */
    boolean mayBeUnarchived(LoggedTransaction part, long homeSequence) {
        ByteBuffer attemptId = ByteBuffer.wrap(part.attemptId());
        return !remainingPartCounts.containsKey(attemptId)
                && searchedSequences.computeIfAbsent(attemptId, _ -> homeSequence) == homeSequence;
    }
}
