package io.shardgate.router.server;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the replies in the channels' buffers, which no eviction can free. Without it, the clients that do not read could keep the whole
 * credit pool. Thread-safe.
 */
final class ChannelBufferLimit {
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    ChannelBufferLimit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isReached() {
        return usedBytes.get() >= maxBytes;
    }

    void addBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }
}
