package io.shardgate.bench.driver;

import io.shardgate.protocol.MalformedReplyException;
import io.shardgate.protocol.RespReplyParser;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.SessionToken;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A session's current token. Tokens of parallel requests are joined locally, as {@code TOKENMERGE} would. */
final class TextToken implements SessionProtocol {
    private static final byte[] NEW = SessionToken.NEW.getBytes(StandardCharsets.US_ASCII);

    private final SessionToken.EntryVisitor entryListener;
    private byte[] text = NEW;

    /** {@code entryListener} gets the entries of each new token. */
    TextToken(SessionToken.EntryVisitor entryListener) {
        this.entryListener = entryListener;
    }

    @Override
    public synchronized Envelope createEnvelope(Request request, byte @Nullable [] requestId) {
        byte[] sentText = text;
        return new Envelope() {
            @Override
            public void writePrefix(RespWriter output, long callId, int argumentCount) {
                output.writeArrayHeader(2L + (requestId != null ? 2 : 0) + (request.isFresh ? 1 : 0) + argumentCount);
                output.writeBulkString("SESSION").writeBulkString(sentText);
                if (requestId != null) {
                    output.writeBulkString("REQID").writeBulkString(requestId);
                }
                if (request.isFresh) {
                    output.writeBulkString("FRESH");
                }
            }

            @Override
            public void readPrefix(RespReplyParser reply) {
                if (!reply.isError()) {
                    reply.readElementCount();
                    updateText(sentText, reply.readBytes());
                }
            }
        };
    }

    private synchronized void updateText(byte[] sentText, byte @Nullable [] receivedText) {
        if (receivedText == null) {
            throw new MalformedReplyException("the reply of SESSION has a null token");
        }
        if (!Arrays.equals(receivedText, sentText)) {
            SessionToken.parseToken(receivedText).visitEntries(entryListener);
        }
        if (Arrays.equals(text, sentText)) {
            text = receivedText;
        } else if (!Arrays.equals(text, NEW)) {
            text = SessionToken.parseToken(text)
                    .mergeWith(SessionToken.parseToken(receivedText))
                    .encodeText();
        }
    }

    @Override
    public synchronized void resetState() {
        text = NEW;
    }
}
