package io.shardgate.router.transaction;

import io.shardgate.core.runtime.Metrics;
import java.util.function.LongConsumer;

/** The counters of transactions on several slots. */
record TransactionMetrics(
        LongConsumer writeCounter,
        LongConsumer readCounter,
        LongConsumer retryCounter,
        LongConsumer refusalCounter,
        LongConsumer queryCounter,
        LongConsumer incompleteCounter) {
    static TransactionMetrics createMetrics(Metrics metrics) {
        String help = "Transactions on several slots";
        return new TransactionMetrics(
                metrics.createCounter("shardgate_router_transactions_total", help, "kind", "write"),
                metrics.createCounter("shardgate_router_transactions_total", help, "kind", "read"),
                metrics.createCounter(
                        "shardgate_router_transaction_retries_total", "Attempts of transactions that were repeated"),
                metrics.createCounter(
                        "shardgate_router_contended_transactions_total",
                        "Transactions that were refused after a wait for a contended key"),
                metrics.createCounter(
                        "shardgate_router_transaction_queries_total",
                        "Lookups of the outcome of an unresolved attempt"),
                metrics.createCounter(
                        "shardgate_router_incomplete_transactions_total",
                        "Resolutions of an intent that a forced recovery may have lost"));
    }
}
