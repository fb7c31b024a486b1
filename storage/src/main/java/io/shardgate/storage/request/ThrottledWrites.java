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

    /** The keys are hashes of request IDs. A collision only changes when a write is admitted. */
    private final SequencedMap<Integer, Long> firstRefusalNanos = new LinkedHashMap<>();

    /** Records a refusal of {@code write}, or returns false if it has to be admitted. */
    boolean tryRefuseWrite(DataRequest write, long nowNanos) {

        while (!firstRefusalNanos.isEmpty()
                && nowNanos - firstRefusalNanos.firstEntry().getValue() > RETENTION_NANOS) {
            firstRefusalNanos.pollFirstEntry();
        }
        Long firstNanos = firstRefusalNanos.computeIfAbsent(
                Arrays.hashCode(write.requestId()), _ -> firstRefusalNanos.size() < MAX_WRITE_COUNT ? nowNanos : null);
        return firstNanos != null && nowNanos - firstNanos < MAX_REFUSAL_NANOS;
    }

    void recordAdmission(DataRequest write) {
        if (!firstRefusalNanos.isEmpty()) {
            firstRefusalNanos.remove(Arrays.hashCode(write.requestId()));
        }
    }
}
