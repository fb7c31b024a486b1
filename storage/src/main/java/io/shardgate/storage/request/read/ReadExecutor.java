package io.shardgate.storage.request.read;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static io.shardgate.protocol.admission.AdmissionLimits.TIME_SLICE_NANOS;
import static java.util.Objects.requireNonNull;

import io.shardgate.commands.CommandEngine;
import io.shardgate.commands.ReadResult;
import io.shardgate.commands.keyspace.ExecutionContext;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Metrics;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.protocol.admission.TrafficClass;
import io.shardgate.protocol.command.Arguments;
import io.shardgate.protocol.command.InternalCommands;
import io.shardgate.storage.replication.Primary;
import io.shardgate.storage.replication.RoleManager;
import io.shardgate.storage.request.call.DuplicateRequests;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.request.queue.SizeClass;
import io.shardgate.storage.request.queue.WorkerQueues;
import io.shardgate.storage.request.transaction.KeyLockWaiters;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.CommandTimer;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreView;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers reads that have passed their checks, on the event loop if their records are cached. */
public final class ReadExecutor {
    /** A read with more arguments looks up too many keys or fields for the event loop. */
    private static final int MAX_EVENT_LOOP_REQUEST_BYTES = 64 << 10;
    /** Decoding each field of a page takes several times as long as copying the page. */
    private static final int MAX_DECODED_READ_BYTES = StoreView.MAX_PLAYER_BYTES / 8;
    /** A larger reply waits until the router has received the earlier ones. */
    private static final int MAX_UNWRITABLE_READ_BYTES = 96 << 10;

    /** The waiting scans divide this many keys among them, so more connections get shorter pages instead of timeouts. */
    private static final int SCAN_ROUND_KEY_COUNT = 80_000;

    /** A read that has passed its checks on {@code replica}, and may get any result of it from {@code minSequence} on. */
    record JoinedRead(ShardState shard, ShardReplica replica, long minSequence) {}

    private final Environment environment;
    private final CommandEngine engine;
    private final Responder responder;
    private final RoleManager roles;
    private final WorkerQueues workers;
    private final ExpiredReads expiredReads;
    private final KeyLockWaiters lockWaiters;
    private final SlowReadResults slowResults;
    private final DuplicateRequests duplicateReads;
    private final ArrayDeque<Runnable> finishedBulkReads = new ArrayDeque<>();
    private final CoalescedTask bulkReplyTask;
    private final LongConsumer readCounter;
    private final LongConsumer primaryReadCounter;
    private final LongConsumer workerReadCounter;

    /** Since when a finished bulk read has waited for the next slice. */
    private long bulkWaitStartNanos;

    public ReadExecutor(
            NodeContext context,
            CommandEngine engine,
            Responder responder,
            RoleManager roles,
            WorkerQueues workers,
            ExpiredReads expiredReads,
            KeyLockWaiters lockWaiters) {
        this.lockWaiters = lockWaiters;
        this.expiredReads = expiredReads;
        this.environment = context.environment();
        this.workers = workers;
        this.slowResults = new SlowReadResults(environment);
        this.bulkReplyTask = new CoalescedTask(environment, this::finishBulkReads);
        this.engine = engine;
        this.responder = responder;
        this.roles = roles;
        Metrics metrics = context.getMetrics();
        duplicateReads = new DuplicateRequests(metrics, "read");
        readCounter = metrics.createCounter("shardgate_reads_total", "Client reads that this node answered");
        primaryReadCounter = metrics.createCounter("shardgate_primary_reads_total", "Client reads answered as primary");
        workerReadCounter = metrics.createCounter("shardgate_worker_reads_total", "Reads that ran on a worker thread");
    }

    public void refuseExpiredDuplicates() {
        for (StorageRequest duplicate : duplicateReads.removeExpired(environment.getNanoTime())) {
            responder.sendRefusal(duplicate, RefusalReason.EXPIRED);
            requireNonNull(((ReadCall) duplicate).joinedRead).replica.releaseStore();
        }
    }

    /** Reads the shard as it is committed now. */
    public void executeRead(ReadCall call, ShardState shard) {
        if (call.requiredSequence == NO_SEQUENCE) {
            call.requiredSequence = call.isFresh()
                    ? shard.getReplica().getCommittedSequence()
                    : Math.max(call.floorSequence, call.request.tokenSequence());
        }
        executeRead(call, shard, shard.getReplica());
    }

    private void executeRead(ReadCall call, ShardState shard, ShardReplica replica) {
        byte[][] arguments = call.request.arguments();
        if (isCommand(arguments, "SHARDSCAN")) {
            submitToWorker(call, shard, replica, SizeClass.SCAN, null);
        } else if (call.requestBytes > MAX_EVENT_LOOP_REQUEST_BYTES) {
            joinOrSubmit(call, shard, replica, SizeClass.findClass(call.requestBytes), null);
        } else {
            CacheMissException miss = readFromCache(call, shard, replica);
            if (miss != null) {
                boolean isBulk = TrafficClass.BULK.includesFlow(call.request.flowId());
                joinOrSubmit(call, shard, replica, isBulk ? SizeClass.BULK_READ : SizeClass.ORDINARY, miss);
            }
        }
    }

    private void joinOrSubmit(
            ReadCall call,
            ShardState shard,
            ShardReplica replica,
            SizeClass sizeClass,
            @Nullable CacheMissException miss) {
        if (!duplicateReads.tryJoinOriginal(call)) {
            submitToWorker(call, shard, replica, sizeClass, miss);
            return;
        }
        // The committed sequence covers the read index of a fresh read.
        long minSequence = call.isFresh()
                ? replica.getCommittedSequence()
                : Math.max(call.request.tokenSequence(), call.floorSequence);
        replica.retainStore();
        call.joinedRead = new JoinedRead(shard, replica, minSequence);
    }

    /** Passes {@code result}, which is of {@code replica} at {@code sequence}, to the reads that wait for {@code call} and may see it. The others run again. */
    private void releaseDuplicates(ReadCall call, ShardReplica replica, long sequence, @Nullable ReadResult result) {
        for (StorageRequest joinedCall : duplicateReads.removeOriginal(call)) {
            ReadCall duplicate = (ReadCall) joinedCall;
            JoinedRead joined = requireNonNull(duplicate.joinedRead);
            if (result != null
                    && replica.equals(joined.replica)
                    && sequence >= joined.minSequence
                    && (duplicate.router.isWritable() || result.reply().length <= MAX_UNWRITABLE_READ_BYTES)) {
                sendResult(duplicate, joined.shard, replica, sequence, result);
            } else if (joined.replica.isDamaged()) {
                responder.sendRefusal(duplicate, RefusalReason.DAMAGED);
            } else {
                executeRead(duplicate, joined.shard, joined.replica);
            }
            joined.replica.releaseStore();
        }
    }

    private void refuseRead(ReadCall call, ShardReplica replica, RefusalReason reason) {
        responder.sendRefusal(call, reason);
        releaseDuplicates(call, replica, 0, null);
    }

    /** Returns null if the read is answered. */
    private @Nullable CacheMissException readFromCache(ReadCall call, ShardState shard, ShardReplica replica) {
        byte[][] arguments = call.request.arguments();
        long maxBytes = !call.router.isWritable()
                ? MAX_UNWRITABLE_READ_BYTES
                : isCommand(arguments, "HSCAN") || isCommand(arguments, "HKEYS") || isCommand(arguments, "HVALS")
                        ? MAX_DECODED_READ_BYTES
                        : StoreView.MAX_PLAYER_BYTES;
        try {
            ReadResult result = engine.executeRead(
                    replica.createCommittedReader(maxBytes),
                    arguments,
                    expiredReads.createContext(call),
                    call.requiredSequence);
            sendResult(call, shard, replica, replica.getCommittedSequence(), result);
            return null;
        } catch (CacheMissException miss) {
            return miss;
        }
    }

    /** A read that has to wait sees a later committed state of the same replica, which passes the same checks. */
    private void submitToWorker(
            ReadCall call,
            ShardState shard,
            ShardReplica replica,
            SizeClass sizeClass,
            @Nullable CacheMissException miss) {
        // Another command may cache the records while this one waits.
        boolean retriesCache = miss != null && (workers.isBusy(sizeClass) || !call.router.isWritable());
        replica.retainStore();
        Consumer<WorkerQueues.Permit> start = permit -> {
            call.transitionTo(RequestPhase.DISPATCHING);
            SlowReadResults.RetainedResult retained = slowResults.findResult(call, replica);
            if (retained != null && retained.result().reply().length > sizeClass.maxBytes) {
                // The classes also bound the replies in a connection's send buffer.
                submitToWorker(call, shard, replica, sizeClass.getNextClass(), miss);
                permit.releasePermit(0);
            } else if (retained != null) {
                sendResult(call, shard, replica, retained.sequence(), retained.result());
                permit.releasePermit(retained.result().reply().length);
            } else if (retriesCache && !replica.isDamaged() && readFromCache(call, shard, replica) == null) {
                permit.releasePermit(0);
            } else {
                readOnWorker(call, shard, replica, permit, miss);
            }
            replica.releaseStore();
        };
        workers.submitTask(call, sizeClass, start, reason -> {
            refuseRead(call, replica, reason);
            replica.releaseStore();
        });
    }

    private void readOnWorker(
            ReadCall call,
            ShardState shard,
            ShardReplica replica,
            WorkerQueues.Permit permit,
            @Nullable CacheMissException miss) {
        call.transitionTo(RequestPhase.ON_WORKER);
        workerReadCounter.accept(1);
        byte[][] arguments = permit.sizeClass == SizeClass.SCAN
                ? InternalCommands.limitScanCount(
                        call.request.arguments(), SCAN_ROUND_KEY_COUNT / (1L + workers.getWaitingCount(SizeClass.SCAN)))
                : call.request.arguments();
        // A job that pages through hashes reads each page once, so caching them would only evict other records.
        boolean isCaching = !isCommand(arguments, "HSCAN");
        StoreView view = replica.openCommittedView(permit.sizeClass.maxBytes);
        if (isCaching && miss != null) {
            view.enablePrefetching(miss);
        }
        CommandTimer timer = new CommandTimer(environment, permit.sizeClass.maxCpuNanos);
        ExecutionContext context = expiredReads.createContext(call);
        Supplier<ReadResult> read = () -> engine.executeRead(view, arguments, context, call.requiredSequence);
        Consumer<Optional<ReadResult>> finishRead = result -> {
            call.transitionTo(RequestPhase.DISPATCHING);
            if (result.isPresent()) {
                // The reply of a watch is the sequence itself, which changes without its rows.
                if (!isCommand(arguments, "SHARDWATCH")) {
                    slowResults.offerResult(call, replica, view, result.get());
                }
                sendResult(call, shard, replica, view.getSequence(), result.get());
            } else if (replica.isDamaged()) {
                refuseRead(call, replica, RefusalReason.DAMAGED);
            } else {
                call.recordProgress(environment.getNanoTime());
                submitToWorker(call, shard, replica, permit.sizeClass.getNextClass(), miss);
            }
            if (result.isPresent() && isCaching && view.getReadBytes() <= StoreView.MAX_ORDINARY_BYTES) {
                view.cacheRecordsAndClose(() -> permit.releasePermit(view.getReadBytes()));
            } else {
                view.closeView();
                permit.releasePermit(view.getReadBytes());
            }
        };
        if (permit.sizeClass != SizeClass.BULK_READ) {
            view.runCommand(WorkerLane.READ, timer, read, finishRead);
            return;
        }
        view.runCommand(WorkerLane.BULK_READ, timer, read, result -> {
            bulkWaitStartNanos = finishedBulkReads.isEmpty() ? environment.getNanoTime() : bulkWaitStartNanos;
            finishedBulkReads.add(() -> finishRead.accept(result.filter(_ -> !replica.isDamaged())));
            bulkReplyTask.scheduleRun(0);
        });
    }

    /**
     * Sending and caching one player takes as long as dozens of small requests, so the sockets are read again after a few. Those get as much
     * time as the rest of the iteration took, so that a busy event loop does not starve them.
     */
    private void finishBulkReads() {
        long startNanos = environment.getNanoTime();
        long sliceNanos = Math.clamp(startNanos - bulkWaitStartNanos, TIME_SLICE_NANOS / 4, TIME_SLICE_NANOS);
        do {
            finishedBulkReads.remove().run();
            bulkWaitStartNanos = environment.getNanoTime();
        } while (!finishedBulkReads.isEmpty() && bulkWaitStartNanos - startNanos < sliceNanos);
        if (!finishedBulkReads.isEmpty()) {
            bulkReplyTask.scheduleRun(0);
        }
    }

    private static boolean isCommand(byte[][] arguments, String name) {
        return arguments.length > 0 && Arguments.isKeyword(arguments[0], name);
    }

    private void sendResult(ReadCall call, ShardState shard, ShardReplica replica, long sequence, ReadResult result) {
        if (result.blockingLock() != null) {
            if (call.wasBlocked && call.isOvertakenBy(result.blockingLock()) && !(roles.getRole() instanceof Primary)) {
                // Only a primary can make further transactions wait for this read.
                responder.sendRefusal(call, RefusalReason.LOCKED);
            } else {
                boolean isReserving = result.needsSeveralKeys() && roles.getRole() instanceof Primary;
                // The round trip of another read index would end the reservation before the read runs.
                call.isConfirmed |= isReserving && call.isFresh();
                lockWaiters.addWaiter(call, result.blockingLock(), isReserving);
            }
            releaseDuplicates(call, replica, sequence, null);
            return;
        } else if (expiredReads.interceptResult(call, result)) {
            slowResults.discardResult(result);
            releaseDuplicates(call, replica, sequence, null);
            return;
        }
        call.transactionSequence = replica.getTransactions().getLastSequence();
        readCounter.accept(1);
        if (roles.getRole() instanceof Primary) {
            primaryReadCounter.accept(1);
        }
        shard.countReads(1, result.scannedKeyCount());
        long entry = call.isFresh() ? sequence : Math.max(call.request.tokenSequence(), result.observedSequence());
        responder.sendReply(call, result.reply(), entry, false);
        releaseDuplicates(call, replica, sequence, result.isShareable() ? result : null);
    }
}
