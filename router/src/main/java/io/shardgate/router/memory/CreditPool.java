package io.shardgate.router.memory;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the connections of all event loops share. Invariant: the reservations never exceed the pool by more than the overdrafts.
 * Thread-safe.
 *
 * <p>Connections wait while they hold incomplete requests, so they could deadlock. The oldest waiter therefore gets the <em>overdraft</em>:
 * all {@link Priority#REQUIRED} credit that it asks for, which is that of one command, until it has returned as much.
 *
 * <p>After a stall, the whole pool may be held by commands that each need {@link Priority#REQUIRED_INPUT} first. Several of their connections
 * at a time therefore get a small <em>input overdraft</em>, which covers that input and running its commands. These take up to 3/16 of the pool.
 */
public final class CreditPool {
    private static final int MAX_CALL_BYTES_PER_FREE_BYTE = 3;
    public static final int MIN_GROUP_SIXTEENTHS = 2;

    /** A larger reservation may wait for long, or take a group's whole share, so it must not keep the smaller ones waiting. */
    private static final int MAX_ORDINARY_BYTES = 2 << 20;

    /** An evicted connection may keep this much of the overdraft for its small commands, without stopping all others until it reads. */
    private static final int MAX_FORGIVEN_BYTES = 32 << 10;

    private static final int MAX_INPUT_OVERDRAFT_BYTES = 1280 << 10;

    private record Entry(CreditAccount account, long heldBytes, long requestedBytes, Priority priority, long index) {
        long getExcessBytes() {
            return Math.max(priority == Priority.REQUIRED_INPUT ? 1 : 0, requestedBytes - MAX_ORDINARY_BYTES);
        }
    }

    private record GroupKey(int groupId, boolean isOrdinary) {}

    /** Accounts in the order of their arrival, and by the credit that they held then. There, requests for input or above the ordinary size are last. */
    private static final class AccountQueue {
        final SequencedMap<CreditAccount, Entry> oldestFirst = new LinkedHashMap<>();
        final TreeSet<Entry> largestFirst = new TreeSet<>(Comparator.comparingLong(Entry::getExcessBytes)
                .thenComparingLong(entry -> -entry.heldBytes)
                .thenComparingLong(Entry::index));
        private long nextIndex;

        void addAccount(CreditAccount account, long requestedBytes, Priority priority) {
            removeAccount(account);
            Entry entry = new Entry(account, account.getGrantedBytes(), requestedBytes, priority, nextIndex++);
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

    /** The {@link #waiters} for which an input overdraft suffices. */
    private final AccountQueue inputWaiters = new AccountQueue();

    private final Map<CreditAccount, Long> inputOverdrafts = new HashMap<>();
    private final AccountQueue inactiveHolders = new AccountQueue();
    private final Map<GroupKey, Long> bytesByGroup = new HashMap<>();

    /** The credit of the connections that have a stalled request for each group. */
    private final Map<Integer, Long> stalledBytesByGroup = new HashMap<>();

    /** See {@link RetainedReplies}. They do not limit the requests for the group, because they wait for those. */
    private final Map<Integer, Long> retainedBytesByGroup = new HashMap<>();

    /** Includes {@link #overdraftBytes} and {@link #inputOverdraftBytes}. */
    private long grantedBytes;

    private long inputOverdraftBytes;

    /** Input that had to be read without credit. Only running its commands frees it, so it reduces all credit except theirs. */
    private long unreservedBytes;

    private long overdraftBytes;
    private @Nullable CreditAccount overdraftHolder;

    /** The overdraft becomes ordinary credit once the pool has that much free at this priority. */
    private Priority overdraftPriority = Priority.REQUIRED;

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
        return grantedBytes + unreservedBytes;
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

    /** Returns the new size of all replies that wait for {@code groupId}. */
    synchronized long addRetainedBytes(int groupId, long deltaBytes) {
        return retainedBytesByGroup.merge(groupId, deltaBytes, Long::sum);
    }

    synchronized void addStalledBytes(int groupId, long deltaBytes) {
        stalledBytesByGroup.merge(groupId, deltaBytes, Long::sum);
    }

    long getRetainedShareBytes() {
        return targetBytes / 16 * MIN_GROUP_SIXTEENTHS;
    }

    /** Returns whether a request for {@code groupId} may use {@link Priority#RESERVE}: only other groups have used up their smallest share, with requests or stalled connections. */
    public synchronized boolean isReserveOpen(int groupId) {
        if (computeFreeBytes(Priority.PIPELINED) > 0) {
            return false;
        }
        List<Integer> fullGroupIds = Stream.concat(
                        bytesByGroup.entrySet().stream()
                                .filter(entry ->
                                        entry.getValue() >= computeShareBytes(entry.getKey(), MIN_GROUP_SIXTEENTHS))
                                .map(entry -> entry.getKey().groupId),
                        stalledBytesByGroup.entrySet().stream()
                                .filter(entry -> entry.getValue() >= getRetainedShareBytes())
                                .map(Map.Entry::getKey))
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
                    case READ_AHEAD, REQUIRED_INPUT, PIPELINED, REQUIRED ->
                        waiters.isEmpty() || waiters.largestFirst.getFirst().getExcessBytes() > 0;
                    case CALL -> (account.getGrantedBytes() + byteCount) / MAX_CALL_BYTES_PER_FREE_BYTE <= freeBytes;
                    case RESERVE, ARRIVING_REPLY, ARRIVING, CALL_INPUT -> true;
                };
        if (isAvailable) {
            grantedBytes += byteCount;
            return true;
        } else if ((priority.isRequired() || priority == Priority.PIPELINED)
                && inputOverdrafts.containsKey(account)
                && inputOverdrafts.get(account) + byteCount <= MAX_INPUT_OVERDRAFT_BYTES
                && inputOverdraftBytes + byteCount <= targetBytes / 16 * 3) {
            extendInputOverdraft(account, byteCount);
            return true;
        } else if (priority.isRequired() && (overdraftHolder == null || overdraftHolder.equals(account))) {
            extendOverdraft(account, byteCount, priority);
            return true;
        } else if (!priority.canWait()) {
            evictInactiveHolder(account, priority == Priority.CALL ? account.getGrantedBytes() : 0);
        }
        return false;
    }

    /** Passes {@code byteCount} to {@link CreditAccount#deliverGrant} later, unless the account closes first. */
    synchronized void addWaiter(CreditAccount account, long byteCount, Priority priority, boolean mayUseReserve) {
        waiters.addAccount(account, byteCount, priority);
        if (mayUseReserve) {
            reserveWaiters.addAccount(account, byteCount, priority);
        } else if (priority == Priority.REQUIRED_INPUT
                && byteCount <= MAX_INPUT_OVERDRAFT_BYTES
                && !inputOverdrafts.containsKey(account)) {
            inputWaiters.addAccount(account, byteCount, priority);
        }
        serveWaiters();
    }

    /** Counts bytes that are already in memory. */
    synchronized void chargeBytes(long byteCount) {
        grantedBytes += byteCount;
    }

    synchronized void addUnreservedBytes(long deltaBytes) {
        unreservedBytes += deltaBytes;
    }

    synchronized void releaseBytes(CreditAccount account, long byteCount) {
        grantedBytes -= byteCount;
        if (account.equals(overdraftHolder)) {
            overdraftBytes = Math.max(0, overdraftBytes - byteCount);
        }
        reduceInputOverdraft(account, byteCount);
        if (overdraftBytes == 0 || overdraftBytes <= computeFreeBytes(overdraftPriority)) {
            overdraftBytes = 0;
            overdraftHolder = null;
        }
        serveWaiters();
    }

    synchronized void setInactive(CreditAccount account, boolean isInactive) {
        if (isInactive) {
            inactiveHolders.addAccount(account, 0, Priority.REQUIRED);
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
        removeWaiter(account);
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
        while (!inputWaiters.isEmpty() && inputOverdraftBytes + MAX_INPUT_OVERDRAFT_BYTES <= targetBytes / 16 * 2) {
            Entry waiter = inputWaiters.largestFirst.getFirst();
            extendInputOverdraft(waiter.account, waiter.requestedBytes);
            endWait(waiter);
        }
        while (!waiters.isEmpty()) {
            Entry waiter = waiters.largestFirst.getFirst();
            if (overdraftHolder == null) {
                waiter = waiters.oldestFirst.firstEntry().getValue();
            }
            if (waiter.requestedBytes <= computeFreeBytes(waiter.priority)) {
                grantedBytes += waiter.requestedBytes;
            } else if (overdraftHolder == null) {
                extendOverdraft(waiter.account, waiter.requestedBytes, waiter.priority);
            } else {
                evictInactiveHolder(waiter.account, 0);
                return;
            }
            endWait(waiter);
        }
    }

    private void endWait(Entry waiter) {
        removeWaiter(waiter.account);
        waiter.account.deliverGrant(waiter.requestedBytes);
    }

    private void removeWaiter(CreditAccount account) {
        waiters.removeAccount(account);
        reserveWaiters.removeAccount(account);
        inputWaiters.removeAccount(account);
    }

    private void extendInputOverdraft(CreditAccount account, long byteCount) {
        inputOverdrafts.merge(account, byteCount, Long::sum);
        inputOverdraftBytes += byteCount;
        grantedBytes += byteCount;
    }

    /** The rest becomes ordinary credit if the pool has that much free. */
    private void reduceInputOverdraft(CreditAccount account, long releasedBytes) {
        Long owedBytes = inputOverdrafts.isEmpty() ? null : inputOverdrafts.remove(account);
        if (owedBytes != null) {
            inputOverdraftBytes -= owedBytes;
            if (owedBytes > releasedBytes && computeFreeBytes(Priority.REQUIRED_INPUT) < 0) {
                inputOverdrafts.put(account, owedBytes - releasedBytes);
                inputOverdraftBytes += owedBytes - releasedBytes;
            }
        }
    }

    private void extendOverdraft(CreditAccount account, long byteCount, Priority priority) {
        if (overdraftHolder == null || priority == Priority.REQUIRED_INPUT) {
            overdraftPriority = priority;
        }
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
                - (grantedBytes - overdraftBytes - inputOverdraftBytes)
                - (priority.isRequired() || priority == Priority.RESERVE ? 0 : unreservedBytes);
    }
}
