package io.shardgate.client;

/**
 * No attempt of this call changed data, and none ever will. With the caller's request ID, that includes earlier calls of the
 * same command with that ID. Every failed read has this outcome.
 */
public final class NotAppliedException extends ShardgateException {
    private static final long serialVersionUID = 1L;

    NotAppliedException(String errorText) {
        super(errorText);
    }
}
