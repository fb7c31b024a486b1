package io.shardgate.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;

/**
 * The errors of a storage node on which a server or a client acts. A reply is stored and forwarded as RESP, also by earlier releases, so this is the one
 * class that decodes its code.
 */
public enum ErrorCode {
    TOO_LARGE("TOOLARGE"),
    UNBATCH("UNBATCH"),

    REQUEST_ID_REUSED(RequestIds.REUSED_ERROR_PREFIX),
    REQUEST_ID_EXPIRED(RequestIds.EXPIRED_ERROR_PREFIX),
    REQUEST_ID_IN_FUTURE(RequestIds.FUTURE_ERROR_PREFIX),
    OTHER("");

    private static final ErrorCode[] CODES = values();

    private final String prefix;

    ErrorCode(String prefix) {
        this.prefix = prefix;
    }

    public String getPrefix() {
        return prefix;
    }

    /** Returns null if the RESP value {@code reply} is not an error. */
    public static @Nullable ErrorCode findCode(byte[] reply) {
        return reply[0] == '-' ? parseCode(new String(reply, 1, reply.length - 3, ISO_8859_1)) : null;
    }

    public static ErrorCode parseCode(String errorText) {
        for (ErrorCode code : CODES) {
            if (errorText.startsWith(code.prefix)) {
                return code;
            }
        }
        return OTHER;
    }
}
