package io.shardgate.router.server;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The bytes that the client connections of all event loops buffer. Large requests and large replies of reads may use half
 * of the limit, and large replies of writes three quarters, so they never exhaust the memory of small ones. Input that has
 * not been parsed is outside the heap and counts separately, so that a long pipeline leaves memory for its own commands.
 * Thread-safe.
 */
final class MemoryBudget {
    /** An incomplete request of this size is never refused. All connections together can afford one each. */
    static final int SMALL_BYTES = 4 << 10;

    private static final int LARGE_BYTES = 64 << 10;

    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong inputBytes = new AtomicLong();

    /** The fragments of large replies from storage nodes, until they have been decoded. */
    private final AtomicLong arrivingBytes = new AtomicLong();

    /** The incomplete requests of connections that have not authenticated. */
    private final AtomicLong unauthenticatedBytes = new AtomicLong();

    private final Semaphore closeCheckPermit = new Semaphore(1);
    private final LongAdder refusalCount = new LongAdder();

    MemoryBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    long getUsedBytes() {
        return usedBytes.get() + inputBytes.get();
    }

    void addInputBytes(long deltaBytes) {
        inputBytes.addAndGet(deltaBytes);
    }

    /** Returns the limit on the input that all connections together read ahead for clients that do not read yet. */
    long getMaxReadAheadBytes() {
        return maxBytes / 3 * 2;
    }

    boolean admitsReadAhead() {
        return inputBytes.get() < getMaxReadAheadBytes();
    }

    /** Returns whether a connection that could also wait may read ahead. That leaves most of the memory to those that cannot. */
    boolean admitsOptionalReadAhead() {
        return inputBytes.get() < getMaxReadAheadBytes() / 4;
    }

    /**
     * Returns the permit with which one connection reads beyond the read-ahead limit to find its client's close. Connections
     * that shared the rest of the memory could all stop short of their closes.
     */
    Semaphore getCloseCheckPermit() {
        return closeCheckPermit;
    }

    boolean admitsCloseCheck() {
        return inputBytes.get() < maxBytes / 8 * 7;
    }

    /** Returns false while a connection should read only a little, and only after it has parsed all earlier input. */
    boolean admitsInput() {
        return inputBytes.get() < maxBytes / 4 * 3;
    }

    /** Returns whether input that arrives although reading is paused must be dropped. */
    boolean isInputExhausted() {
        return inputBytes.get() > maxBytes;
    }

    long getRefusalCount() {
        return refusalCount.sum();
    }

    void addBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    /**
     * Adds {@code replyBytes} for a connection that holds {@code connectionBytes} and returns true, unless the reply does not fit.
     * While the others hold little, a read has the limit of a write, so that the largest request can get the largest reply.
     */
    boolean reserveReplyBytes(long replyBytes, boolean isWrite, long connectionBytes) {
        boolean hasWriteLimit = isWrite || usedBytes.get() - connectionBytes <= maxBytes / 16;
        long limitBytes = replyBytes <= LARGE_BYTES ? maxBytes : hasWriteLimit ? maxBytes / 4 * 3 : maxBytes / 2;
        for (long before = usedBytes.get(); before + replyBytes <= limitBytes; before = usedBytes.get()) {
            if (usedBytes.compareAndSet(before, before + replyBytes)) {
                return true;
            }
        }
        countRefusal();
        return false;
    }

    /**
     * Adds a fragment of a reply that already holds {@code reservedBytes}, unless it does not fit. The limit is a little higher for
     * a longer part, so that the reply that has come furthest is not the one to be discarded.
     */
    boolean reserveArrivingBytes(int fragmentBytes, int reservedBytes) {
        if (usedBytes.get() + arrivingBytes.addAndGet(fragmentBytes) <= maxBytes / 4 * 3 + reservedBytes / 8) {
            return true;
        }
        releaseArrivingBytes(fragmentBytes);
        countRefusal();
        return false;
    }

    void releaseArrivingBytes(int byteCount) {
        arrivingBytes.addAndGet(-byteCount);
    }

    /** Returns whether unauthenticated connections together still hold so little that no other request is refused for it. */
    boolean addUnauthenticatedBytes(long deltaBytes) {
        return unauthenticatedBytes.addAndGet(deltaBytes) <= maxBytes / 32;
    }

    void countRefusal() {
        refusalCount.increment();
    }

    /** Returns the size above which an incomplete request or transaction must be refused now. */
    long getMaxIncompleteBytes() {
        long byteCount = usedBytes.get();
        return byteCount <= maxBytes / 2 ? Long.MAX_VALUE : byteCount <= maxBytes ? LARGE_BYTES : SMALL_BYTES;
    }

    /** Returns false while each connection should run one command at a time. For an ordered one, that begins before any refusal. */
    boolean admitsPipelining(boolean isMultiplexed) {
        return usedBytes.get() <= (isMultiplexed ? maxBytes : maxBytes / 8 * 3);
    }
}
