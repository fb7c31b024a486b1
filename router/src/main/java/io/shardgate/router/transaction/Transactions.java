package io.shardgate.router.transaction;

import io.shardgate.core.message.DataMessage.TransactionReport;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.command.CommandException;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.routing.RoutingTable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Runs a router's transactions on several slots. All of their durable state is in shards, so any router can finish them. */
public final class Transactions {
    private final TransactionContext context;
    private final TransactionResolver resolver;
    private final StoredReplies storedReplies;

    /** {@code submitter} routes a request of one slot, and {@code resultListener} gets the result and the cluster slot of each ordered one. */
    public Transactions(
            Environment environment,
            RoutingTable routes,
            BiConsumer<ShardRequest, Consumer<CallResult>> submitter,
            ObjIntConsumer<CallResult> resultListener,
            BiConsumer<Long, Runnable> poolRefresher) {
        context = new TransactionContext(
                environment,
                routes,
                submitter,
                resultListener,
                new PrepareQueues(environment),
                TransactionMetrics.createMetrics(environment.getMetrics()));
        resolver = new TransactionResolver(context);
        storedReplies = new StoredReplies(context, poolRefresher);
    }

    /** Passes on the {@code result} of {@code GETREPLY} or {@code CANCELREQUEST}, with the participants of a transaction that it shows. */
    public void completeLookup(ShardRequest request, CallResult result, Consumer<CallResult> callback) {
        storedReplies.completeLookup(request, result, callback);
    }

    /** Requires {@link TransactionPlan#hasSeveralParts}. The shard and the token of {@code request} are those of its first key. */
    public void submitTransaction(ShardRequest request, Consumer<CallResult> callback) {
        TransactionPlan plan;
        try {
            plan = TransactionPlan.createPlan(
                    request.command(), context.routes().getPools(), request.requestId());
        } catch (CommandException error) {
            callback.accept(CallResult.createCommandError(error.getMessage()));
            return;
        }
        Attempts attempts = new Attempts(context, resolver, request, plan);
        Consumer<CallResult> completion = result -> {
            attempts.releaseResults();
            callback.accept(result);
        };
        if (request.command().isWrite()) {
            context.metrics().writeCounter().accept(1);
            new WriteTransaction(attempts, storedReplies, completion).startAttempt();
        } else {
            context.metrics().readCounter().accept(1);
            new ReadTransaction(attempts, completion).startAttempt();
        }
    }

    public void handleReport(TransactionReport report) {
        if (report.clusterId() == context.routes().getClusterId()) {
            report.transactions().forEach(resolver::resolveReported);
        }
    }
}
