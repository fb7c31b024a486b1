package io.shardgate.router.connection;

import io.shardgate.protocol.RespWriter;
import io.shardgate.router.memory.CreditAccount;
import java.util.ArrayDeque;

/**
 * The large replies of one multiplexed connection. They are written one after another, in fragments between which other
 * calls are answered.
 */
final class ReplyFragments {
    static final int MAX_FRAGMENT_BYTES = 128 << 10;

    private static final byte[] LINE_END = {'\r', '\n'};

    private record LargeReply(long callId, long newSequence, byte[] reply) {}

    private final ClientChannel channel;
    private final CreditAccount account;
    private final ArrayDeque<LargeReply> replies = new ArrayDeque<>(0);
    private long bufferedBytes;
    private int offset;

    ReplyFragments(ClientChannel channel, CreditAccount account) {
        this.channel = channel;
        this.account = account;
    }

    int getReplyCount() {
        return replies.size();
    }

    void addReply(long callId, long newSequence, byte[] reply) {
        replies.add(new LargeReply(callId, newSequence, reply));
        countBytes(reply.length);
    }

    /** Writes the push {@code [call-id, new-sequence, remaining-bytes, fragment]}. A reply must be waiting. */
    void writeFragment() {
        LargeReply next = replies.element();
        int length = Math.min(MAX_FRAGMENT_BYTES, next.reply.length - offset);
        channel.writeBytes(new RespWriter()
                .writePushHeader(4)
                .writeInteger(next.callId)
                .writeInteger(next.newSequence)
                .writeInteger((long) next.reply.length - offset - length)
                .writeBulkHeader(length)
                .takeBytes());
        channel.writeRange(next.reply, offset, offset + length);
        channel.writeBytes(LINE_END);
        offset += length;
        if (offset == next.reply.length) {
            offset = 0;
            countBytes(-replies.remove().reply.length);
        }
    }

    void clearReplies() {
        replies.clear();
        countBytes(-bufferedBytes);
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    private void countBytes(long deltaBytes) {
        bufferedBytes += deltaBytes;
        account.addBytes(deltaBytes);
    }
}
