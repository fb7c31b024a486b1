package io.shardgate.storage.request.read;

import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.core.message.DataMessage;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.runtime.Peer;
import io.shardgate.storage.request.call.StorageRequest;
import org.jspecify.annotations.Nullable;

/** A read, and what its executions have fixed for the later ones. */
public final class ReadCall extends StorageRequest {
    /** The sequence that a token read must see beside its token: the floor of its router, or a higher announced one. */
    public long floorSequence;

    /** The read has its read index, and waits for the event loop. */
    public boolean isConfirmed;

    /** Whether this member has reached a read index that was taken after the arrival of the read. */
    public boolean hasReadIndex;

    /** The sequence up to which a read must see the writes. Its first execution sets it. */
    long requiredSequence = DataMessage.NO_SEQUENCE;

    /** The group time by which a read judges deadlines, or 0. Its first result sets it, so later expirations cannot repeat it forever. */
    long expiryMillis;

    ReadExecutor.@Nullable JoinedRead joinedRead;

    public ReadCall(Peer router, DataRequest request) {
        super(router, request);
    }

    /** Returns whether {@code lock} was set after the writes that this read must see. */
    boolean isOvertakenBy(KeyLock lock) {
        return lock.prepareSequence() > requiredSequence;
    }
}
