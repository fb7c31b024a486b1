package io.shardgate.router.connection;

import io.shardgate.protocol.RespWriter;

/** The rest of a pipeline that the router cannot buffer. Each command gets the same error, so only their number is kept. */
final class RefusedCommands {
    private final byte[] reply;
    private long unansweredCount;

    RefusedCommands(String errorText) {
        reply = RespWriter.encodeError(errorText);
    }

    void addCommand() {
        unansweredCount++;
    }

    boolean isEmpty() {
        return unansweredCount == 0;
    }

    void writeReplies(ClientChannel channel) {
        for (; unansweredCount > 0 && channel.isWritable(); unansweredCount--) {
            channel.writeBytes(reply);
        }
    }
}
