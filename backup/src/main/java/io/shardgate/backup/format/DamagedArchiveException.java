package io.shardgate.backup.format;

import java.io.IOException;

/** An object is missing or has the wrong content, although the archive is reachable. */
public final class DamagedArchiveException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedArchiveException(String message) {
        super(message);
    }
}
