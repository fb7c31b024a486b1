package io.shardgate.backup.store;

import java.io.IOException;

/** The server has no bucket of the store's name. Some servers create it at the first write. */
public final class MissingBucketException extends IOException {
    private static final long serialVersionUID = 1;

    public MissingBucketException(String message, Throwable cause) {
        super(message, cause);
    }
}
