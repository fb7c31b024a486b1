package io.shardgate.storage.request.transaction;

import io.shardgate.commands.WriteRequest;
import io.shardgate.commands.keyspace.KeyLock;
import io.shardgate.commands.transaction.TransactionRows;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Peer;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.protocol.command.CommitCommands;
import io.shardgate.storage.request.call.RequestPhase;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import io.shardgate.storage.runtime.NodeContext;
import io.shardgate.storage.shard.CacheMissException;
import io.shardgate.storage.shard.ShardReplica;
import io.shardgate.storage.shard.StoreView;
import io.shardgate.storage.state.GroupState;
import io.shardgate.storage.state.ShardPhase;
import io.shardgate.storage.state.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for the key lock of a transaction. Invariant: a cycle of waits ends, because a request whose transaction holds
 * other locks waits only briefly for one lock of an older transaction, and then aborts its attempt. Safety does not depend on this class.
 *
 * <p>Transactions that lock two keys in turn would starve a request for both, so such a waiter <em>reserves</em> its slot: a prepare command that
 * arrives later waits for the same lock. That is an ordinary wait, to which the invariant applies. An overdue lock has no reservations, because its home may be down.
 */
public final class KeyLockWaiters {
    /** Well below a router's smallest limit on its unanswered writes. Further requests wait in their routers. */
    private static final int MAX_WAITER_COUNT = 32;

    /** Without a deadlock, a lock is usually released within this time, so contention alone aborts few attempts. */
    private static final long CHECK_INTERVAL_NANOS = 10 * NodeContext.MILLISECOND;

    /** A vote that misses its deadline leaves its lock until the intent is reported, which costs a hundred other transactions their turn. */
    private static final long MIN_VOTING_NANOS = 50 * NodeContext.MILLISECOND;

    private record LockId(int shardId, long prepareSequence) {}

    private enum Reason {
        BLOCKED,
        /** The request is blocked, and reserves its slot. */
        RESERVING,
        /** The prepare command waits behind a reservation. */
        DEFERRED
    }

    private record Waiter(StorageRequest call, long rank, Reason reason) {
        Reservation createReservation() {
            return new Reservation(rank, call.readNanos - call.earlierReservationNanos);
        }
    }

    private record Reservation(long rank, long arrivalNanos) {
        /** Only earlier arrivals count, so that continuing reservations cannot starve {@code prepare}. */
        boolean precedes(StorageRequest prepare) {
            return rank <= prepare.getWriteRequest().getWaitRank() && arrivalNanos - prepare.readNanos < 0;
        }
    }

    private static final class WaitQueue {
        final LockId lockId;
        final KeyLock lock;
        final int slot;
        final long startNanos;

        /** They ascend by rank. */
        final List<Waiter> waiters = new ArrayList<>();

        /** That of a waiter which was refused for the length of its wait. Its router sends it again. */
        @Nullable
        Reservation leftReservation;

        /** When the lock's intent exceeds its timeout, once that was looked up. */
        OptionalLong overdueNanos = OptionalLong.empty();

        WaitQueue(LockId lockId, KeyLock lock, long startNanos) {
            this.lockId = lockId;
            this.lock = lock;
            this.startNanos = startNanos;
            slot = lock.computeSlot();
        }
    }

    private final NodeContext context;
    private final GroupState state;
    private final Responder responder;
    private final Consumer<StorageRequest> dispatcher;
    private final CoalescedTask releaseTask;
    private final CoalescedTask checkTask;
    private final LongConsumer waitCounter;
    private final Map<LockId, WaitQueue> queuesByLockId = new LinkedHashMap<>();

    public KeyLockWaiters(
            NodeContext context, GroupState state, Responder responder, Consumer<StorageRequest> dispatcher) {
        this.context = context;
        this.state = state;
        this.responder = responder;
        this.dispatcher = dispatcher;
        releaseTask = new CoalescedTask(context.environment(), () -> releaseWaiters(false));
        checkTask = new CoalescedTask(context.environment(), this::checkWaiters);
        waitCounter = context.getMetrics()
                .createCounter(
                        "shardgate_key_lock_waits_total", "Waits of requests for a key that a transaction has locked");
    }

    /** Dispatches {@code call} again when {@code lock} is released, or refuses it. */
    public void addWaiter(StorageRequest call, KeyLock lock, boolean isReserving) {
        waitCounter.accept(1);
        addWaiter(call, lock, isReserving ? Reason.RESERVING : Reason.BLOCKED);
    }

    /** Returns false unless the write {@code call} is a prepare command that a reservation has made wait or yield. */
    public boolean deferPrepare(StorageRequest call, ShardState shard) {
        WriteRequest request = call.getWriteRequest();
        if (queuesByLockId.isEmpty() || !request.isPrepare()) {
            return false;
        }
        int slot = request.estimateSlot();
        for (WaitQueue queue : queuesByLockId.values()) {
            if (queue.slot == slot && queue.lockId.shardId == call.getShardId() && isReserved(queue, call)) {
                if (request.isYielding() && request.mustYieldTo(queue.lock)) {
                    responder.sendReply(call, CommitCommands.encodeRetryError(0), shard.getSequence(), true);
                } else {
                    waitCounter.accept(1);
                    addWaiter(call, queue.lock, Reason.DEFERRED);
                }
                return true;
            }
        }
        return false;
    }

    private boolean isReserved(WaitQueue queue, StorageRequest prepare) {
        return ((queue.leftReservation != null && queue.leftReservation.precedes(prepare))
                        || queue.waiters.stream()
                                .anyMatch(waiter -> waiter.reason == Reason.RESERVING
                                        && waiter.createReservation().precedes(prepare)))
                && !isOverdue(queue);
    }

    private boolean isOverdue(WaitQueue queue) {
        ShardState shard = state.findShard(queue.lockId.shardId);
        if (shard == null || !shard.getPhase().isOwner() || shard.isDamaged()) {
            return true;
        } else if (queue.overdueNanos.isEmpty()) {
            queue.overdueNanos = shard.getReplica().getTransactions().listRows().stream()
                    .flatMapToLong(row ->
                            TransactionRows.findIntentTimeoutMillis(
                                            row.key(), row.value(), queue.slot, queue.lock.priority())
                                    .stream()
                                    .mapToLong(timeoutMillis ->
                                            row.addedNanos() + timeoutMillis * NodeContext.MILLISECOND))
                    .findFirst();
        }
        // The table lacks only an intent that is too new to be applied.
        return context.getNanoTime() - queue.overdueNanos.orElse(queue.startNanos + AdmissionLimits.MAX_BURST_NANOS)
                >= 0;
    }

    private void addWaiter(StorageRequest call, KeyLock lock, Reason reason) {
        WaitQueue queue = queuesByLockId.computeIfAbsent(
                new LockId(call.getShardId(), lock.prepareSequence()),
                lockId -> new WaitQueue(lockId, lock, context.getNanoTime()));
        List<Waiter> waiters = queue.waiters;
        call.transitionTo(RequestPhase.WAITING_FOR_KEY);
        call.wasBlocked = true;
        long rank = call.isWrite() ? call.getWriteRequest().getWaitRank() : 0;
        if (reason == Reason.RESERVING && queue.leftReservation != null && queue.leftReservation.rank == rank) {
            // Otherwise the prepare commands that have arrived before this resend would overtake it at its next lock.
            call.earlierReservationNanos =
                    Math.max(call.earlierReservationNanos, call.readNanos - queue.leftReservation.arrivalNanos);
        }
        int index = waiters.size();
        while (index > 0 && waiters.get(index - 1).rank > rank) {
            index--;
        }
        waiters.add(index, new Waiter(call, rank, reason));
        if (waiters.size() > MAX_WAITER_COUNT) {
            StorageRequest evicted = waiters.removeLast().call;
            if (mustYield(evicted, lock)) {
                context.environment().deferTask(() -> dispatchYielding(evicted));
            } else {
                responder.sendRefusal(evicted, RefusalReason.LOCKED);
            }
        }
        checkTask.scheduleRun(CHECK_INTERVAL_NANOS);
        // A worker thread may have found the lock in an outdated view.
        requestRelease();
    }

    /** Reports an executed write. The waiters of a lock that it has released precede the later arrivals. */
    public void handleWrite(StorageRequest call) {
        if (!queuesByLockId.isEmpty() && call.getWriteRequest().isResolution()) {
            releaseWaiters(false);
        }
    }

    /** Reports that a lock may have been released. */
    public void requestRelease() {
        if (!queuesByLockId.isEmpty()) {
            releaseTask.deferRun();
        }
    }

    /** Returns the routers of the requests that wait in the shard. */
    List<Peer> listRouters(int shardId) {
        return queuesByLockId.values().stream()
                .filter(queue -> queue.lockId.shardId == shardId)
                .flatMap(queue -> queue.waiters.stream())
                .map(waiter -> waiter.call.router)
                .distinct()
                .toList();
    }

    /** Reports that a shard may have a new owner. */
    public void handleShardChange() {
        if (!queuesByLockId.isEmpty()) {
            context.environment().deferTask(() -> releaseWaiters(true));
        }
    }

    /** With {@code includesUnknown}, it also dispatches the waiters of a lock that the event loop cannot look up. */
    private void releaseWaiters(boolean includesUnknown) {
        for (WaitQueue queue : List.copyOf(queuesByLockId.values())) {
            if (!findLockState(queue, true).orElse(!includesUnknown)) {
                boolean blocksReads = findLockState(queue, false).orElse(!includesUnknown);
                if (!blocksReads) {
                    queue.leftReservation = null;
                }
                // A deferred prepare command follows the reads too.
                wakeWaiters(
                        queue,
                        removeWaiters(
                                queue,
                                waiter -> !blocksReads || (waiter.call.isWrite() && waiter.reason != Reason.DEFERRED)));
            }
        }
    }

    /** Once a prepare command has locked the key again, the later ones wait for that lock without another execution. */
    private void wakeWaiters(WaitQueue queue, List<Waiter> waiters) {
        KeyLock nextLock = null;
        for (int index = 0; index < waiters.size(); index++) {
            StorageRequest call = waiters.get(index).call;
            boolean isPrepare = call.isWrite() && call.getWriteRequest().isPrepare();
            boolean isMovable = isPrepare
                    && waiters.get(index).reason == Reason.BLOCKED
                    && !call.getWriteRequest().isYielding();
            nextLock = nextLock == null && isMovable && index > 0 ? findNextLock(queue) : nextLock;
            call.transitionTo(RequestPhase.DISPATCHING);
            if (isMovable && nextLock != null) {
                addWaiter(call, nextLock, Reason.BLOCKED);
            } else if (isPrepare && index < waiters.size() - 1 && isAboutToExpire(call)) {
                responder.sendRefusal(call, RefusalReason.EXPIRED);
            } else {
                dispatcher.accept(call);
            }
        }
    }

    private boolean isAboutToExpire(StorageRequest prepare) {
        return prepare.deadlineNanos - context.getNanoTime()
                < Math.min(MIN_VOTING_NANOS, (prepare.deadlineNanos - prepare.readNanos) / 2);
    }

    private @Nullable KeyLock findNextLock(WaitQueue queue) {
        ShardState shard = state.findShard(queue.lockId.shardId);
        if (shard == null || !shard.getPhase().isOwner() || shard.isDamaged()) {
            return null;
        }
        try {
            return KeyLock.findLock(shard.getReplica().createAppendedReader(null), queue.lock.headKey());
        } catch (CacheMissException _) {
            return null;
        }
    }

    private void checkWaiters() {
        releaseWaiters(true);
        long nowNanos = context.getNanoTime();
        for (WaitQueue queue : List.copyOf(queuesByLockId.values())) {
            refuseLongWaiters(queue, nowNanos);
            removeCalls(queue, waiter -> waiter.reason == Reason.DEFERRED && !isReserved(queue, waiter.call))
                    .forEach(dispatcher);
            if (nowNanos - queue.startNanos >= CHECK_INTERVAL_NANOS) {
                removeCalls(queue, waiter -> mustYield(waiter.call, queue.lock)).forEach(this::dispatchYielding);
            }
        }
        if (!queuesByLockId.isEmpty()) {
            checkTask.scheduleRun(CHECK_INTERVAL_NANOS);
        }
    }

    private void refuseLongWaiters(WaitQueue queue, long nowNanos) {
        Predicate<Waiter> isLong = waiter ->
                nowNanos - waiter.call.readNanos >= AdmissionLimits.MAX_BURST_NANOS || waiter.call.isExpired(nowNanos);
        for (Waiter waiter : queue.waiters) {
            if (Reason.RESERVING == waiter.reason
                    && isLong.test(waiter)
                    && (queue.leftReservation == null || waiter.rank < queue.leftReservation.rank)) {
                queue.leftReservation = waiter.createReservation();
            }
        }
        if (queue.leftReservation != null && isOverdue(queue)) {
            queue.leftReservation = null;
        }
        removeCalls(queue, isLong).forEach(call -> responder.sendRefusal(call, RefusalReason.LOCKED));
    }

    private static boolean mustYield(StorageRequest call, KeyLock lock) {
        return call.isWrite() && call.getWriteRequest().mustYieldTo(lock);
    }

    private void dispatchYielding(StorageRequest call) {
        call.getWriteRequest().enableYielding();
        dispatcher.accept(call);
    }

    private List<StorageRequest> removeCalls(WaitQueue queue, Predicate<Waiter> filter) {
        return removeWaiters(queue, filter).stream().map(Waiter::call).toList();
    }

    private List<Waiter> removeWaiters(WaitQueue queue, Predicate<Waiter> filter) {
        List<Waiter> removedWaiters = new ArrayList<>();
        queue.waiters.removeIf(waiter -> filter.test(waiter) && removedWaiters.add(waiter));
        if (queue.waiters.isEmpty() && queue.leftReservation == null) {
            // A dispatched request may have created another queue for this lock.
            queuesByLockId.remove(queue.lockId, queue);
        }
        return removedWaiters;
    }

    /** Returns whether the lock is held, if that is known. */
    private Optional<Boolean> findLockState(WaitQueue queue, boolean includesUncommitted) {
        ShardState shard = state.findShard(queue.lockId.shardId);
        if (shard == null
                || !shard.getPhase().hasStore()
                || shard.getPhase() == ShardPhase.HANDED_OFF
                || shard.isDamaged()) {
            return Optional.empty();
        }
        ShardReplica replica = shard.getReplica();
        try {
            return Optional.of(queue.lock.isHeldIn(
                    includesUncommitted
                            ? replica.createAppendedReader(null)
                            : replica.createCommittedReader(StoreView.MAX_PLAYER_BYTES)));
        } catch (CacheMissException _) {
            return Optional.empty();
        }
    }
}
