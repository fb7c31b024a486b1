package io.shardgate.storage.request;

import static io.shardgate.storage.runtime.NodeContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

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
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.call.DuplicateRequests;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.maintenance.PrimaryMaintenance;
import io.shardgate.storage.request.queue.AdmissionQueue;
import io.shardgate.storage.request.queue.DominantFlow;
import io.shardgate.storage.request.queue.HeldCalls;
import io.shardgate.storage.request.queue.LargeWriteWindow;
import io.shardgate.storage.request.queue.LargeWriteWindow.Backlog;
import io.shardgate.storage.request.queue.ReadConfirmations;
import io.shardgate.storage.request.queue.WorkerQueues;
import io.shardgate.storage.request.read.AnnouncedFloors;
import io.shardgate.storage.request.read.ExpiredReads;
import io.shardgate.storage.request.read.ReadCall;
import io.shardgate.storage.request.read.ReadExecutor;
import io.shardgate.storage.request.stall.RequestAges;
import io.shardgate.storage.request.stall.TransitGuard;
import io.shardgate.storage.request.stall.UnloggedPlainWrites;
import io.shardgate.storage.request.transaction.KeyLockWaiters;
import io.shardgate.storage.request.transaction.TransactionReporter;
import io.shardgate.storage.request.write.PendingReplies;
import io.shardgate.storage.request.write.WriteCall;
import io.shardgate.storage.request.write.WriteContext;
import io.shardgate.storage.request.write.WriteExecutor;
import io.shardgate.storage.request.write.WriteLatency;
import io.shardgate.storage.request.write.WriteLocks;
import io.shardgate.storage.request.write.WriteMetrics;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.runtime.StorageSettings;
import io.shardgate.storage.shard.HeadPrefetcher;
import io.shardgate.storage.state.MemberData;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes each router request between the node's queues and executors, as the {@link DispatchRules} decide. */
public final class RequestHandler {
    // Each batch takes about 1 ms. A commit spans several, and a move waits for commits of less than 7.5 ms.
    private static final int READ_BATCH_SIZE = 256;
    private static final int WRITE_BATCH_SIZE = 64;

    /** About what a small write costs the members between its append and its commit. */
    private static final long WRITE_COST_NANOS = 12_000;

    /** Below this utilization, commits are not slow because of their size. */
    private static final double MIN_PACING_UTILIZATION = 0.25;

    private static final long SWITCHOVER_HOLD_NANOS = PrepareSwitchover.HOLD_MILLIS * MILLISECOND;

    /** The parts that exist while this node is a serving primary. */
    private record Serving(Primary primary, WriteExecutor writes, PrimaryMaintenance maintenance, ShardAccess access) {}

    private final NodeContext context;
    private final MemberData data;
    private final DispatchRules rules;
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
    private long executedWriteCount;
    private boolean isHoldingWrites;
    private long holdDeadlineNanos;

    public RequestHandler(NodeContext context, MemberData data, RoleManager roles) {
        this.context = context;
        this.data = data;
        this.announcedFloors = new AnnouncedFloors(data);
        this.ages = new RequestAges(context.environment());
        StorageSettings settings = context.settings();
        CommandEngine engine = new CommandEngine(
                settings.requestIdRetentionMillis(),
                new LayoutLimits(settings.getPageBytes(), settings.getChunkBytes()));
        this.largeWrites = new LargeWriteWindow(
                context.environment(),
                settings.getChunkBytes(),
                new GroupBacklog(),
                this::dispatchCall,
                this::refuseCall);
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
                this::dispatchCall);
        this.pendingReplies = new PendingReplies(
                context.environment(),
                responder,
                plainWrites,
                confirmations,
                context.settings().tailBytes());
        this.rules = new DispatchRules(context, data, roles, ages, plainWrites, pendingReplies);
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
        StorageRequest call =
                request.requestId() != null ? new WriteCall(router, request) : new ReadCall(router, request);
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
            executedWriteCount++;
            ages.recordWrite(call);
            plainWrites.recordArrival(call);
            call.needsResend = !transitGuard.admitWrite(call);
            writeFlows.recordRequest(StorageRequest.getClientFlowId(request.flowId()));
            if (!writeContext.isLarge(call)) {
                largeWrites.recordSmallWrite(call.readNanos);
            }
            queueWrite(call, call.readNanos);
        } else if (call.isFresh()) {
            // It enters the queue once it has a read index, because only then does it cost anything.
            dispatchCall(call);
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
        WriteExecutor writes = new WriteExecutor(writeContext, data, primary, pendingReplies);
        PrimaryMaintenance maintenance =
                new PrimaryMaintenance(writeContext, data, writes, shard -> mayLogMaintenance(writes, shard));
        serving = new Serving(primary, writes, maintenance, access);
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
     * Executes a copy of a write on a shard that is being imported, and answers {@code client}. The copy
     * joins no resend of a real write, which would share its reply.
     */
    public void rehearseWrite(Peer client, DataRequest request) {
        WriteCall call = new WriteCall(client, request);
        call.isRehearsal = true;
        call.recordArrival(context.getNanoTime());
        executedWriteCount++;
        if (responder.reserveMemory(call)) {
            writeQueue.submitCall(call, call.readNanos);
        } else {
            responder.sendRefusal(call, RefusalReason.OVERLOADED);
        }
    }

    /** Returns the number of writes and rehearsals that this member has received since its start. */
    public long getExecutedWriteCount() {
        return executedWriteCount;
    }

    public WriteLatency getWriteLatency() {
        return pendingReplies.getLatency();
    }

    /** {@code writeListener} gets each small write once. */
    public WriteGate createGate(
            long maxThrottleWaitNanos, boolean mayRefuseWrites, Consumer<DataRequest> writeListener) {
        return new WriteGate(
                context, responder, this::dispatchCall, maxThrottleWaitNanos, mayRefuseWrites, writeListener);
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
        if (!rules.hasReachablePrimary()) {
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

    public void freeUnusedRows(ShardState shard) {
        if (serving != null) {
            serving.maintenance().maintainShard(shard);
        }
    }

    /** Returns the time before which request records are freed, if this node is a serving primary. */
    public OptionalLong findRetentionStartMillis() {
        return serving == null
                ? OptionalLong.empty()
                : OptionalLong.of(serving.maintenance().getRetentionStartMillis());
    }

    /** Logs the changes that {@code cleanup} returns, unless the shard takes no such entry now. */
    public void logCleanup(ShardState shard, Function<RecordReader, List<RowChange>> cleanup) {
        if (serving != null) {
            serving.maintenance().logCleanup(shard, cleanup);
        }
    }

    /** These entries pass no gate, so they stop once a move has appended its handoff. {@code writes} identifies their term. */
    private boolean mayLogMaintenance(WriteExecutor writes, ShardState shard) {
        Serving current = serving;
        if (current == null || !current.writes().equals(writes)) {
            return false;
        }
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
        if (call instanceof WriteCall write) {
            write.releaseChunks();
        }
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
        call.transitionTo(RequestPhase.DISPATCHING);
        if (call instanceof WriteCall write) {
            dispatchWrite(write);
        } else {
            dispatchRead((ReadCall) call);
        }
    }

    /** Checks the epoch and the shard's state, and logs the write, without an intervening wait. */
    private void dispatchWrite(WriteCall call) {
        largeWrites.endStep(call);
        ShardState shard = data.state().findShard(call.getShardId());
        Serving current = serving;
        if (call.isRehearsal) {
            if (current != null && shard != null && shard.getPhase() == ShardPhase.IMPORTING && !shard.isDamaged()) {
                current.writes().rehearseWrite(call, shard.getReplica());
            } else {
                responder.sendRefusal(call, RefusalReason.UNAVAILABLE);
            }
            return;
        } else if (current == null) {
            applyDecision(call, rules.decideWriteOnNonPrimary(call, shard));
            return;
        }
        boolean isActivating = current.access().isActivating(call.getShardId());
        if (applyDecision(call, rules.decideWrite(call, shard, current.primary(), isActivating, isHoldingWrites()))
                && admitWrite(call, requireNonNull(shard), current)) {
            current.writes().executeWrite(call, shard);
            lockWaiters.handleWrite(call);
            if (isActivating) {
                // The write has waited for the handoff already.
                current.primary().expediteFlush();
            }
        }
    }

    /** Returns false if a reservation, the window of large writes or a move's gate has taken the write over. */
    private boolean admitWrite(WriteCall call, ShardState shard, Serving current) {
        boolean isLarge = writeContext.isLarge(call);
        if (lockWaiters.deferPrepare(call, shard)
                || (isLarge && !call.hasWorkerResult() && !largeWrites.beginStep(call))) {
            return false;
        }
        WriteGate gate = current.access().findGate(call.getShardId());
        return gate == null || gate.admitCall(call, isLarge, current.primary().getUncommittedBytes());
    }

    private void dispatchRead(ReadCall call) {
        DataRequest request = call.request;
        ShardState shard = data.state().findShard(request.shardId());
        boolean isConfirmed = call.isConfirmed;
        call.isConfirmed = false;
        if (!isConfirmed) {
            call.floorSequence = Math.max(request.floorSequence(), announcedFloors.getFloor(request.shardId()));
        }
        if (applyDecision(call, isConfirmed ? rules.decideConfirmed(call, shard) : rules.decideRead(call, shard))) {
            executeRead(call, requireNonNull(shard));
        }
    }

    private void executeRead(ReadCall call, ShardState shard) {
        if (InternalCommands.isPoolRead(call.request.arguments())) {
            responder.sendReply(call, data.state().getPools().encodeReply(), shard.getSequence(), false);
        } else {
            reads.executeRead(call, shard);
        }
    }

    private void queueConfirmed(StorageRequest call) {
        if (call instanceof ReadCall read) {
            read.isConfirmed = true;
            read.hasReadIndex = true;
            readQueue.submitCall(call, context.getNanoTime());
        } else if (!pendingReplies.sendConfirmedReply(call)
                && applyDecision(call, rules.decideConfirmed(call, data.state().findShard(call.getShardId())))) {
            dispatchCall(call);
        }
    }

    /** Returns true if the caller must execute {@code call}. */
    private boolean applyDecision(StorageRequest call, Decision decision) {
        // A pattern switch would search its cases through a method handle for each request.
        if (decision instanceof Decision.Refuse refuse) {
            responder.sendRefusal(call, refuse.reason());
        } else if (decision instanceof Decision.Hold hold) {
            heldCalls.holdCall(call, hold.reason());
        } else if (decision instanceof Decision.Confirm) {
            confirmations.addCall(call);
        }
        return decision instanceof Decision.Execute;
    }

    /** A job with a thousand uncommitted writes would make each commit, and so each player's write, several times slower. */
    private boolean isWriteFlowPaused(int queueId) {
        return writeFlows.isDominant(StorageRequest.getClientFlowId(queueId))
                && serving != null
                && pendingReplies.getReplyCount()
                        >= Math.max(WRITE_BATCH_SIZE, serving.primary().getCommitLatencyNanos() / WRITE_COST_NANOS)
                && context.environment().getUtilization() > MIN_PACING_UTILIZATION;
    }

    private void refuseCall(StorageRequest call, RefusalReason reason) {
        responder.sendRefusal(call, reason);
    }

    private final class GroupBacklog implements Backlog {
        @Override
        public long getUncommittedBytes() {
            return serving == null ? 0 : serving.primary().getUncommittedBytes();
        }

        @Override
        public boolean areStoresBehind() {
            return serving != null && data.replicas().isTailAbove(0.5);
        }
    }
}
