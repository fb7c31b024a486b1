package io.shardgate.bench.driver;

import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import org.jspecify.annotations.Nullable;

/** One session's state, and its encoding around each command of a {@link RespConnectionPool}. Thread-safe. */
interface SessionProtocol {
    /** Captures the state that every attempt of {@code request} carries. */
    Envelope createEnvelope(Request request, byte @Nullable [] requestId);

    /** Called after {@code BADTOKEN}. */
    void resetState();

    /** The part of a request and of its reply that precedes the command's own. */
    interface Envelope {
        /** Writes the array header, and the elements before the command's {@code argumentCount} arguments. */
        void writePrefix(RespWriter output, long callId, int argumentCount);

        /** Updates the session, and leaves {@code reply} at the command's result or error. */
        void readPrefix(RespReplyParser reply);
    }
}
