package io.shardgate.storage.request;

import static java.util.Objects.requireNonNull;

import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.command.RandomFieldOptions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A router's request, while the node works on it. */
public final class StorageRequest {
    final Peer router;
    final DataRequest request;
    /** When the node read the request. */
    long readNanos;

    /** Nobody waits for an answer after this time. No promise depends on it. */
    long deadlineNanos;
    /** Orders the requests of a flow in each queue. It is the deadline of the request, or of the one that it has joined. */
    long priorityNanos;

    /** When the request arrived, or a write last finished a step. */
    private long progressNanos;

    /** Whether the write is known to have been sent just before the node read it. */
    boolean hasArrivedPromptly;

    /** Whether the write has finished a step. */
    boolean hasBegun;

    /** See {@link TransitDelay}. */
    boolean hasStalledInTransit;

    /** See {@link TransitGuard}. */
    boolean needsResend;

    /** When the request last entered an {@link AdmissionQueue}. */
    long queuedNanos;

    /** The sequence that a token read must see beside its token: the floor of its router, or a higher announced one. */
    long floorSequence;

    /** The read has its read index, and waits for the event loop. */
    boolean isConfirmed;
    /** Whether this member has reached a read index that was taken after the arrival of the read. */
    boolean hasReadIndex;

    LargeWriteWindow.Step largeWriteStep = LargeWriteWindow.Step.NONE;

    /** When the {@link LargeWriteWindow} first admitted the write. */
    long firstStepNanos;

    /** When the node first made the request wait; meaningful if {@code hasWaited}. */
    long waitingSinceNanos;

    boolean hasWaited;
    /** A move's throttle has admitted the write. */
    boolean isAdmitted;

    /** Whether the lock of a transaction has blocked the request. */
    boolean wasBlocked;

    /** For how long the request had reserved its slot before it arrived again. */
    long earlierReservationNanos;

    /** The sequence up to which a read must see the writes. Its first execution sets it. */
    long requiredSequence = DataMessage.NO_SEQUENCE;

    /** The group time by which a read judges deadlines, or 0. Its first result sets it, so later expirations cannot repeat it forever. */
    long expiryMillis;

    /** The shard's {@link DataMessage.DataReply#transactionSequence} when the request was executed. */
    long transactionSequence;

    /** The approximate heap size of the arguments. */
    long requestBytes;

    /** Set once a write has had to wait for a lock, a worker thread or its chunks. */
    @Nullable
    WriteOperation operation;

    private @Nullable WriteRequest writeRequest;

    /** The heap size of a large request, until it is answered. */
    long reservedBytes;

    // DuplicateRequests owns these two.
    int duplicateHash;
    List<StorageRequest> duplicates = List.of();

    /** Whether this write has looked up a stored reply, which a later write may erase before it is sent. */
    boolean hasStoredReply;

    ReadExecutor.@Nullable JoinedRead joinedRead;

    StorageRequest(Peer router, DataRequest request) {
        this.router = router;
        this.request = request;
    }

    void recordArrival(long nowNanos) {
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
    void recordProgress(long nowNanos) {
        hasBegun = true;
        progressNanos = nowNanos;
    }

    /** Returns the time since the request arrived or last finished a step. */
    long measureIdleNanos(long nowNanos) {
        return nowNanos - progressNanos;
    }

    boolean isExpired(long nowNanos) {
        return request.timeoutMillis() > 0 && measureIdleNanos(nowNanos) > deadlineNanos - readNanos;
    }

    /** Returns whether this read may get the result of one with equal arguments and {@code readId}. A random sample belongs to one read. */
    boolean mayShareSample(long readId) {
        return (readId != 0 && readId == request.readId()) || !RandomFieldOptions.mayDrawSample(request.arguments());
    }

    int getShardId() {
        return request.shardId();
    }

    boolean isWrite() {
        return request.requestId() != null;
    }

    WriteRequest getWriteRequest() {
        if (writeRequest == null) {
            writeRequest = new WriteRequest(
                    requireNonNull(request.requestId()), request.arguments(), readNanos + request.callId());
        }
        return writeRequest;
    }

    boolean isFresh() {
        return request.isFresh()
                || request.tokenSequence() == DataMessage.NO_SEQUENCE
                || FoldedSequences.isFolded(request.tokenSequence());
    }

    /** Returns whether {@code lock} was set after the writes that this read must see. */
    boolean isOvertakenBy(KeyLock lock) {
        return lock.prepareSequence() > requiredSequence;
    }

    /** Returns for how long the request has waited, starting the measurement on the first call. */
    long measureWaitNanos(long nowNanos) {
        if (!hasWaited) {
            hasWaited = true;
            waitingSinceNanos = nowNanos;
        }
        return nowNanos - waitingSinceNanos;
    }
}
