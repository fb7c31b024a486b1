package io.shardgate.storage.request;

import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.Arguments;

/**
 * Bounds the bytes of the unanswered requests. Large and medium ones have a limit each, so that neither displaces a smaller
 * kind. Small ones are bounded by their number.
 */
final class RequestMemoryLimit {
    private static final int LARGE_REQUEST_BYTES = AdmissionLimits.BULK_BYTES / 2;
    private static final int MEDIUM_REQUEST_BYTES = 1 << 10;
    private static final long MIN_MEDIUM_LIMIT_BYTES = 32 << 20;

    private static final class Budget {
        final long limitBytes;
        long reservedBytes;

        Budget(long limitBytes) {
            this.limitBytes = limitBytes;
        }
    }

    private final Budget largeBudget;
    private final Budget mediumBudget;

    RequestMemoryLimit(long limitBytes) {
        largeBudget = new Budget(limitBytes);
        mediumBudget = new Budget(Math.max(limitBytes, MIN_MEDIUM_LIMIT_BYTES));
    }

    /** Returns false if {@code call} does not fit. */
    boolean reserveMemory(StorageRequest call) {
        long byteCount = Arguments.estimateHeapBytes(call.request.arguments());
        call.requestBytes = byteCount;
        Budget budget = selectBudget(byteCount);
        if (byteCount < MEDIUM_REQUEST_BYTES) {
            return true;
        } else if (budget.reservedBytes > 0 && budget.reservedBytes + byteCount > budget.limitBytes) {
            return false;
        }
        call.reservedBytes = byteCount;
        budget.reservedBytes += byteCount;
        return true;
    }

    void releaseMemory(StorageRequest call) {
        selectBudget(call.reservedBytes).reservedBytes -= call.reservedBytes;
    }

    private Budget selectBudget(long requestBytes) {
        return requestBytes < LARGE_REQUEST_BYTES ? mediumBudget : largeBudget;
    }
}
