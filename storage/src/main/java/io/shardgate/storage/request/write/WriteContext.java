package io.shardgate.storage.request.write;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.queue.WorkerQueues;
import io.shardgate.storage.runtime.NodeContext;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * What the writes of a node share. It outlives the terms in which the node is the primary.
 *
 * @param dispatcher repeats every check of a write, and then passes it to the {@link WriteExecutor}
 */
public record WriteContext(
        NodeContext node,
        CommandEngine engine,
        Responder responder,
        WriteMetrics metrics,
        WorkerQueues workers,
        WriteLocks locks,
        BiConsumer<WriteCall, KeyLock> blockedWriteHandler,
        Consumer<WriteCall> dispatcher) {
    WriteContext withLocks(WriteLocks otherLocks) {
        return new WriteContext(node, engine, responder, metrics, workers, otherLocks, blockedWriteHandler, dispatcher);
    }

    /** Returns whether {@code call} has too many arguments to execute on the event loop. */
    public boolean isLarge(StorageRequest call) {
        return call.requestBytes >= node.settings().getLargeWriteBytes();
    }
}
