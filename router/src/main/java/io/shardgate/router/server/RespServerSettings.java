package io.shardgate.router.server;

import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.CreditPool;
import java.time.Duration;

/**
 * The limits of a {@link RespServer}, over all of its event loops.
 *
 * @param maxBufferedBytes the size of the credit pool
 * @param targetBufferedBytes the size of the pool for reservations that can wait
 * @param pooledHeapBytes what the heap holds beside the overdraft for the largest command
 * @param writeTimeout how long a client that has replies waiting may read none of them
 * @param tlsBufferBytes what each connection needs beside its allowance
 */
public record RespServerSettings(
        int maxConnectionCount,
        long maxBufferedBytes,
        long targetBufferedBytes,
        long pooledHeapBytes,
        Duration writeTimeout,
        int tlsBufferBytes) {
    private static final int MAX_CONNECTION_COUNT = 10_000;

    /**
     * The heap beside the pool: the overdraft for the largest request and two copies of the largest reply, which is 184 MiB, the
     * encoded messages, the router's own state, and free pages for the collector.
     */
    private static final long UNPOOLED_HEAP_BYTES = 288 << 20;

    /** The smallest heap has a serial collector, which needs fewer free pages. */
    private static final long MIN_POOLED_HEAP_BYTES = 64 << 20;

    /** One record of the largest size, and the state of its session. */
    private static final int TLS_BUFFER_BYTES = 30 << 10;

    /** The buffer of one decrypted record. */
    private static final int TLS_RECORD_BYTES = 18 << 10;

    public RespServerSettings(int maxConnectionCount, long maxBufferedBytes, Duration writeTimeout) {
        this(maxConnectionCount, maxBufferedBytes, maxBufferedBytes, maxBufferedBytes, writeTimeout, 0);
    }

    CreditPool createPool() {
        return new CreditPool(maxBufferedBytes, targetBufferedBytes, pooledHeapBytes);
    }

    /** Returns how much input the smallest read may deliver beyond its own size. */
    int getRecordBytes() {
        return Math.min(tlsBufferBytes, TLS_RECORD_BYTES);
    }

    public static RespServerSettings createDefault() {
        return createForMemory(Runtime.getRuntime().maxMemory(), Long.MAX_VALUE, false);
    }

    /** The buffers of the connections may take as much as {@code heapBytes}, which in a small process exceeds half of {@code processBytes}. */
    public static RespServerSettings createForMemory(long heapBytes, long processBytes, boolean usesTls) {
        int tlsBufferBytes = usesTls ? TLS_BUFFER_BYTES : 0;
        long connectionCount = heapBytes / (CreditAccount.ALLOWANCE_BYTES + tlsBufferBytes);
        long pooledHeapBytes = Math.max(MIN_POOLED_HEAP_BYTES, heapBytes - UNPOOLED_HEAP_BYTES);
        return new RespServerSettings(
                (int) Math.min(MAX_CONNECTION_COUNT, connectionCount),
                heapBytes / 2,
                Math.min(Math.min(heapBytes / 2, processBytes / 4), pooledHeapBytes),
                pooledHeapBytes,
                Duration.ofSeconds(10),
                tlsBufferBytes);
    }
}
