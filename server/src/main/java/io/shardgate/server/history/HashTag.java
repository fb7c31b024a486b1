package io.shardgate.server.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardgate.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A hash tag, without its braces. */
public record HashTag(byte[] text) {
    public static HashTag parseTag(String text) {
        if (text.isEmpty() || text.contains("}")) {
            throw new IllegalArgumentException("tag='" + text + "' must be the non-empty text between a key's braces");
        }
        return new HashTag(text.getBytes(UTF_8));
    }

    /** Returns a key that has this tag. */
    public byte[] createKey() {
        return ByteBuffer.allocate(text.length + 2)
                .put((byte) '{')
                .put(text)
                .put((byte) '}')
                .array();
    }

    public boolean isTagOf(byte[] key) {
        return Arrays.equals(Slots.getHashTag(key), text);
    }
}
