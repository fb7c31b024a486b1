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
    /** {@code requestId} is random and nonzero. It is the same in each retry, so that a command runs at most once. */
    @Tag(160)
    record AdminRequest(@Tag(1) long requestId, @Tag(2) AdminCommand command) implements AdminMessage {}

    @Tag(161)
    record AdminReply(@Tag(1) long requestId, @Tag(2) AdminResult result) implements AdminMessage {}
}
