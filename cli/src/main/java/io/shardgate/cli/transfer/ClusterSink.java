package io.shardgate.cli.transfer;

import io.shardgate.commands.keyspace.KeyChange;
import io.shardgate.protocol.Slots;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hands changes to handlers that each have a thread and a router connection. A slot always has the same handler, which keeps
 * each key's order. The unfinished changes take a bounded amount of memory.
 */
final class ClusterSink<H extends ClusterSink.BatchHandler> implements KeySink, AutoCloseable {
    private static final int CONNECTION_COUNT = 8;
    private static final int MAX_PENDING_BYTES = 32 << 20;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    /** These approximate the heap that a change and a field take beyond their content. */
    private static final int CHANGE_OVERHEAD_BYTES = 1024;

    private static final int FIELD_OVERHEAD_BYTES = 64;

    /** {@code lineNumber} is 0 for a key of a server. */
    record Item(KeyChange change, long lineNumber) {}

    interface BatchHandler {
        /** Counts or reports each item. An exception ends the transfer. */
        void handleBatch(List<Item> items) throws IOException;
    }

    private record PendingItem(Item item, int permitCount) {}

    private final List<BlockingQueue<PendingItem>> queues = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final List<H> handlers = new ArrayList<>();
    private final Semaphore freeBytes = new Semaphore(MAX_PENDING_BYTES);
    private volatile @Nullable Throwable failure;

    ClusterSink(Endpoint cluster, Function<ServerConnection, H> handlerFactory) throws IOException {
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            ServerConnection connection = new ServerConnection(cluster, index);
            H handler = handlerFactory.apply(connection);
            BlockingQueue<PendingItem> queue = new LinkedBlockingQueue<>();
            handlers.add(handler);
            queues.add(queue);
            threads.add(Thread.ofPlatform()
                    .daemon()
                    .name("transfer-" + index)
                    .start(() -> handleQueue(queue, handler, connection)));
        }
    }

    /** The handlers are idle after {@link #flushChanges}. */
    List<H> getHandlers() {
        return handlers;
    }

    @Override
    public void acceptChange(KeyChange change, long lineNumber) throws IOException {
        long fieldCount =
                change instanceof KeyChange.HashFields hash ? hash.fields().size() : 0;
        int permitCount = (int) Math.min(
                MAX_PENDING_BYTES,
                TransferReport.countBytes(change) + CHANGE_OVERHEAD_BYTES + fieldCount * FIELD_OVERHEAD_BYTES);
        acquireBytes(permitCount);
        queues.get(Slots.computeSlot(change.key()) % CONNECTION_COUNT)
                .add(new PendingItem(new Item(change, lineNumber), permitCount));
    }

    @Override
    public long flushChanges() throws IOException {
        acquireBytes(MAX_PENDING_BYTES);
        freeBytes.release(MAX_PENDING_BYTES);
        return 0;
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void acquireBytes(int byteCount) throws IOException {
        try {
            freeBytes.acquire(byteCount);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the transfer was interrupted");
        }
        switch (failure) {
            case null -> {}
            case IOException cause -> throw cause;
            case RuntimeException cause -> throw cause;
            case Throwable cause -> throw new IllegalStateException("a connection's thread has failed", cause);
        }
    }

    private void handleQueue(BlockingQueue<PendingItem> queue, H handler, ServerConnection connection) {
        try (connection) {
            while (true) {
                List<Item> items = new ArrayList<>();
                int permitCount = 0;
                for (PendingItem pending = queue.take();
                        pending != null;
                        pending = permitCount < MAX_BATCH_BYTES ? queue.poll() : null) {
                    items.add(pending.item());
                    permitCount += pending.permitCount();
                }
                handler.handleBatch(items);
                freeBytes.release(permitCount);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException | Error e) {
            failure = e;
            freeBytes.release(MAX_PENDING_BYTES);
        }
    }
}
