package io.shardgate.router.server;

/** Bounds the input of one connection before it has authenticated, and with that its replies. */
final class AuthenticationLimits {
    static final String EXCESS_INPUT_ERROR = "ERR Protocol error: too much input before authentication";

    private static final int MAX_COMMAND_COUNT = 64;
    private static final int MAX_INPUT_BYTES = 32 << 10;

    /** An incomplete request of this size is accepted whatever the other connections hold. */
    private static final int EXEMPT_REQUEST_BYTES = 1 << 10;

    private final MemoryBudget budget;
    private long reportedBytes;
    private int commandCount;

    AuthenticationLimits(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Returns whether the connection may continue, with an incomplete request of {@code requestBytes}. */
    boolean admitInput(boolean hasNewCommand, long parsedBytes, long requestBytes) {
        commandCount += hasNewCommand ? 1 : 0;
        boolean hasMemory = reportBytes(requestBytes) || requestBytes <= EXEMPT_REQUEST_BYTES;
        return hasMemory && commandCount <= MAX_COMMAND_COUNT && parsedBytes <= MAX_INPUT_BYTES;
    }

    void releaseMemory() {
        if (reportedBytes > 0) {
            reportBytes(0);
        }
    }

    private boolean reportBytes(long requestBytes) {
        long deltaBytes = requestBytes - reportedBytes;
        reportedBytes = requestBytes;
        return budget.addUnauthenticatedBytes(deltaBytes);
    }
}
