package io.shardgate.router.memory;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the connections of all event loops share. Invariant: the reservations never exceed the pool by more than one overdraft.
 * Thread-safe.
 *
 * <p>Connections wait while they hold incomplete requests, so they could deadlock. The oldest waiter therefore gets the <em>overdraft</em>:
 * all {@link Priority#REQUIRED} credit that it asks for, which is that of one command, until it has returned as much.
 */
public final class CreditPool {
    private static final int MAX_CALL_BYTES_PER_FREE_BYTE = 3;
    public static final int MIN_GROUP_SIXTEENTHS = 2;

    /** A larger reservation may wait for long, or take a group's whole share, so it must not keep the smaller ones waiting. */
    private static final int MAX_ORDINARY_BYTES = 2 << 20;

    /** An evicted connection may keep this much of the overdraft for its small commands, without stopping all others until it reads. */
    private static final int MAX_FORGIVEN_BYTES = 32 << 10;

    private record Entry(CreditAccount account, long heldBytes, long requestedBytes, long index) {
        long getExcessBytes() {
            return Math.max(0, requestedBytes - MAX_ORDINARY_BYTES);
        }
    }

    private record GroupKey(int groupId, boolean isOrdinary) {}

    /** Accounts in the order of their arrival, and by the credit that they held then. There, requests above the ordinary size are last. */
    private static final class AccountQueue {
        final SequencedMap<CreditAccount, Entry> oldestFirst = new LinkedHashMap<>();
        final TreeSet<Entry> largestFirst = new TreeSet<>(Comparator.comparingLong(Entry::getExcessBytes)
                .thenComparingLong(entry -> -entry.heldBytes)
                .thenComparingLong(Entry::index));
        private long nextIndex;

        void addAccount(CreditAccount account, long requestedBytes) {
            removeAccount(account);
            Entry entry = new Entry(account, account.getGrantedBytes(), requestedBytes, nextIndex++);
            oldestFirst.put(account, entry);
            largestFirst.add(entry);
        }

        void removeAccount(CreditAccount account) {
            Entry entry = oldestFirst.remove(account);
            if (entry != null) {
                largestFirst.remove(entry);
            }
        }

        boolean isEmpty() {
            return oldestFirst.isEmpty();
        }
    }

    private final long maxBytes;
    private final long targetBytes;
    private final AccountQueue waiters = new AccountQueue();

    /** The {@link #waiters} that may use {@link Priority#RESERVE}. */
    private final AccountQueue reserveWaiters = new AccountQueue();

    private final AccountQueue inactiveHolders = new AccountQueue();
    private final Map<GroupKey, Long> bytesByGroup = new HashMap<>();

    /** Includes {@link #overdraftBytes}. */
    private long grantedBytes;

    private long overdraftBytes;
    private @Nullable CreditAccount overdraftHolder;

    /** An account that was told to free its memory, and has not finished. Its credit may be all that the others need. */
    private @Nullable CreditAccount evictedAccount;

    public CreditPool(long maxBytes) {
        this(maxBytes, maxBytes);
    }

    /** Reservations that can wait get their shares of {@code targetBytes}. The others need {@code maxBytes} for input of the largest size. */
    public CreditPool(long maxBytes, long targetBytes) {
        this.targetBytes = targetBytes;
        this.maxBytes = maxBytes;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public synchronized long getGrantedBytes() {
        return grantedBytes;
    }

    public synchronized int getWaiterCount() {
        return waiters.oldestFirst.size();
    }

    /**
     * Counts a request and its reply for {@code groupId}, unless that group already has {@code poolSixteenths} of the pool. A group that does
     * not answer thus leaves the rest to the others. Requests above the ordinary size have half as much again.
     */
    public synchronized boolean reserveGroupBytes(int groupId, long byteCount, int poolSixteenths) {
        GroupKey key = new GroupKey(groupId, byteCount <= MAX_ORDINARY_BYTES);
        long groupBytes = bytesByGroup.getOrDefault(key, 0L);
        if (groupBytes >= computeShareBytes(key, poolSixteenths)) {
            return false;
        }
        bytesByGroup.put(key, groupBytes + byteCount);
        return true;
    }

    public synchronized void releaseGroupBytes(int groupId, long byteCount) {
        bytesByGroup.merge(new GroupKey(groupId, byteCount <= MAX_ORDINARY_BYTES), -byteCount, Long::sum);
    }

    /** Returns whether a request for {@code groupId} may use {@link Priority#RESERVE}: only other groups have used up their smallest share. */
    public synchronized boolean isReserveOpen(int groupId) {
        if (computeFreeBytes(Priority.PIPELINED) > 0) {
            return false;
        }
        List<Integer> fullGroupIds = bytesByGroup.entrySet().stream()
                .filter(entry -> entry.getValue() >= computeShareBytes(entry.getKey(), MIN_GROUP_SIXTEENTHS))
                .map(entry -> entry.getKey().groupId)
                .toList();
        return !fullGroupIds.isEmpty() && !fullGroupIds.contains(groupId);
    }

    private long computeShareBytes(GroupKey key, int poolSixteenths) {
        return targetBytes / (key.isOrdinary ? 16 : 32) * poolSixteenths;
    }

    synchronized boolean acquireBytes(CreditAccount account, long byteCount, Priority priority) {
        long freeBytes = computeFreeBytes(priority) - byteCount;
        boolean isAvailable = freeBytes >= 0
                && switch (priority) {
                    case READ_AHEAD, PIPELINED, REQUIRED ->
                        waiters.isEmpty() || waiters.largestFirst.getFirst().getExcessBytes() > 0;
                    case CALL -> (account.getGrantedBytes() + byteCount) / MAX_CALL_BYTES_PER_FREE_BYTE <= freeBytes;
                    case RESERVE, ARRIVING, CALL_INPUT -> true;
                };
        if (isAvailable) {
            grantedBytes += byteCount;
            return true;
        } else if (priority == Priority.REQUIRED && (overdraftHolder == null || overdraftHolder.equals(account))) {
            extendOverdraft(account, byteCount);
            return true;
        } else if (!priority.canWait()) {
            evictInactiveHolder(account, priority == Priority.CALL ? account.getGrantedBytes() : 0);
        }
        return false;
    }

    /** Passes {@code byteCount} to {@link CreditAccount#deliverGrant} later, unless the account closes first. */
    synchronized void addWaiter(CreditAccount account, long byteCount, boolean mayUseReserve) {
        waiters.addAccount(account, byteCount);
        if (mayUseReserve) {
            reserveWaiters.addAccount(account, byteCount);
        }
        serveWaiters();
    }

    /** Counts bytes that are already in memory. */
    synchronized void chargeBytes(long byteCount) {
        grantedBytes += byteCount;
    }

    synchronized void releaseBytes(CreditAccount account, long byteCount) {
        grantedBytes -= byteCount;
        if (account.equals(overdraftHolder)) {
            overdraftBytes = Math.max(0, overdraftBytes - byteCount);
        }
        if (overdraftBytes == 0 || overdraftBytes <= computeFreeBytes(Priority.REQUIRED)) {
            overdraftBytes = 0;
            overdraftHolder = null;
        }
        serveWaiters();
    }

    synchronized void setInactive(CreditAccount account, boolean isInactive) {
        if (isInactive) {
            inactiveHolders.addAccount(account, 0);
            serveWaiters();
        } else {
            inactiveHolders.removeAccount(account);
        }
    }

    synchronized void endEviction(CreditAccount account) {
        if (account.equals(overdraftHolder) && overdraftBytes <= MAX_FORGIVEN_BYTES) {
            overdraftBytes = 0;
            overdraftHolder = null;
        }
        if (account.equals(evictedAccount)) {
            evictedAccount = null;
        }
        serveWaiters();
    }

    synchronized void removeAccount(CreditAccount account, long spareBytes) {
        waiters.removeAccount(account);
        reserveWaiters.removeAccount(account);
        inactiveHolders.removeAccount(account);
        if (account.equals(evictedAccount)) {
            evictedAccount = null;
        }
        releaseBytes(account, spareBytes);
    }

    /** The waiter that holds most goes first. Any other order would divide the pool among requests of which none can complete. */
    private void serveWaiters() {
        while (!reserveWaiters.isEmpty()
                && reserveWaiters.largestFirst.getFirst().requestedBytes <= computeFreeBytes(Priority.RESERVE)) {
            Entry waiter = reserveWaiters.largestFirst.getFirst();
            grantedBytes += waiter.requestedBytes;
            endWait(waiter);
        }
        while (!waiters.isEmpty()) {
            Entry waiter = waiters.largestFirst.getFirst();
            if (overdraftHolder == null) {
                waiter = waiters.oldestFirst.firstEntry().getValue();
            }
            if (waiter.requestedBytes <= computeFreeBytes(Priority.REQUIRED)) {
                grantedBytes += waiter.requestedBytes;
            } else if (overdraftHolder == null) {
                extendOverdraft(waiter.account, waiter.requestedBytes);
            } else {
                evictInactiveHolder(waiter.account, 0);
                return;
            }
            endWait(waiter);
        }
    }

    private void endWait(Entry waiter) {
        waiters.removeAccount(waiter.account);
        reserveWaiters.removeAccount(waiter.account);
        waiter.account.deliverGrant(waiter.requestedBytes);
    }

    private void extendOverdraft(CreditAccount account, long byteCount) {
        overdraftHolder = account;
        overdraftBytes += byteCount;
        grantedBytes += byteCount;
    }

    /** An account is never evicted for its own need alone. */
    private void evictInactiveHolder(CreditAccount requester, long minHeldBytes) {
        for (Entry holder : inactiveHolders.largestFirst) {
            if (evictedAccount != null || holder.heldBytes <= minHeldBytes) {
                return;
            } else if (!holder.account.equals(requester) || getWaiterCount() > 1) {
                evictedAccount = holder.account;
                holder.account.deliverEviction();
            }
        }
    }

    private long computeFreeBytes(Priority priority) {
        return (priority.canWait() ? targetBytes : maxBytes) / 16 * priority.poolSixteenths
                - (grantedBytes - overdraftBytes);
    }
}
