package io.shardgate.storage.request;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.WriteResult;
import io.shardgate.commands.keyspace.LayoutLimits;
import io.shardgate.core.message.ControlMessage.PrepareSwitchover;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.DataMessage.TransactionReport;
import io.shardgate.core.message.TimingMessage.Ping;
import io.shardgate.core.message.TimingMessage.PingReply;
import io.shardgate.core.row.RecordReader;
import io.shardgate.core.row.RowChange;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.topology.SpaceLevel;
import io.shardgate.protocol.FoldedSequences;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.storage.replication.Follower;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.Role;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.LargeWriteWindow.Backlog;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.StorageSettings;
import io.shardgate.storage.shard.HeadPrefetcher;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides for each router request whether this node executes it, makes it wait or refuses it. */
public final class RequestHandler {
    /** Above this utilization of its event loop, a primary leaves the rest to writes. */
    private static final double PRIMARY_READ_UTILIZATION = 0.85;

    // Each batch takes about 1 ms. A commit spans several, and a move waits for commits of less than 7.5 ms.
    private static final int READ_BATCH_SIZE = 256;
    private static final int WRITE_BATCH_SIZE = 64;

    /** About what a small write costs the members between its append and its commit. */
    private static final long WRITE_COST_NANOS = 12_000;

    /** Below this utilization, commits are not slow because of their size. */
    private static final double MIN_PACING_UTILIZATION = 0.25;

    /** The JVM's threshold for its optimizing compiler. */
    private static final int MAX_WARM_UP_WRITE_COUNT = 15_000;

    private static final long SWITCHOVER_HOLD_NANOS = PrepareSwitchover.HOLD_MILLIS * MILLISECOND;

    /** The parts that exist while this node is a serving primary. */
    private record Serving(Primary primary, WriteExecutor writes, ShardAccess access) {}

    private final NodeContext context;
    private final MemberData data;
    private final RoleManager roles;
    private final Responder responder;
    private final AdmissionQueue readQueue;
    private final AdmissionQueue writeQueue;
    private final DuplicateRequests duplicateWrites;
    private final HeldCalls heldCalls;
    private final KeyLockWaiters lockWaiters;
    private final TransactionReporter transactionReporter;
    private final LargeWriteWindow largeWrites;
    private final DominantFlow writeFlows = new DominantFlow();
    private final ReadConfirmations confirmations;
    private final WriteContext writeContext;
    private final PendingReplies pendingReplies;
    private final ReadExecutor reads;
    private final ExpiredReads expiredReads;
    private final HeadPrefetcher prefetcher;
    private final RequestAges ages;
    private final TransitGuard transitGuard = new TransitGuard();
    private final UnloggedPlainWrites plainWrites = new UnloggedPlainWrites();

    private final AnnouncedFloors announcedFloors;

    private @Nullable Serving serving;
    private boolean areRowFetchesWarm;
    private int warmUpWriteCount;
    private boolean isHoldingWrites;
    private long holdDeadlineNanos;

    public RequestHandler(NodeContext context, MemberData data, RoleManager roles) {
        this.context = context;
        this.data = data;
        this.roles = roles;
        this.announcedFloors = new AnnouncedFloors(data);
        this.ages = new RequestAges(context.environment());
        StorageSettings settings = context.settings();
        CommandEngine engine = new CommandEngine(
                settings.requestIdRetentionMillis(),
                new LayoutLimits(settings.getPageBytes(), settings.getChunkBytes()));
        this.largeWrites =
                new LargeWriteWindow(context.environment(), this::measureBacklog, this::dispatchCall, this::refuseCall);
        this.duplicateWrites = new DuplicateRequests(context.getMetrics(), "write");
        this.responder = new Responder(
                context,
                data,
                roles,
                duplicateWrites,
                call -> queueWrite(call, context.getNanoTime()),
                this::addSharedReply,
                this::handleAnswer);
        this.readQueue = new AdmissionQueue(
                context.environment(),
                READ_BATCH_SIZE,
                AdmissionLimits.MAX_READ_WAIT_NANOS,
                this::dispatchCalls,
                responder::sendRefusal,
                _ -> false);
        this.writeQueue = new AdmissionQueue(
                context.environment(),
                WRITE_BATCH_SIZE,
                AdmissionLimits.MAX_QUEUE_WAIT_NANOS,
                this::dispatchCalls,
                responder::sendRefusal,
                this::isWriteFlowPaused);
        this.heldCalls = new HeldCalls(context, responder, this::dispatchCall);
        this.confirmations = new ReadConfirmations(context, data.state(), roles, responder, this::queueConfirmed);
        this.lockWaiters = new KeyLockWaiters(context, data.state(), responder, this::dispatchCall);
        this.transactionReporter = new TransactionReporter(context, data, lockWaiters);
        WorkerQueues workers = new WorkerQueues(context.environment());
        this.writeContext = new WriteContext(
                context,
                engine,
                responder,
                new WriteMetrics(context.getMetrics()),
                workers,
                new WriteLocks(responder),
                (call, lock) -> {
                    largeWrites.endStep(call);
                    lockWaiters.addWaiter(call, lock, call.getWriteRequest().needsSeveralKeys());
                },
                this::dispatchWrite);
        this.pendingReplies = new PendingReplies(
                context.environment(),
                responder,
                plainWrites,
                confirmations,
                context.settings().tailBytes());
        this.prefetcher = new HeadPrefetcher(data.replicas());
        this.expiredReads = new ExpiredReads(
                context,
                responder,
                confirmations,
                this::handleRequest,
                call -> readQueue.submitCall(call, context.getNanoTime()));
        this.reads = new ReadExecutor(context, engine, responder, roles, workers, expiredReads, lockWaiters);
    }

    public void handleRequest(Peer router, DataRequest request) {
        StorageRequest call = new StorageRequest(router, request);
        call.recordArrival(context.getNanoTime());
        // The node's own writes have no router time.
        if (!call.isWrite() || request.routerTimeMillis() != 0) {
            transactionReporter.recordRouter(router);
        }
        if (request.clusterId() != data.member().getClusterId()) {
            responder.sendRefusal(call, RefusalReason.UNAVAILABLE);
        } else if (ages.hasWatchBeforeStart(request)) {
            responder.sendRefusal(call, RefusalReason.BAD_TOKEN);
        } else if (!responder.reserveMemory(call)) {
            responder.sendRefusal(call, RefusalReason.OVERLOADED);
        } else if (call.isWrite()) {
            ages.recordWrite(call);
            plainWrites.recordArrival(call);
            call.needsResend = !transitGuard.admitWrite(call);
            writeFlows.recordRequest(request.flowId());
            if (!writeContext.isLarge(call)) {
                largeWrites.recordSmallWrite(call.readNanos);
            }
            queueWrite(call, call.readNanos);
        } else if (call.isFresh()) {
            // It enters the queue once it has a read index, because only then does it cost anything.
            dispatchRead(call);
        } else {
            readQueue.submitCall(call, call.readNanos);
        }
    }

    public void handleRouteRequest(Peer sender) {
        transitGuard.measureClockOffset(sender, context.getNanoTime());
    }

    public void handleRouterTime(Peer router, PingReply reply) {
        transactionReporter.recordRouter(router);
        transitGuard.recordRoundTrip(router, reply.pingId(), reply.routerTimeMillis());
    }

    public void handlePing(Peer sender, Ping ping) {
        if (ping.abandonedCallId() != 0) {
            plainWrites.recordAbandonment(sender, ping.abandonedCallId());
        }
        sender.sendMessage(new PingReply(ping.pingId(), 0, announcedFloors.recordFloor(ping)));
    }

    public void startServing(Primary primary, ShardAccess access) {
        serving = new Serving(primary, new WriteExecutor(writeContext, data, primary, pendingReplies), access);
        expiredReads.setClock(serving.writes().getExpiryClock());
        heldCalls.requestRetry();
    }

    public void stopServing() {
        pendingReplies.refuseReplies();
        serving = null;
        expiredReads.setClock(null);
        isHoldingWrites = false;
    }

    /**
     * Links the code of a write's cache miss and starts its worker threads, once in a process. A primary whose own rows are
     * all cached would otherwise do so in the freeze of its first incoming move; see journal/fleet.md.
     */
    public void warmUpRowFetches(ShardState shard) {
        if (serving != null && !areRowFetchesWarm && !shard.isDamaged()) {
            areRowFetchesWarm = true;
            for (StorageRequest call : WarmUpCalls.createWrites(shard.getShardId())) {
                serving.writes().executeWithoutLogging(call, shard.getReplica());
            }
        }
    }

    /**
     * Executes a write that resembles {@code importedWrite} without logging it, until the code of a cache miss is compiled. That of
     * a primary without such writes of its own is too slow for a busy shard; see journal/cache-misses.md.
     */
    public void warmUpWritePath(ShardState shard, byte[] importedWrite) {
        if (serving != null
                && warmUpWriteCount < MAX_WARM_UP_WRITE_COUNT
                && importedWrite.length < AdmissionLimits.BULK_BYTES
                && !shard.isDamaged()
                && !shard.getReplica().mayHaveFormat1Rows()
                && shard.getReplica().getSizeBytes() > context.settings().rowCacheBytes() / 4
                && !writeContext.workers().isBusy(SizeClass.ORDINARY)) {
            warmUpWriteCount++;
            StorageRequest call = WarmUpCalls.createSimilarWrite(
                    ShardWrite.decodePayload(importedWrite),
                    context.clock().getReading().timeMillis());
            serving.writes().executeWithoutLogging(call, shard.getReplica());
        }
    }

    public WriteLatency getWriteLatency() {
        return pendingReplies.getLatency();
    }

    public WriteGate createGate(long maxThrottleWaitNanos, boolean mayRefuseWrites) {
        return new WriteGate(context, responder, this::dispatchCall, maxThrottleWaitNanos, mayRefuseWrites);
    }

    /** Makes new writes wait for a planned change of primary. A repeated call does not extend the wait. */
    public void holdWrites() {
        if (!isHoldingWrites()) {
            isHoldingWrites = true;
            holdDeadlineNanos = context.getNanoTime() + SWITCHOVER_HOLD_NANOS;
        }
    }

    public boolean isHoldingWrites() {
        isHoldingWrites = isHoldingWrites && context.getNanoTime() - holdDeadlineNanos < 0;
        return isHoldingWrites;
    }

    /** Dispatches the waiting requests again at the end of the event batch. */
    public void retryHeldCalls() {
        lockWaiters.handleShardChange();
        heldCalls.requestRetry();
    }

    public void handleRoleChange() {
        if (!hasReachablePrimary()) {
            confirmations.removeUnconfirmedCalls().forEach(call -> heldCalls.holdCall(call, RefusalReason.UNAVAILABLE));
        }
        heldCalls.requestRetry();
    }

    public void handleReadIndex(long batchId, long readIndex) {
        confirmations.handleReadIndex(batchId, readIndex);
    }

    public void handleCommit() {
        largeWrites.scheduleRelease();
        lockWaiters.requestRelease();
        writeQueue.resumeFlows();
        pendingReplies.sendCommittedReplies(data.state().getCommitIndex());
    }

    public void handleDisconnect(Peer peer) {
        ages.handleDisconnect(peer);
        plainWrites.handleDisconnect(peer);
        transitGuard.handleDisconnect(peer);
        transactionReporter.handleDisconnect(peer);
    }

    /** Returns the shard's unresolved transactions, if it has any and this node is its primary. */
    public Optional<TransactionReport> createTransactionReport(ShardState shard) {
        return serving == null ? Optional.empty() : transactionReporter.createReport(shard);
    }

    public void handleTick() {
        ages.handleTick();
        transitGuard.removeOldRefusals(context.getNanoTime());
        confirmations.handleTick();
        transactionReporter.sendReports(serving != null);
        reads.refuseExpiredDuplicates();
        duplicateWrites.removeExpired(context.getNanoTime()).forEach(call -> refuseCall(call, RefusalReason.EXPIRED));
    }

    @SuppressWarnings("ReferenceEquality")
    public void freeUnusedRows(ShardState shard) {
        Serving current = serving;
        if (current != null) {
            current.writes().maintainShard(shard, () -> serving == current && mayLogMaintenance(current, shard));
        }
    }

    /** Returns the time before which request records are freed, if this node is a serving primary. */
    public OptionalLong findRetentionStartMillis() {
        return serving == null
                ? OptionalLong.empty()
                : OptionalLong.of(serving.writes().getRetentionStartMillis());
    }

    /** Logs the changes that {@code cleanup} returns, unless the shard takes no such entry now. */
    @SuppressWarnings("ReferenceEquality")
    public void logCleanup(ShardState shard, Function<RecordReader, List<RowChange>> cleanup) {
        Serving current = serving;
        if (current != null
                && shard.getPhase() == ShardPhase.OWNED
                && context.space().getGroupLevel() != SpaceLevel.FULL) {
            current.writes()
                    .getMaintenance()
                    .logCleanup(shard, () -> serving == current && mayLogMaintenance(current, shard), cleanup);
        }
    }

    /** These entries pass no gate, so they stop once a move has appended its handoff. */
    private boolean mayLogMaintenance(Serving current, ShardState shard) {
        WriteGate gate = current.access().findGate(shard.getShardId());
        return shard.getPhase().isOwner()
                && (gate == null || !gate.isSwitching())
                && !shard.isSplitAppended()
                && shard.hasTwoCopies()
                && !isHoldingWrites()
                && !current.primary().isLogFull();
    }

    private void queueWrite(StorageRequest call, long nowNanos) {
        if (!duplicateWrites.tryJoinOriginal(call)) {
            writeQueue.submitCall(call, nowNanos);
        }
    }

    private void addSharedReply(StorageRequest duplicate, WriteResult result) {
        pendingReplies.addSharedReply(duplicate, result);
    }

    private void handleAnswer(StorageRequest call) {
        largeWrites.endStep(call);
        plainWrites.removeWrite(call);
        pendingReplies.discardReply(call);
    }

    private void dispatchCalls(List<StorageRequest> calls) {
        for (int i = 0; i < calls.size() && calls.size() > 1; i++) {
            DataRequest request = calls.get(i).request;
            ShardState shard = data.state().findShard(request.shardId());
            if (shard != null && shard.getPhase().hasStore()) {
                prefetcher.addCommand(shard.getReplica(), request.arguments());
            }
        }
        prefetcher.prefetchHeads();
        for (int i = 0; i < calls.size(); i++) {
            dispatchCall(calls.get(i));
        }
    }

    private void dispatchCall(StorageRequest call) {
        if (call.isWrite()) {
            dispatchWrite(call);
        } else if (call.isConfirmed) {
            call.isConfirmed = false;
            continueConfirmed(call);
        } else {
            dispatchRead(call);
        }
    }

    /** Checks the epoch and the shard's state, and logs the write, without an intervening wait. */
    private void dispatchWrite(StorageRequest call) {
        largeWrites.endStep(call);
        DataRequest request = call.request;
        ShardState shard = data.state().findShard(request.shardId());
        if (isMovedAway(shard, request)) {
            responder.sendRefusal(call, RefusalReason.STALE_ROUTE);
            return;
        } else if (serving == null) {
            refuseOrHoldOnNonPrimary(call);
            return;
        }
        boolean isActivating = serving.access().isActivating(request.shardId());
        if (shard == null || !(shard.getPhase().isOwner() || isActivating)) {
            heldCalls.holdCall(call, RefusalReason.UNAVAILABLE);
            return;
        }
        long generation = shard.getRoute().generation() + (isActivating ? 1 : 0);
        int epochOrder = request.generation() != generation
                ? Long.compare(request.generation(), generation)
                : Long.compare(request.term(), data.member().getTerm());
        WriteGate gate = serving.access().findGate(request.shardId());
        long nowNanos = context.getNanoTime();
        if (epochOrder < 0) {
            responder.sendRefusal(call, RefusalReason.STALE_ROUTE);
        } else if (request.isPlainWrite() && ages.hasStalled(call, nowNanos)) {
            responder.sendRefusal(call, RefusalReason.STALLED);
        } else if (plainWrites.mustRefuseWrite(call, nowNanos)) {
            responder.sendRefusal(call, RefusalReason.STALLED);
        } else if (call.needsResend) {
            // Unlike STALLED, this lets the router's own clock decide whether the write has stalled.
            responder.sendRefusal(call, RefusalReason.UNAVAILABLE);
        } else if (call.isExpired(nowNanos)) {
            responder.sendRefusal(call, RefusalReason.EXPIRED);
        } else if (epochOrder > 0 || isHoldingWrites() || shard.isSplitAppended()) {
            heldCalls.holdCall(call, RefusalReason.UNAVAILABLE);
        } else if (shard.isSequenceLost(request.tokenSequence())) {
            responder.sendRefusal(call, RefusalReason.BAD_TOKEN);
        } else if (FoldedSequences.getRequiredSequence(request.tokenSequence())
                > (shard.getRestartSequence() == 0 ? shard.getReplica().getAppendedSequence() : shard.getSequence())) {
            // A restart skip refuses tokens only once it has committed.
            confirmations.addCall(call);
        } else if (context.space().getLevel() == SpaceLevel.FULL
                && context.space().getGroupLevel() != SpaceLevel.FULL) {
            // Both followers have space, so the coordinator is about to switch over.
            heldCalls.holdCall(call, RefusalReason.UNAVAILABLE);
        } else if (!shard.hasTwoCopies() || data.member().isShardContested(shard.getShardId())) {
            heldCalls.holdCall(call, RefusalReason.DAMAGED);
        } else if (serving.primary().isLogFull() || data.replicas().isTailAbove(1) || pendingReplies.isFull()) {
            heldCalls.holdCall(call, RefusalReason.OVERLOADED);
        } else if (lockWaiters.deferPrepare(call, shard) || (isLargeStepDue(call) && !largeWrites.beginStep(call))) {
            return;
        } else if (gate == null
                || gate.admitCall(
                        call, writeContext.isLarge(call), serving.primary().getUncommittedBytes())) {
            serving.writes().executeWrite(call, shard);
            lockWaiters.handleWrite(call);
            if (isActivating) {
                // The write has waited for the handoff already.
                serving.primary().expediteFlush();
            }
        }
    }

    /** A result from a worker thread ends a step. It is valid only in this event, so it cannot wait. */
    private boolean isLargeStepDue(StorageRequest call) {
        return writeContext.isLarge(call) && (call.operation == null || call.operation.getResult() == null);
    }

    /** A job with a thousand uncommitted writes would make each commit, and so each player's write, several times slower. */
    private boolean isWriteFlowPaused(int flowId) {
        return writeFlows.isDominant(flowId)
                && serving != null
                && pendingReplies.getReplyCount()
                        >= Math.max(WRITE_BATCH_SIZE, serving.primary().getCommitLatencyNanos() / WRITE_COST_NANOS)
                && context.environment().getUtilization() > MIN_PACING_UTILIZATION;
    }

    private Backlog measureBacklog() {
        if (serving == null) {
            return Backlog.NONE;
        } else if (data.replicas().isTailAbove(0.5)) {
            return Backlog.UNAPPLIED;
        }
        return serving.primary().getUncommittedBytes()
                        >= 2L * context.settings().getChunkBytes()
                ? Backlog.UNCOMMITTED
                : Backlog.NONE;
    }

    private void refuseCall(StorageRequest call, RefusalReason reason) {
        responder.sendRefusal(call, reason);
    }

    /** A follower names its primary, unless that primary is gone or older than the router's; then a new one is near. */
    private void refuseOrHoldOnNonPrimary(StorageRequest call) {
        if (!data.member().hasJoined()) {
            responder.sendRefusal(call, RefusalReason.UNAVAILABLE);
        } else if (roles.getRole() instanceof Follower
                && hasReachablePrimary()
                && call.request.term() <= data.member().getTerm()) {
            responder.sendRefusal(call, RefusalReason.STALE_ROUTE);
        } else {
            heldCalls.holdCall(call, RefusalReason.UNAVAILABLE);
        }
    }

    private void dispatchRead(StorageRequest call) {
        DataRequest request = call.request;
        ShardState shard = data.state().findShard(request.shardId());
        Role role = roles.getRole();
        call.floorSequence = Math.max(request.floorSequence(), announcedFloors.getFloor(request.shardId()));
        if (isMovedAway(shard, request)) {
            responder.sendRefusal(call, RefusalReason.STALE_ROUTE);
        } else if (!roles.isReadable()) {
            responder.sendRefusal(call, RefusalReason.UNAVAILABLE);
        } else if (role instanceof Primary && context.environment().getUtilization() > PRIMARY_READ_UTILIZATION) {
            responder.sendRefusal(call, RefusalReason.OVERLOADED);
        } else if (!call.isFresh()
                && shard != null
                && shard.getPhase().hasStore()
                && hasReachedToken(shard, request)
                && shard.getReplica().getCommittedSequence() >= call.floorSequence) {
            executeRead(call, shard);
        } else if (!hasReachablePrimary()) {
            heldCalls.holdCall(call, RefusalReason.UNAVAILABLE);
        } else if (role instanceof Follower follower && follower.isBehind()) {
            responder.sendRefusal(call, RefusalReason.BEHIND);
        } else {
            confirmations.addCall(call);
        }
    }

    private void queueConfirmed(StorageRequest call) {
        if (!call.isWrite()) {
            call.isConfirmed = true;
            call.hasReadIndex = true;
            readQueue.submitCall(call, context.getNanoTime());
        } else if (!pendingReplies.sendConfirmedReply(call)) {
            continueConfirmed(call);
        }
    }

    /** Continues a request once the committed state includes everything acknowledged before the request arrived. */
    private void continueConfirmed(StorageRequest call) {
        DataRequest request = call.request;
        ShardState shard = data.state().findShard(request.shardId());
        if (isMovedAway(shard, request)) {
            responder.sendRefusal(call, RefusalReason.STALE_ROUTE);
        } else if (shard == null || !shard.getPhase().isOwner() || !roles.isReadable()) {
            heldCalls.holdCall(call, RefusalReason.UNAVAILABLE);
        } else if (!hasReachedToken(shard, request)) {
            responder.sendRefusal(call, RefusalReason.BAD_TOKEN);
        } else if (call.isWrite()) {
            dispatchWrite(call);
        } else {
            executeRead(call, shard);
        }
    }

    private void executeRead(StorageRequest call, ShardState shard) {
        if (InternalCommands.isPoolRead(call.request.arguments())) {
            responder.sendReply(call, data.state().getPools().encodeReply(), shard.getSequence(), false);
        } else if (shard.isSequenceLost(call.request.tokenSequence())) {
            responder.sendRefusal(call, RefusalReason.BAD_TOKEN);
        } else if (shard.isDamaged() || shard.isDisputed() || data.member().isShardContested(shard.getShardId())) {
            responder.sendRefusal(call, RefusalReason.DAMAGED);
        } else {
            reads.executeRead(call, shard);
        }
    }

    private boolean hasReachablePrimary() {
        Role role = roles.getRole();
        return role != null && !(role instanceof Follower follower && follower.isPrimaryDisconnected());
    }

    /** A copied store may be ahead of the log, but only the log tells whether a forced recovery has skipped the token. */
    private static boolean hasReachedToken(ShardState shard, DataRequest request) {
        return shard.getSequence() >= FoldedSequences.getRequiredSequence(request.tokenSequence());
    }

    /** Returns whether the node knows another owner, of a generation at least as new as the router's. */
    private static boolean isMovedAway(@Nullable ShardState shard, DataRequest request) {
        return shard != null && !shard.getPhase().isOwner() && shard.getRoute().generation() >= request.generation();
    }
}
