package io.shardgate.storage.request.write;

import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.storage.request.call.StorageRequest;
import org.jspecify.annotations.Nullable;

/** A write. */
public final class WriteCall extends StorageRequest {
    /** The write is a copy of one that the source of a move has executed. It is executed and answered, but never logged. */
    public boolean isRehearsal;

    /** Set once the write has had to wait for another write, a worker thread or its chunks. */
    @Nullable
    WriteOperation operation;

    public WriteCall(Peer router, DataRequest request) {
        super(router, request);
    }

    /** Returns whether the write is returning from a worker thread. That result is valid only in this event, so it cannot wait. */
    public boolean hasWorkerResult() {
        return operation != null && operation.getResult() != null;
    }

    /** Runs when the write is answered or refused. */
    public void releaseChunks() {
        if (operation != null) {
            operation.releaseChunks();
        }
    }
}
