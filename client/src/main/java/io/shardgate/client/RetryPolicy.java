package io.shardgate.client;

import io.shardgate.protocol.RequestIds;
import io.shardgate.protocol.command.UnknownPoolException;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Classifies a router's error codes and computes the backoff. Public for clients of other transports. */
public final class RetryPolicy {
    public static final String TRYAGAIN = "TRYAGAIN";
    public static final String TIMEOUT = "TIMEOUT";

    /** The reason for a retry whose connection closed before the reply. */
    public static final String DISCONNECTED = "DISCONNECTED";

    private static final long INITIAL_BACKOFF_NANOS = 1_000_000;
    private static final int MAX_BACKOFF_DOUBLINGS = 7;

    /**
     * These errors hold for every attempt with one request ID: they follow its lookup, or depend on the command alone. Any
     * other error, and a {@linkplain #isTemporaryRefusal temporary refusal}, says nothing about an earlier attempt.
     */
    private static final Set<String> COMMAND_ERROR_CODES =
            Set.of("ERR", "WRONGTYPE", "TXNABORT", "TOOLARGE", "CROSSSLOT", "REQIDREUSED");

    private RetryPolicy() {}

    /** Returns whether a write that ended with {@code errorCode} may have been applied. */
    public static boolean isOutcomeUnknown(String errorCode, boolean hasUnknownAttempt) {
        return switch (errorCode) {
            case TIMEOUT, DISCONNECTED, "REQIDEXPIRED", ShardgateException.BADREPLY -> true;
            default -> hasUnknownAttempt && !isCommandError(errorCode);
        };
    }

    /** Returns whether {@code errorText} precedes the lookup of the request ID, and may not apply to a delayed attempt. */
    static boolean isTemporaryRefusal(String errorText) {
        return RequestIds.isTimeRefusal(errorText) || errorText.startsWith("ERR " + UnknownPoolException.REASON_PREFIX);
    }

    static boolean isCommandError(String errorCode) {
        return COMMAND_ERROR_CODES.contains(errorCode);
    }

    /** Returns whether to send a call again. A write with an unknown attempt is retried to learn its outcome. */
    public static boolean isRetryable(String errorCode, boolean hasUnknownAttempt, boolean isRefusalRetried) {
        return switch (errorCode) {
            case TIMEOUT, DISCONNECTED -> true;
            case TRYAGAIN -> isRefusalRetried || hasUnknownAttempt;
            default -> false;
        };
    }

    /** Returns a random delay whose bound doubles from 1 ms to 128 ms. */
    public static long computeBackoffNanos(int retryCount) {
        long boundNanos = INITIAL_BACKOFF_NANOS << Math.min(retryCount, MAX_BACKOFF_DOUBLINGS);
        return ThreadLocalRandom.current().nextLong(boundNanos / 2, boundNanos);
    }
}
