package io.shardgate.transport;

import io.shardgate.core.codec.Tag;

/** What a port of the internal protocol serves. */
public enum Service {
    @Tag(1)
    COORDINATOR,
    @Tag(2)
    STORAGE,
    @Tag(3)
    TRANSFER
}
