package io.shardgate.storage.request;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.ReadResult;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.RowsNotCached;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.state.ShardState;
import java.util.function.LongConsumer;

/** Answers reads that have passed their checks, on the event loop if their rows are in memory. */
final class ReadExecutor {
    private final CommandEngine engine;
    private final Responder responder;
    private final RoleManager roles;
    private final WorkerQueues workers;
    private final LongConsumer readCounter;
    private final LongConsumer primaryReadCounter;
    private final LongConsumer workerReadCounter;

    ReadExecutor(
            NodeContext context, CommandEngine engine, Responder responder, RoleManager roles, WorkerQueues workers) {
        this.workers = workers;
        this.engine = engine;
        this.responder = responder;
        this.roles = roles;
        Metrics metrics = context.getMetrics();
        readCounter = metrics.createCounter("shardgate_reads_total", "Client reads that this node answered");
        primaryReadCounter = metrics.createCounter("shardgate_primary_reads_total", "Client reads answered as primary");
        workerReadCounter = metrics.createCounter("shardgate_worker_reads_total", "Reads that ran on a worker thread");
    }

    /** Reads the shard as it is committed now. */
    void executeRead(Call call, ShardState shard) {
        ShardReplica replica = shard.getReplica();
        long sequence = replica.getCommittedSequence();
        byte[][] arguments = call.request.arguments();
        try {
            sendResult(call, shard, sequence, engine.executeRead(replica.createCommittedReader(), arguments));
        } catch (RowsNotCached miss) {
            workerReadCounter.accept(1);
            submitToWorker(call, shard, replica, miss.getExpectedBytes());
        }
    }

    /** A read that has to wait sees a later committed state of the same replica, which passes the same checks. */
    private void submitToWorker(Call call, ShardState shard, ShardReplica replica, long expectedBytes) {
        SizeClass sizeClass = SizeClass.findClass(expectedBytes);
        replica.retainStore();
        workers.submitTask(call, sizeClass, () -> readOnWorker(call, shard, replica, sizeClass), reason -> {
            responder.sendRefusal(call, reason);
            replica.releaseStore();
        });
    }

    private void readOnWorker(Call call, ShardState shard, ShardReplica replica, SizeClass sizeClass) {
        long sequence = replica.getCommittedSequence();
        Runnable finish = () -> {
            workers.finishTask(sizeClass);
            replica.releaseStore();
        };
        replica.readOnWorker(
                sizeClass.maxBytes,
                reader -> engine.executeRead(reader, call.request.arguments()),
                result -> {
                    sendResult(call, shard, sequence, result);
                    finish.run();
                },
                readBytes -> {
                    if (replica.isDamaged()) {
                        responder.sendRefusal(call, RefusalReason.DAMAGED);
                    } else {
                        submitToWorker(call, shard, replica, readBytes);
                    }
                    finish.run();
                });
    }

    private void sendResult(Call call, ShardState shard, long sequence, ReadResult result) {
        readCounter.accept(1);
        if (roles.getRole() instanceof Primary) {
            primaryReadCounter.accept(1);
        }
        shard.countReads(1, result.scannedKeyCount());
        long entry = call.isFresh() ? sequence : Math.max(call.request.tokenSequence(), result.observedSequence());
        responder.sendReply(call, result.reply(), entry, false);
    }
}
