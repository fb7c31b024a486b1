package io.shardgate.core.disk;

import org.jspecify.annotations.Nullable;

/**
 * One store has a failed checksum, missing data, or reads that keep failing while other files work. The log, the state
 * files and the other stores stay usable.
 */
public final class StoreDamageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient StoreId storeId;
    private final String reason;

    public StoreDamageException(StoreId storeId, String reason) {
        this(storeId, reason, null);
    }

    public StoreDamageException(StoreId storeId, String reason, @Nullable Throwable cause) {
        super(storeId + " is damaged: " + reason, cause);
        this.storeId = storeId;
        this.reason = reason;
    }

    public StoreId getStoreId() {
        return storeId;
    }

    public String getReason() {
        return reason;
    }
}
