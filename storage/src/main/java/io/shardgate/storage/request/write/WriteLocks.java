package io.shardgate.storage.request.write;

import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.runtime.Environment;
import io.shardgate.protocol.admission.AdmissionLimits;
import io.shardgate.storage.request.call.Responder;
import io.shardgate.storage.request.call.StorageRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes writes wait while another write of their hash tag, or rarely of their slot or whole shard, executes on a worker thread. That
 * execution then stays valid, and the waiting writes find its records cached. Safety does not depend on these locks.
 */
public final class WriteLocks {
    private static final int MAX_WAITING_COUNT = AdmissionLimits.MAX_QUEUE_LENGTH;

    /** Well below a router's smallest limit on its unanswered writes, which other players' writes share. */
    private static final int MAX_LASTING_WAITER_COUNT = 32;

    private record Waiter(StorageRequest call, Runnable action) {}

    private enum Level {
        SHARD,
        SLOT,
        HASH_TAG
    }

    /** {@code identifier} is the slot, or a hash of the hash tag. */
    private record Scope(int shardId, Level level, long identifier) {
        // The generated methods would be linked on their first use, which takes milliseconds and may fall in a freeze.
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Scope scope
                    && shardId == scope.shardId
                    && level == scope.level
                    && identifier == scope.identifier;
        }

        @Override
        public int hashCode() {
            return shardId + (int) identifier;
        }
    }

    /** The lock of one scope. */
    public final class Lock {
        private final Scope scope;
        private final List<Waiter> waiters = new ArrayList<>();
        /** A write may start its next execution before it has released the lock of its last. */
        private int holdCount;

        /** Whether writes have waited for longer than a burst lasts. */
        private boolean isLasting;

        private Lock(Scope scope) {
            this.scope = scope;
        }

        /** Runs {@code action} when this lock is released, or refuses {@code call}. */
        void addWaiter(Environment environment, StorageRequest call, Runnable action) {
            if (waitingCount >= MAX_WAITING_COUNT || (isLasting && waiters.size() >= MAX_LASTING_WAITER_COUNT)) {
                responder.sendRefusal(call, RefusalReason.DISK_BUSY);
                return;
            }
            if (waiters.isEmpty()) {
                environment.scheduleTask(AdmissionLimits.MAX_BURST_NANOS, () -> shedWaiters(environment));
            }
            waitingCount++;
            waiters.add(new Waiter(call, action));
        }

        public void releaseLock() {
            slotLockCount -= scope.level == Level.SLOT ? 1 : 0;
            if (--holdCount > 0) {
                return;
            }
            locksByScope.remove(scope);
            takeWaiters().forEach(waiter -> waiter.action.run());
        }

        private void shedWaiters(Environment environment) {
            isLasting = true;
            for (Waiter waiter : takeWaiters()) {
                if (waiter.call.isExpired(environment.getNanoTime())) {
                    responder.sendRefusal(waiter.call, RefusalReason.EXPIRED);
                } else {
                    addWaiter(environment, waiter.call, waiter.action);
                }
            }
        }

        private List<Waiter> takeWaiters() {
            List<Waiter> takenWaiters = List.copyOf(waiters);
            waiters.clear();
            waitingCount -= takenWaiters.size();
            return takenWaiters;
        }
    }

    private final Responder responder;
    private final Map<Scope, Lock> locksByScope = new HashMap<>();
    private int waitingCount;
    private int slotLockCount;

    public WriteLocks(Responder responder) {
        this.responder = responder;
    }

    /** Returns the lock that covers {@code call}, if there is one. */
    @Nullable
    Lock findLock(StorageRequest call) {
        if (locksByScope.isEmpty()) {
            return null;
        }
        Lock lock = locksByScope.get(new Scope(call.getShardId(), Level.SHARD, 0));
        if (lock == null && slotLockCount > 0) {
            lock = locksByScope.get(createSlotScope(call));
        }
        return lock != null ? lock : locksByScope.get(createTagScope(call));
    }

    public boolean isShardLocked(int shardId) {
        return locksByScope.containsKey(new Scope(shardId, Level.SHARD, 0));
    }

    /** No other write may hold that lock. */
    public Lock lockShard(int shardId) {
        return acquireLock(new Scope(shardId, Level.SHARD, 0));
    }

    /** No other write may hold that lock. */
    Lock lockSlot(StorageRequest call) {
        slotLockCount++;
        return acquireLock(createSlotScope(call));
    }

    /** No other write may hold that lock. */
    Lock lockHashTag(StorageRequest call) {
        return acquireLock(createTagScope(call));
    }

    private Lock acquireLock(Scope scope) {
        Lock lock = locksByScope.computeIfAbsent(scope, Lock::new);
        lock.holdCount++;
        return lock;
    }

    private static Scope createTagScope(StorageRequest call) {
        return new Scope(
                call.getShardId(), Level.HASH_TAG, call.getWriteRequest().estimateTagHash());
    }

    private static Scope createSlotScope(StorageRequest call) {
        return new Scope(call.getShardId(), Level.SLOT, call.getWriteRequest().estimateSlot());
    }
}
