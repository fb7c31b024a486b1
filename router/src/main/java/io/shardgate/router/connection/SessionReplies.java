package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionSummaries;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.dispatch.CallResult;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Adds the new session token to the reply of a {@code SESSION} command. */
final class SessionReplies {
    private SessionReplies() {}

    static byte[] encodeTokenPrefix(SessionToken token, CallResult[] results) {
        byte[] text = advanceToken(token, results).encodeText();
        return new RespWriter(text.length + 32)
                .writeArrayHeader(2)
                .writeBulkString(text)
                .toByteArray();
    }

    private static SessionToken advanceToken(SessionToken token, CallResult... results) {
        SessionToken newToken = token;
        for (CallResult result : results) {
            if (result.sequence() != NO_SEQUENCE) {
                newToken = newToken.raiseEntry(result.shardId(), computeEntry(token, result))
                        .foldOlderDescendants(result.shardId(), result.sequence());
            }
        }
        for (CallResult result : results) {
            long entry = result.sequence() == NO_SEQUENCE ? NO_SEQUENCE : token.getInheritedSequence(result.shardId());
            if (result.mayShowTransaction(entry)) {
                newToken = newToken.widenOtherEntries(result.shardId());
            } else if (result.dropsOtherEntries(entry)) {
                newToken = newToken.foldOtherEntries(result.shardId());
            }
            for (CallResult.Participant participant : result.participants()) {
                newToken = participant.shardId() == SessionSummaries.ENTRY_ID
                        ? newToken.addSummary(participant.sequence(), result.shardId())
                        : newToken.addParticipant(participant.shardId(), participant.sequence());
            }
        }
        return newToken;
    }

    /** Returns {@code NO_SEQUENCE} if the entry must not change. */
    private static long computeEntry(SessionToken token, CallResult result) {
        long entry = token.getInheritedSequence(result.shardId());
        return Math.max(
                result.computeTokenEntry(FoldedSequences.discardIfFolded(entry)), result.computeFoldedEntry(entry));
    }

    /** Returns whether a node's {@code reply} is an error that may reveal a state which the session's token does not cover. */
    static boolean revealsNewerState(@Nullable SessionOptions session, CallResult result, byte[] reply) {
        if (session == null || reply[0] != '-' || result.sequence() == NO_SEQUENCE) {
            return false;
        }
        long entry = session.token().getInheritedSequence(result.shardId());
        boolean isRaised = entry != NO_SEQUENCE && computeEntry(session.token(), result) > entry;
        boolean dropsEntries = result.mayShowTransaction(entry)
                ? session.token().hasOtherBoundedEntry(result.shardId())
                : result.dropsOtherEntries(entry) && session.token().hasOtherUnfoldedEntry(result.shardId());
        // A refusal of the request ID's time reveals no data, and must end in the suggested time.
        return (isRaised || dropsEntries) && RequestIds.findTimeRefusal(reply) == null;
    }

    /** Appends the session's new token to an {@code error} that {@link #revealsNewerState}. */
    static byte[] appendToken(@Nullable SessionOptions session, CallResult result, byte[] error) {
        if (session == null || !revealsNewerState(session, result, error)) {
            return error;
        }
        SessionToken token = advanceToken(session.token(), result);
        return new RespWriter()
                .writeEncoded(error, 0, error.length - 2)
                .writeEncoded((" token=" + token + "\r\n").getBytes(StandardCharsets.US_ASCII))
                .toByteArray();
    }
}
