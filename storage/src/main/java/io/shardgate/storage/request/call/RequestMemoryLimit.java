package io.shardgate.storage.request.call;

import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.Arguments;

/**
 * Bounds the bytes of the unanswered requests, so that no size displaces a smaller one. Small requests are bounded by their
 * number.
 */
final class RequestMemoryLimit {
    private static final int MEDIUM_REQUEST_BYTES = 1 << 10;
    private static final int LARGE_REQUEST_BYTES = AdmissionLimits.BULK_BYTES / 2;
    private static final int HUGE_REQUEST_BYTES = 1 << 20;
    private static final long MIN_MEDIUM_LIMIT_BYTES = 32 << 20;

    private final long limitBytes;
    private long mediumBytes;
    private long largeBytes;
    private long hugeBytes;

    RequestMemoryLimit(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Returns false if {@code call} does not fit. */
    boolean reserveMemory(StorageRequest call) {
        long byteCount = Arguments.estimateHeapBytes(call.request.arguments());
        call.requestBytes = byteCount;
        if (byteCount < MEDIUM_REQUEST_BYTES) {
            return true;
        } else if (!hasSpace(byteCount)) {
            return false;
        }
        call.reservedBytes = byteCount;
        countRequest(byteCount, 1);
        return true;
    }

    void releaseMemory(StorageRequest call) {
        countRequest(call.reservedBytes, -1);
    }

    private boolean hasSpace(long byteCount) {
        if (byteCount < LARGE_REQUEST_BYTES) {
            return mediumBytes + byteCount <= Math.max(limitBytes, MIN_MEDIUM_LIMIT_BYTES);
        }
        long usedBytes = largeBytes + hugeBytes;
        return usedBytes == 0
                || usedBytes + byteCount <= limitBytes
                || (byteCount < HUGE_REQUEST_BYTES && largeBytes + byteCount <= limitBytes / 4);
    }

    private void countRequest(long byteCount, int sign) {
        if (byteCount < LARGE_REQUEST_BYTES) {
            mediumBytes += sign * byteCount;
        } else if (byteCount < HUGE_REQUEST_BYTES) {
            largeBytes += sign * byteCount;
        } else {
            hugeBytes += sign * byteCount;
        }
    }
}
