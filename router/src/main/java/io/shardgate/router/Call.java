package io.shardgate.router;

import io.shardgate.core.message.DataMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An unanswered {@link ShardRequest}. It is in flight to {@link #node}, held for a retry, or in a {@link Backlog}. */
final class Call {
    private static final int LARGE_REQUEST_BYTES = 64 << 10;

    final ShardRequest request;
    final Consumer<CallResult> callback;
    final long startNanos;
    final boolean isWrite;
    /** The client has sent no request ID, so a write has one that this router generated. */
    final boolean hasOwnRequestId;

    /** Copies from the request, which spare the review of thousands of waiting calls a cache miss for each. */
    final long deadlineNanos;

    final int shardId;

    /** Whether this is a read that needs a read index whatever the member's position. */
    final boolean isFreshRead;

    /** Present exactly for a write. */
    byte @Nullable [] requestId;

    int requestIdReplacementCount;

    /** The group whose admission limit counts this call. */
    @Nullable
    Group admittingGroup;

    int tableIndex;
    long firstCallId = Long.MAX_VALUE;
    long lastCallId;
    int sendCount;
    long sendNanos;

    @Nullable
    Node node;

    /** The routing epoch and role version of the last routing decision. */
    long generation;

    long term;
    int roleVersion;

    /** The {@link Role} bits of the members that failed this read since its last backoff or route change. */
    int failedRoles;

    /** Whether a send of this write may have been, or may still be, executed. It is never cleared. */
    boolean isOutcomeUnknown;

    /** Whether a node left a send unanswered for the time of a stall, or reported its own stall. */
    boolean hasWaitedThroughStall;

    boolean isHeld;
    boolean isInBacklog;

    @Nullable
    ExcessWrites excessQueue;

    long retryNanos;
    long backoffNanos;

    /** Why the call is not answered yet; part of the error at its deadline. */
    String delayReason = "the storage node did not answer";

    Call(ShardRequest request, byte @Nullable [] requestId, long startNanos, Consumer<CallResult> callback) {
        this.request = request;
        this.requestId = requestId;
        this.startNanos = startNanos;
        this.callback = callback;
        this.isWrite = requestId != null;
        this.hasOwnRequestId = request.requestId() == null;
        this.deadlineNanos = request.deadlineNanos();
        this.shardId = request.shardId();
        this.isFreshRead = !isWrite && (request.isFresh() || request.tokenSequence() == DataMessage.NO_SEQUENCE);
    }

    /** Returns whether the call should wait for a congested connection instead of adding to its send buffer. */
    boolean isLarge() {
        long byteCount = 0;
        for (byte[] argument : request.command().arguments()) {
            byteCount += argument.length;
        }
        return byteCount > LARGE_REQUEST_BYTES;
    }
}
