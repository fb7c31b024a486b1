package io.shardgate.disk.store;

import java.io.IOException;

/** A file of a store, a checkpoint or a copy has a failed checksum or lacks data. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedFileException(String message) {
        super(message);
    }

    DamagedFileException(String message, Throwable cause) {
        super(message, cause);
    }
}
