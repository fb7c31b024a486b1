package io.shardgate.storage.request;

import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.Arguments;

/** Bounds the bytes of the unanswered large requests. Small ones are bounded by their number. */
final class RequestMemoryLimit {
    private static final int LARGE_REQUEST_BYTES = AdmissionLimits.BULK_BYTES / 2;

    private final long limitBytes;
    private long reservedBytes;

    RequestMemoryLimit(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns false if {@code call} does not fit. */
    boolean reserveMemory(StorageRequest call) {
        long byteCount = Arguments.estimateHeapBytes(call.request.arguments());
        call.requestBytes = byteCount;
        if (byteCount < LARGE_REQUEST_BYTES) {
            return true;
        } else if (reservedBytes > 0 && reservedBytes + byteCount > limitBytes) {
            return false;
        }
        call.reservedBytes = byteCount;
        reservedBytes += byteCount;
        return true;
    }

    void releaseMemory(StorageRequest call) {
        reservedBytes -= call.reservedBytes;
    }
}
