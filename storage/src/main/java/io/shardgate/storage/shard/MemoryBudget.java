package io.shardgate.storage.shard;

/** Heap that many users share, such as the {@link StoreView}s of ordinary commands. Thread-safe. */
final class MemoryBudget {
    private long freeBytes;

    MemoryBudget(long limitBytes) {
        freeBytes = limitBytes;
    }

    synchronized boolean tryReserveBytes(long byteCount) {
        boolean hasSpace = byteCount <= freeBytes;
        freeBytes -= hasSpace ? byteCount : 0;
        return hasSpace;
    }

    synchronized void releaseBytes(long byteCount) {
        freeBytes += byteCount;
    }
}
