package io.shardgate.router;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.MapMessage.OutageNotice;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.topology.PoolCatalog;
import io.shardgate.protocol.RespValues;
import io.shardgate.protocol.RespWriter;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.protocol.command.ScanCursors;
import io.shardgate.protocol.command.UnknownPoolException;
import io.shardgate.router.dispatch.CallResult;
import io.shardgate.router.dispatch.RequestDispatcher;
import io.shardgate.router.dispatch.ShardRequest;
import io.shardgate.router.routing.RoutingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that the router knows every pool that has keys, before it refuses a pool's name, ends a scan or reports a key count. A fresh read of any
 * one group shows that, because every group stores a pool's proposal before its shards exist. No coordinator is needed.
 */
public final class PoolRefresher {
    private static final String UNCONFIRMED_REASON = "the router cannot confirm the cluster's list of pools";
    private static final long PROPOSAL_POLL_NANOS = MILLISECONDS.toNanos(50);
    private static final long MIN_OUTAGE_NANOS = MILLISECONDS.toNanos(OutageNotice.MIN_OUTAGE_MILLIS);

    /** What is known about the router's pools since a command arrived. */
    public enum Outcome {
        NOT_REFRESHED,
        CONFIRMED,
        UNCONFIRMED;

        public String formatError(UnknownPoolException error) {
            return this == CONFIRMED ? "ERR " + error.getMessage() : "TRYAGAIN " + UNCONFIRMED_REASON;
        }
    }

    private record Waiter(long deadlineNanos, Consumer<Outcome> callback) {}

    /** Consecutive reads that have failed, with less than an outage's duration between any two. */
    private record FailedReads(long firstNanos, long lastNanos) {}

    private final Environment environment;
    private final RoutingTable routes;
    private final RequestDispatcher dispatcher;

    private List<Waiter> waiters = new ArrayList<>();
    private boolean isReading;
    private @Nullable FailedReads failedReads;

    PoolRefresher(Environment environment, RoutingTable routes, RequestDispatcher dispatcher) {
        this.environment = environment;
        this.routes = routes;
        this.dispatcher = dispatcher;
    }

    /** Runs {@code callback} in a later event. Concurrent callers share one read, which starts after their calls. */
    public void refreshPools(long deadlineNanos, Consumer<Outcome> callback) {
        waiters.add(new Waiter(deadlineNanos, callback));
        scheduleRead(0);
    }

    /**
     * Returns whether reads have failed for as long as makes a shard down, while no member of any group has answered. That ends one request
     * timeout after the last read, so that a later command tries again.
     */
    public boolean isEveryGroupDown() {
        long nowNanos = environment.getNanoTime();
        return failedReads != null
                && failedReads.lastNanos() - failedReads.firstNanos() >= MIN_OUTAGE_NANOS
                && nowNanos - failedReads.lastNanos() < AdmissionLimits.REQUEST_TIMEOUT_NANOS
                && routes.listGroups().stream().noneMatch(group -> group.hasAnsweredSince(nowNanos - MIN_OUTAGE_NANOS));
    }

    /** Adds the pool index to the cursor of {@code page}. At the end of a pool, the cursor becomes the start of the next one. */
    void completeScanPage(ShardRequest scan, CallResult page, Consumer<CallResult> callback) {
        if (page.isError()) {
            callback.accept(page);
            return;
        }
        int poolIndex = routes.getPools().getPoolOfShard(scan.shardId()).index();
        List<byte[]> elements = RespValues.splitArray(page.reply());
        long nodeCursor = ScanCursors.parseCursor(RespValues.readBulkString(elements.getFirst(), 0));
        int nextPoolIndex = nodeCursor == 0 ? poolIndex + 1 : poolIndex;
        Consumer<Outcome> completion = outcome -> {
            boolean isLastPage = nextPoolIndex == routes.getPools().getPoolCount();
            long cursor = isLastPage ? 0 : ScanCursors.addPoolIndex(nodeCursor, nextPoolIndex);
            elements.set(
                    0, new RespWriter().writeBulkString(Long.toString(cursor)).toByteArray());
            callback.accept(
                    isLastPage && outcome != Outcome.CONFIRMED
                            ? createUnconfirmedError(scan.isOrdered())
                            : page.withReply(RespValues.joinArray(elements)));
        };
        if (nextPoolIndex < routes.getPools().getPoolCount()) {
            completion.accept(Outcome.NOT_REFRESHED);
        } else {
            refreshPools(scan.deadlineNanos(), completion);
        }
    }

    /**
     * Checks that a {@code DBSIZE} that has counted {@code poolCount} pools has omitted none. {@code callback} gets null if so,
     * {@link CallResult#SPLIT} if the command must be planned again, or else its error.
     */
    public void checkPoolCount(
            int poolCount, long deadlineNanos, boolean isOrdered, Consumer<@Nullable CallResult> callback) {
        refreshPools(deadlineNanos, outcome -> {
            if (outcome == Outcome.CONFIRMED) {
                callback.accept(routes.getPools().getPoolCount() == poolCount ? null : CallResult.SPLIT);
            } else {
                callback.accept(createUnconfirmedError(isOrdered));
            }
        });
    }

    /** Passes on the {@code result} of a {@code DBSIZE} in a {@code CALL}, which has one shard and so one pool. */
    void completeCountCall(ShardRequest count, CallResult result, Consumer<CallResult> callback) {
        if (result.isError()) {
            callback.accept(result);
        } else {
            checkPoolCount(1, count.deadlineNanos(), false, error -> callback.accept(error == null ? result : error));
        }
    }

    private static CallResult createUnconfirmedError(boolean isOrdered) {
        return CallResult.createError(
                isOrdered ? CallResult.Status.TIMEOUT : CallResult.Status.TRYAGAIN, UNCONFIRMED_REASON);
    }

    private void scheduleRead(long delayNanos) {
        if (!isReading && !waiters.isEmpty()) {
            isReading = true;
            environment.scheduleTask(delayNanos, this::startRead);
        }
    }

    private void startRead() {
        List<Waiter> batch = waiters;
        waiters = new ArrayList<>();
        // An ordered command may wait without a limit, but the next read should try another shard.
        long nowNanos = environment.getNanoTime();
        long timeoutNanos = batch.stream()
                .mapToLong(waiter -> waiter.deadlineNanos() - nowNanos)
                .reduce(AdmissionLimits.REQUEST_TIMEOUT_NANOS, Math::min);
        dispatcher.submitRequest(
                ShardRequest.createInternal(
                        routes.selectNearShardId(),
                        InternalCommands.READ_POOLS,
                        NO_SEQUENCE,
                        null,
                        nowNanos + timeoutNanos),
                result -> finishRead(batch, result));
    }

    private void finishRead(List<Waiter> batch, CallResult result) {
        boolean isConfirmed = !result.isError() && adoptCatalog(PoolCatalog.decodeReply(result.reply()));
        long nowNanos = environment.getNanoTime();
        long firstFailureNanos = failedReads != null && nowNanos - failedReads.lastNanos() < MIN_OUTAGE_NANOS
                ? failedReads.firstNanos()
                : nowNanos;
        failedReads = result.isError() ? new FailedReads(firstFailureNanos, nowNanos) : null;
        long nextReadNanos = nowNanos + PROPOSAL_POLL_NANOS;
        List<Waiter> remaining = new ArrayList<>();
        for (Waiter waiter : batch) {
            if (isConfirmed || dispatcher.isDeadlineNear(waiter.deadlineNanos(), nextReadNanos)) {
                waiter.callback().accept(isConfirmed ? Outcome.CONFIRMED : Outcome.UNCONFIRMED);
            } else {
                remaining.add(waiter);
            }
        }
        waiters.addAll(0, remaining);
        isReading = false;
        scheduleRead(remaining.isEmpty() ? 0 : PROPOSAL_POLL_NANOS);
    }

    /** Returns false if the proposal of {@code catalog} may have become a pool that this router lacks. */
    private boolean adoptCatalog(PoolCatalog catalog) {
        // Without a coordinator, a shard's first owner leads to its current one.
        routes.learnPools(catalog)
                .forEach(pool -> pool.listInitialRoutes().forEach(route -> routes.updateShard(route, false)));
        int namedPoolCount = routes.getPools().getPoolCount() - 1;
        return catalog.proposal() == null || namedPoolCount > catalog.pools().size();
    }
}
