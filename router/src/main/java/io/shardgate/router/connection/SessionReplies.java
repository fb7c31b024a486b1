package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.dispatch.CallResult;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Adds the new session token to the reply of a {@code SESSION} command. */
final class SessionReplies {
    private SessionReplies() {}

    static byte[] encodeTokenPrefix(SessionToken token, CallResult[] results) {
        SessionToken newToken = token;
        for (CallResult result : results) {
            if (result.sequence() != NO_SEQUENCE) {
                newToken = newToken.raiseEntry(
                        result.shardId(), result.computeTokenEntry(token.getInheritedSequence(result.shardId())));
            }
        }
        for (CallResult result : results) {
            if (result.sequence() != NO_SEQUENCE
                    && result.dropsOtherEntries(token.getInheritedSequence(result.shardId()))) {
                newToken = newToken.retainEntry(result.shardId());
            }
        }
        byte[] text = newToken.encodeText();
        return new RespWriter(text.length + 32)
                .writeArrayHeader(2)
                .writeBulkString(text)
                .toByteArray();
    }

    /** Returns whether a node's {@code reply} is an error that may reveal a state which the session's token does not cover. */
    static boolean revealsNewerState(@Nullable SessionOptions session, CallResult result, byte[] reply) {
        if (session == null || reply[0] != '-' || result.sequence() == NO_SEQUENCE) {
            return false;
        }
        long entry = session.token().getInheritedSequence(result.shardId());
        boolean isRaised = entry != NO_SEQUENCE && result.computeTokenEntry(entry) > entry;
        boolean dropsEntries = result.dropsOtherEntries(entry)
                && !session.token().retainEntry(result.shardId()).equals(session.token());
        // A refusal of the request ID's time reveals no data, and must end in the suggested time.
        return (isRaised || dropsEntries) && RequestIds.findTimeRefusal(reply) == null;
    }

    /** Appends the session's new token to an {@code error} that {@link #revealsNewerState}. */
    static byte[] appendToken(@Nullable SessionOptions session, CallResult result, byte[] error) {
        if (session == null || !revealsNewerState(session, result, error)) {
            return error;
        }
        long entry = session.token().getInheritedSequence(result.shardId());
        SessionToken token = session.token().raiseEntry(result.shardId(), result.computeTokenEntry(entry));
        token = result.dropsOtherEntries(entry) ? token.retainEntry(result.shardId()) : token;
        return new RespWriter()
                .writeEncoded(error, 0, error.length - 2)
                .writeEncoded((" token=" + token + "\r\n").getBytes(StandardCharsets.US_ASCII))
                .toByteArray();
    }
}
