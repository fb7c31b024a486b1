package io.shardgate.core.message;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.Tag;

/**
 * Messages between the command line and a coordinator. Every coordinator answers every request within about a second.
 * After {@link AdminResult.NotElected}, a timeout or a disconnect, the caller sends the same request to the next
 * coordinator; after {@link AdminResult.Pending}, to the same one at once.
 */
public sealed interface AdminMessage extends Message {
    /**
     * One attempt of a command.
     *
     * @param requestId random and nonzero. It is the same in each retry, so that a command runs at most once
     * @param firstSequence no record of this request has a lower sequence in the coordinator's request log; 0 from an earlier release
     */
    @Tag(160)
    record AdminRequest(
            @Tag(1) long requestId,
            @Tag(2) AdminCommand command,
            @Tag(3) long firstSequence) implements AdminMessage {
        /** Makes the coordinator reply with the value of {@code firstSequence} before it changes anything. */
        public static final long UNKNOWN_SEQUENCE = -1;

        public AdminRequest(long requestId, AdminCommand command) {
            this(requestId, command, 0);
        }

        public AdminRequest withFirstSequence(long sequence) {
            return new AdminRequest(requestId, command, sequence);
        }
    }

    /** If {@code firstSequence} is not 0, the caller repeats its request with that value. */
    @Tag(161)
    record AdminReply(
            @Tag(1) long requestId,
            @Tag(2) AdminResult result,
            @Tag(3) long firstSequence) implements AdminMessage {
        public AdminReply(long requestId, AdminResult result) {
            this(requestId, result, 0);
        }
    }
}
