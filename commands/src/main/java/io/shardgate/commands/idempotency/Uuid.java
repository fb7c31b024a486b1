package io.shardgate.commands.idempotency;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request ID in the form of a UUID (RFC 9562). */
public record Uuid(long highBits, long lowBits) {
    static final int TIME_SHIFT = 16;
    public static final long MAX_TIME_MILLIS = -1L >>> TIME_SHIFT;

    private static final int TEXT_LENGTH = 36;

    /** Parses hyphenated text in any case. Returns null for anything else. */
    static @Nullable Uuid parseText(byte[] text) {
        if (text.length != TEXT_LENGTH) {
            return null;
        }
        long highBits = 0;
        long lowBits = 0;
        for (int i = 0; i < TEXT_LENGTH; i++) {
            boolean isSeparator = i == 8 || i == 13 || i == 18 || i == 23;
            if (isSeparator ? text[i] != '-' : !HexFormat.isHexDigit(text[i] & 0xFF)) {
                return null;
            }
            if (!isSeparator) {
                highBits = highBits << 4 | lowBits >>> 60;
                lowBits = lowBits << 4 | HexFormat.fromHexDigit(text[i]);
            }
        }
        return new Uuid(highBits, lowBits);
    }

    int getVersion() {
        return (int) (highBits >>> 12) & 0xF;
    }

    /** Returns whether this is a UUIDv7, which requires the variant of the RFC too. */
    boolean hasTime() {
        return getVersion() == 7 && lowBits >>> 62 == 0b10;
    }

    /** Returns the hyphenated text in lower case. */
    byte[] encodeText() {
        return new UUID(highBits, lowBits).toString().getBytes(StandardCharsets.US_ASCII);
    }

    long getTimeMillis() {
        return highBits >>> TIME_SHIFT;
    }
}
