package io.shardgate.storage.request;

import io.shardgate.commands.StagedValue;
import io.shardgate.commands.WriteRequest;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A router's request, while the node works on it. */
public final class Call {
    final Peer router;
    final DataRequest request;
    /** When the node first made the request wait; meaningful if {@code hasWaited}. */
    long waitingSinceNanos;

    boolean hasWaited;
    /** A move's throttle has admitted the write. */
    boolean isAdmitted;

    /** The approximate heap size of the arguments. */
    long requestBytes;

    /** Set while a large write repeats its checks after its execution. */
    LargeWrites.@Nullable PreparedWrite preparedWrite;

    /** Set by the first execution of a write. */
    @Nullable
    WriteRequest writeRequest;

    /** The strings that the write logs in chunks before it executes. A trial run selects them. */
    List<StagedValue> stagedValues = List.of();

    /** Runs when the request is answered or refused. */
    @Nullable
    Runnable answerListener;

    /** The heap size of a large request, until it is answered. */
    long reservedBytes;

    Call(Peer router, DataRequest request) {
        this.router = router;
        this.request = request;
    }

    boolean isWrite() {
        return request.requestId() != null;
    }

    boolean isFresh() {
        return request.isFresh() || request.tokenSequence() == DataMessage.NO_SEQUENCE;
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
