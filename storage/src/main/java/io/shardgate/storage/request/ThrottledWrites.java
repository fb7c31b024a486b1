package io.shardgate.storage.request;

import static io.shardgate.storage.runtime.NodeContext.SECOND;

import io.shardgate.core.message.DataMessage.DataRequest;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Remembers when a move's throttle first refused each write, so that it never refuses one until its client's timeout. */
final class ThrottledWrites {
    /** A busy Java client may need as long again for the next retry, and has 10 s by default. */
    private static final long MAX_REFUSAL_NANOS = 3 * SECOND;

    private static final long RETENTION_NANOS = 10 * SECOND;
    private static final int MAX_WRITE_COUNT = 65_536;

    /** {@code isRetried} tells whether the write has been refused more than once. */
    private record Refusal(long firstNanos, boolean isRetried) {}

    /** The keys are hashes of request IDs. A collision only changes when a write is admitted. */
    private final SequencedMap<Integer, Refusal> refusals = new LinkedHashMap<>();

    private int retriedCount;

    /** Returns the number of writes that have returned after a refusal, and are not admitted yet. */
    int getRetriedCount() {
        return retriedCount;
    }

    /** Records a refusal of {@code write}, or returns false if it has to be admitted. */
    boolean tryRefuseWrite(DataRequest write, long nowNanos) {
        while (!refusals.isEmpty() && nowNanos - refusals.firstEntry().getValue().firstNanos > RETENTION_NANOS) {
            removeRefusal(refusals.firstEntry().getKey());
        }
        int idHash = Arrays.hashCode(write.requestId());
        Refusal earlier = refusals.get(idHash);
        if (earlier == null) {
            return refusals.size() < MAX_WRITE_COUNT && refusals.put(idHash, new Refusal(nowNanos, false)) == null;
        } else if (!earlier.isRetried) {
            refusals.put(idHash, new Refusal(earlier.firstNanos, true));
            retriedCount++;
        }
        return nowNanos - earlier.firstNanos < MAX_REFUSAL_NANOS;
    }

    void recordAdmission(DataRequest write) {
        if (!refusals.isEmpty()) {
            removeRefusal(Arrays.hashCode(write.requestId()));
        }
    }

    private void removeRefusal(int idHash) {
        Refusal refusal = refusals.remove(idHash);
        retriedCount -= refusal != null && refusal.isRetried ? 1 : 0;
    }
}
