package io.shardgate.storage.shard;

/** The heap that the many concurrent {@link StoreView}s of ordinary commands share. Thread-safe. */
final class ViewMemory {
    private long freeBytes;

    ViewMemory(long limitBytes) {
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
