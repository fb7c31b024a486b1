package io.shardgate.router.connection;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;

import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionToken;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallResult;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Adds the new session token to the reply of a {@code SESSION} command. */
final class SessionReplies {
    private SessionReplies() {}

    static byte[] encodeTokenPrefix(SessionToken token, List<ShardCommand> parts, CallResult[] results) {
        SessionToken newToken = token;
        for (int i = 0; i < results.length; i++) {
            int shardId = parts.get(i).shardId();
            newToken = newToken.raiseEntry(shardId, results[i].computeTokenEntry(token.getSequence(shardId)));
        }
        byte[] text = newToken.encodeText();
        return new RespWriter(text.length + 32)
                .writeArrayHeader(2)
                .writeBulkString(text)
                .toByteArray();
    }

    /**
     * A node's {@code error} may reveal a state that the session's token does not cover. Returns it with the new token, and
     * records that state for a client that keeps the old one.
     */
    static byte[] completeError(Router router, PendingCommand command, int shardId, CallResult result, byte[] error) {
        SessionOptions session = command.session;
        long entry = session == null ? NO_SEQUENCE : session.token().getSequence(shardId);
        if (session == null || entry == NO_SEQUENCE || result.computeTokenEntry(entry) <= entry) {
            return error;
        }
        for (int slot : command.slots) {
            if (router.getPools().getShardId(slot) == shardId) {
                router.getErrorFloors().raiseFloor(slot, result.sequence());
            }
        }
        SessionToken token = session.token().raiseEntry(shardId, result.computeTokenEntry(entry));
        return new RespWriter()
                .writeEncoded(error, 0, error.length - 2)
                .writeEncoded((" token=" + token + "\r\n").getBytes(StandardCharsets.US_ASCII))
                .toByteArray();
    }
}
