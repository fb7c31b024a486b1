package io.shardgate.storage.request.call;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.WriteRequest;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A router's request, while the node works on it. */
public class StorageRequest {
    /** The position of a large write in the window that paces it. */
    public enum LargeWriteStep {
        NONE,
        /** The window is passing the write to the dispatcher. */
        ADMITTED,
        RUNNING
    }

    /** Six bits of a flow ID, above those of its traffic class. They bound the shares of a client that uses many shards. */
    private static final int SHARD_BITS = 0x3F << 2;

    public final Peer router;
    public final DataRequest request;
    private RequestPhase phase = RequestPhase.DISPATCHING;

    /** When the node read the request. */
    public long readNanos;

    /** Nobody waits for an answer after this time. No promise depends on it. */
    public long deadlineNanos;
    /** Orders the requests of a flow in each queue. It is the deadline of the request, or of the one that it has joined. */
    public long priorityNanos;

    /** When the request arrived, or a write last finished a step. */
    private long progressNanos;

    /** Whether the write is known to have been sent just before the node read it. */
    public boolean hasArrivedPromptly;

    /** Whether the write has finished a step. */
    public boolean hasBegun;

    /** Whether the write has taken as long as a stall on its way from the router. */
    public boolean hasStalledInTransit;

    /** Whether the transit time of the plain write is unknown, so that its router has to send it again. */
    public boolean needsResend;

    /** When the request last entered the queue of the event loop. */
    public long queuedNanos;

    public LargeWriteStep largeWriteStep = LargeWriteStep.NONE;
    /** Whether the window has admitted a step of the large write. */
    public boolean hasPassedWindow;
    /** When it first did so. */
    public long firstStepNanos;

    /** When the node first made the request wait; meaningful if {@code hasWaited}. */
    private long waitingSinceNanos;

    private boolean hasWaited;
    /** A move's throttle has admitted the write. */
    public boolean isAdmitted;

    /** Whether the lock of a transaction has blocked the request. */
    public boolean wasBlocked;

    /** For how long the request had reserved its slot before it arrived again. */
    public long earlierReservationNanos;

    /** The shard's {@link DataMessage.DataReply#transactionSequence} when the request was executed. */
    public long transactionSequence;

    /** The approximate heap size of the arguments. */
    public long requestBytes;

    private @Nullable WriteRequest writeRequest;

    /** The heap size of a large request, until it is answered. */
    public long reservedBytes;

    // DuplicateRequests owns these two.
    int duplicateHash;
    List<StorageRequest> duplicates = List.of();

    /** Whether this write has looked up a stored reply, which a later write may erase before it is sent. */
    public boolean hasStoredReply;

    public StorageRequest(Peer router, DataRequest request) {
        this.router = router;
        this.request = request;
    }

    public void transitionTo(RequestPhase next) {
        if (!next.mayFollow(phase)) {
            throw new IllegalStateException("a request cannot go from phase=" + phase + " to phase=" + next);
        }
        phase = next;
    }

    public void recordArrival(long nowNanos) {
        readNanos = nowNanos;
        progressNanos = nowNanos;
        int timeoutMillis = request.timeoutMillis();
        deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis > 0 ? timeoutMillis : Integer.MAX_VALUE);
        priorityNanos = deadlineNanos;
    }

    /**
     * Restarts the timeout of a write after one of its executions or chunks. A retry would repeat those steps, so a write that
     * takes longer than one timeout would otherwise never complete.
     */
    public void recordProgress(long nowNanos) {
        hasBegun = true;
        progressNanos = nowNanos;
    }

    /** Returns the time since the request arrived or last finished a step. */
    public long measureIdleNanos(long nowNanos) {
        return nowNanos - progressNanos;
    }

    public boolean isExpired(long nowNanos) {
        return request.timeoutMillis() > 0 && measureIdleNanos(nowNanos) > deadlineNanos - readNanos;
    }

    /** Returns whether this read may get the result of one with equal arguments and {@code readId}. A random sample belongs to one read. */
    public boolean mayShareSample(long readId) {
        return (readId != 0 && readId == request.readId()) || !RandomFieldOptions.mayDrawSample(request.arguments());
    }

    /** Returns the key by which the node's queues are fair: the flow and the shard, so that a hot shard delays no other. */
    public int getQueueId() {
        if (TrafficClass.BULK.includesFlow(request.flowId()) || TrafficClass.SCAN.includesFlow(request.flowId())) {
            return request.flowId();
        }
        return request.flowId() ^ (((request.shardId() * 0x9E3779B9) >>> 26) << 2);
    }

    /** Returns the part of a flow ID or of a {@link #getQueueId queue ID} that is equal for all shards. */
    public static int getClientFlowId(int flowId) {
        return flowId & ~SHARD_BITS;
    }

    public int getShardId() {
        return request.shardId();
    }

    public boolean isWrite() {
        return request.requestId() != null;
    }

    public WriteRequest getWriteRequest() {
        if (writeRequest == null) {
            writeRequest = new WriteRequest(
                    requireNonNull(request.requestId()), request.arguments(), readNanos + request.callId());
        }
        return writeRequest;
    }

    public boolean isFresh() {
        return request.isFresh()
                || request.tokenSequence() == DataMessage.NO_SEQUENCE
                || FoldedSequences.isFolded(request.tokenSequence());
    }

    /** Returns for how long the request has waited, starting the measurement on the first call. */
    public long measureWaitNanos(long nowNanos) {
        if (!hasWaited) {
            hasWaited = true;
            waitingSinceNanos = nowNanos;
        }
        return nowNanos - waitingSinceNanos;
    }
}
