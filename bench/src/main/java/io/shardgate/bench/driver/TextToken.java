package io.shardgate.bench.driver;

import io.shardgate.protocol.SessionToken;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A session's current token. Tokens of parallel requests are joined locally, as {@code TOKENMERGE} would. */
final class TextToken {
    private static final byte[] NEW = SessionToken.NEW.getBytes(StandardCharsets.US_ASCII);

    private final SessionToken.EntryVisitor entryListener;
    private byte[] text = NEW;

    /** {@code entryListener} gets the entries of each new token. */
    TextToken(SessionToken.EntryVisitor entryListener) {
        this.entryListener = entryListener;
    }

    synchronized byte[] getText() {
        return text;
    }

    synchronized void updateText(byte[] sentText, byte[] receivedText) {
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

    synchronized void resetText() {
        text = NEW;
    }
}
