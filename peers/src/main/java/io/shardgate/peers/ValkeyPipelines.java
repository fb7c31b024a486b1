package io.shardgate.peers;

import io.shardgate.bench.driver.Request.Answer;
import io.valkey.Connection;
import io.valkey.HostAndPort;
import io.valkey.Pipeline;
import io.valkey.Response;
import io.valkey.exceptions.JedisException;
import io.valkey.providers.ClusterConnectionProvider;
import io.valkey.util.KeyValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/**
 * Sends commands to Valkey nodes in pipelines. One {@code WAITAOF 1 1} ends each pipeline of writes, and blocks its connection, so
 * reads have other connections. Thread-safe.
 */
final class ValkeyPipelines implements AutoCloseable {
    /**
     * A replica reports its synced offset only when the primary asks, and its answer can precede the sync. Each
     * {@code WAITAOF} asks again, so a short timeout lowers the latency when writes are rare. It costs throughput at
     * saturation, so the default is no timeout; see journal/peers.md.
     */
    private static final int WAIT_TIMEOUT_MILLIS = Integer.getInteger("peers.wait-timeout-millis", 0);

    private static final int READ_CONNECTIONS_PER_NODE = 4;
    private static final int WRITE_CONNECTIONS_PER_NODE = 8;

    private final ClusterConnectionProvider provider;
    private final Duration callTimeout;
    private final Map<QueueKey, BlockingQueue<Call>> queues = new ConcurrentHashMap<>();
    private final ExecutorService senders = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("valkey-pipeline-", 0).daemon().factory());

    /** One request of the workload. */
    interface Command {
        /** Returns the decoder of the reply, which throws for an error. */
        Supplier<Answer> appendTo(Pipeline pipeline);
    }

    private record QueueKey(HostAndPort node, boolean isWrite) {}

    private record Call(Command command, CompletableFuture<Supplier<Answer>> decoder) {}

    ValkeyPipelines(ClusterConnectionProvider provider, Duration callTimeout) {
        this.provider = provider;
        this.callTimeout = callTimeout;
    }

    /** Executes {@code command} on a connection that has no other command in flight. */
    Answer executeAlone(HostAndPort node, boolean isWrite, Command command) {
        return executePipeline(new QueueKey(node, isWrite), List.of(command))
                .getFirst()
                .get();
    }

    /** Executes {@code command} together with all others that wait for a connection to {@code node}. */
    Answer executeBatched(HostAndPort node, boolean isWrite, Command command) {
        Call call = new Call(command, new CompletableFuture<>());
        queues.computeIfAbsent(new QueueKey(node, isWrite), this::startSenders).add(call);
        return call.decoder.join().get();
    }

    @Override
    public void close() {
        senders.shutdownNow();
    }

    private BlockingQueue<Call> startSenders(QueueKey key) {
        BlockingQueue<Call> queue = new LinkedBlockingQueue<>();
        for (int index = 0; index < (key.isWrite ? WRITE_CONNECTIONS_PER_NODE : READ_CONNECTIONS_PER_NODE); index++) {
            senders.execute(() -> sendQueuedCalls(key, queue));
        }
        return queue;
    }

    private void sendQueuedCalls(QueueKey key, BlockingQueue<Call> queue) {
        try {
            while (true) {
                List<Call> calls = new ArrayList<>(List.of(queue.take()));
                queue.drainTo(calls);
                executeCalls(key, calls);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void executeCalls(QueueKey key, List<Call> calls) {
        try {
            List<Supplier<Answer>> decoders =
                    executePipeline(key, calls.stream().map(Call::command).toList());
            for (int index = 0; index < calls.size(); index++) {
                calls.get(index).decoder.complete(decoders.get(index));
            }
        } catch (RuntimeException e) {
            calls.forEach(call -> call.decoder.complete(() -> {
                throw e;
            }));
        }
    }

    private List<Supplier<Answer>> executePipeline(QueueKey key, List<Command> commands) {
        try (Connection connection = provider.getConnection(key.node);
                Pipeline pipeline = new Pipeline(connection)) {
            List<Supplier<Answer>> decoders =
                    commands.stream().map(command -> command.appendTo(pipeline)).toList();
            if (key.isWrite) {
                waitUntilDurable(pipeline);
            }
            pipeline.sync();
            return decoders;
        }
    }

    /** {@code WAITAOF} covers only the writes of its own connection. */
    private void waitUntilDurable(Pipeline pipeline) {
        long deadlineNanos = System.nanoTime() + callTimeout.toNanos();
        do {
            Response<KeyValue<Long, Long>> syncedCounts = pipeline.waitAOF(1, 1, WAIT_TIMEOUT_MILLIS);
            pipeline.sync();
            if (syncedCounts.get().getKey() >= 1 && syncedCounts.get().getValue() >= 1) {
                return;
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new JedisException("WAITAOF 1 1 was not satisfied within callTimeout=" + callTimeout);
    }
}
