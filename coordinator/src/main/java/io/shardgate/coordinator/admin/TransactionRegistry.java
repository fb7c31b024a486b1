package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.admin.TransactionStatus;
import io.shardgate.core.topology.UnresolvedTransaction;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The unresolved transactions that primaries have recently reported. Only the cluster's status uses them. */
final class TransactionRegistry {
    private static final long REPORT_VALIDITY_MILLIS = 3_000;
    private static final int MAX_LISTED_COUNT = 1_000;

    private record ShardReport(List<UnresolvedTransaction> transactions, long receivedAtMillis) {}

    private final CoordinatorContext context;
    private final Map<Integer, ShardReport> reportsByShardId = new TreeMap<>();

    TransactionRegistry(CoordinatorContext context) {
        this.context = context;
    }

    /** {@code transactions} are those of one shard. */
    void recordReport(List<UnresolvedTransaction> transactions) {
        if (!transactions.isEmpty()) {
            reportsByShardId.put(transactions.getFirst().shardId(), new ShardReport(transactions, context.getMillis()));
        }
    }

    /** Returns the oldest ones first. */
    List<TransactionStatus> listTransactions() {
        reportsByShardId
                .values()
                .removeIf(report -> context.getMillis() - report.receivedAtMillis > REPORT_VALIDITY_MILLIS);
        return reportsByShardId.values().stream()
                .flatMap(report -> report.transactions.stream())
                .sorted(Comparator.comparingLong(UnresolvedTransaction::ageMillis)
                        .reversed())
                .limit(MAX_LISTED_COUNT)
                .map(TransactionStatus::fromReport)
                .toList();
    }
}
