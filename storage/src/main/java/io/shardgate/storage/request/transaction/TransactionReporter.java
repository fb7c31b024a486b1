package io.shardgate.storage.request.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.message.DataMessage.TransactionReport;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.UnresolvedTransaction;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports overdue intents and decisions to routers, which resolve them; so a storage node needs no shard map. A report decides nothing, and
 * any member may send it to any router.
 */
public final class TransactionReporter {
    private static final int MAX_REPORTED_COUNT = 256;
    private static final long MAX_INTERVAL_MILLIS = 10_000;

    /** The interval between a shard's reports is the age of its newest overdue row divided by this. */
    private static final int INTERVAL_DIVISOR = 8;

    private final NodeContext context;
    private final MemberData data;
    private final KeyLockWaiters waiters;
    private final SequencedSet<Peer> routers = new LinkedHashSet<>();
    private final Map<Integer, Long> reportNanosByShardId = new HashMap<>();
    private @Nullable Peer lastRouter;

    public TransactionReporter(NodeContext context, MemberData data, KeyLockWaiters waiters) {
        this.context = context;
        this.data = data;
        this.waiters = waiters;
        context.getMetrics()
                .registerGauge(
                        "shardgate_unresolved_transactions",
                        "Intents and decisions that have outlasted their timeout",
                        () -> data.state().listShards().stream()
                                .flatMap(this::streamOverdue)
                                .count());
    }

    @SuppressWarnings("ReferenceEquality")
    public void recordRouter(Peer router) {
        if (router != lastRouter) {
            lastRouter = router;
            routers.add(router);
        }
    }

    public void handleDisconnect(Peer peer) {
        routers.remove(peer);
        lastRouter = null;
    }

    /** Every member tells the routers whose requests wait. A primary also tells each of its routers in turn, and so does a follower of old rows, because the primary may have no router. */
    public void sendReports(boolean isPrimary) {
        for (ShardState shard : data.state().listShards()) {
            TransactionReport report = createReport(shard).orElse(null);
            if (report == null) {
                continue;
            }
            waiters.listRouters(shard.getShardId()).forEach(router -> router.sendMessage(report));
            boolean isOld = report.transactions().stream()
                    .anyMatch(transaction -> transaction.ageMillis() >= MAX_INTERVAL_MILLIS);
            if ((isPrimary || isOld) && !routers.isEmpty() && isReportDue(shard, report.transactions())) {
                reportNanosByShardId.put(shard.getShardId(), context.getNanoTime());
                routers.addLast(routers.removeFirst());
                routers.getLast().sendMessage(report);
            }
        }
    }

    /** Returns nothing unless the shard has overdue rows. */
    public Optional<TransactionReport> createReport(ShardState shard) {
        List<UnresolvedTransaction> overdue = hasRows(shard) ? selectReported(shard) : List.of();
        return overdue.isEmpty()
                ? Optional.empty()
                : Optional.of(new TransactionReport(data.member().getClusterId(), overdue, routers.isEmpty()));
    }

    private Stream<UnresolvedTransaction> streamOverdue(ShardState shard) {
        long nowNanos = context.getNanoTime();
        return !hasRows(shard)
                ? Stream.empty()
                : shard.getReplica().getTransactions().listRows().stream()
                        .filter(row -> !TransactionRows.isForeign(row.key(), data.getSlots(shard.getShardId())))
                        .map(row -> TransactionRows.describeIfOverdue(
                                shard.getShardId(),
                                row.key(),
                                row.value(),
                                NANOSECONDS.toMillis(nowNanos - row.addedNanos())))
                        .flatMap(Optional::stream);
    }

    /** A random selection keeps the rows whose other shard is down from displacing the rest. */
    private List<UnresolvedTransaction> selectReported(ShardState shard) {
        List<UnresolvedTransaction> overdue = streamOverdue(shard).collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(overdue, context.environment().getRandom());
        return List.copyOf(overdue.subList(0, Math.min(overdue.size(), MAX_REPORTED_COUNT)));
    }

    private boolean isReportDue(ShardState shard, List<UnresolvedTransaction> overdue) {
        long minAgeMillis = overdue.stream()
                .mapToLong(UnresolvedTransaction::ageMillis)
                .min()
                .orElseThrow();
        Long reportNanos = reportNanosByShardId.get(shard.getShardId());
        return reportNanos == null
                || NANOSECONDS.toMillis(context.getNanoTime() - reportNanos)
                        >= Math.min(minAgeMillis / INTERVAL_DIVISOR, MAX_INTERVAL_MILLIS);
    }

    private static boolean hasRows(ShardState shard) {
        return shard.getPhase().isOwner()
                && !shard.isDamaged()
                && !shard.getReplica().getTransactions().listRows().isEmpty();
    }
}
