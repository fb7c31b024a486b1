package io.shardgate.router.memory;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the connections of all event loops share. Invariant: the reservations never exceed the pool by more than the overdrafts.
 * Thread-safe.
 *
 * <p>Connections wait while they hold incomplete requests, so they could deadlock. The oldest waiter therefore gets the <em>overdraft</em>:
 * all {@link Priority#REQUIRED} credit that it asks for, which is that of one command, until it has returned as much. A waiter
 * for the {@link Priority#RESERVE} may borrow it from a holder whose part fits in the reserve, because that holder may wait for a down group.
 *
 * <p>Calls may use the heap that is planned for the overdraft while it is small. A growing overdraft waits for those calls, and further ones are refused.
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

    /** The largest request, and two copies of the largest reply. */
    private static final long PLANNED_OVERDRAFT_BYTES = 184 << 20;

    private record SuspendedOverdraft(CreditAccount holder, long byteCount, Priority priority) {}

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

        void addEntry(Entry entry) {
            removeAccount(entry.account);
            oldestFirst.put(entry.account, entry);
            largestFirst.add(entry);
        }

        Entry getOldest() {
            return oldestFirst.firstEntry().getValue();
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
    private final long pooledHeapBytes;
    private final AccountQueue waiters = new AccountQueue();

    /** The {@link #waiters} whose group is known. They may use {@link Priority#RESERVE} whenever it is open to that group. No queue is empty. */
    private final Map<Integer, AccountQueue> waitersByGroup = new HashMap<>();

    private final Map<CreditAccount, Integer> groupIdsByWaiter = new HashMap<>();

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
    private long nextEntryIndex;

    /** Input that had to be read without credit. Only running its commands frees it, so it reduces all credit except theirs. */
    private long unreservedBytes;

    private long overdraftBytes;
    private @Nullable CreditAccount overdraftHolder;

    /** The overdraft becomes ordinary credit once the pool has that much free at this priority. */
    private Priority overdraftPriority = Priority.REQUIRED;

    /** The overdraft of the holder that has lent it. Its bytes count as ordinary credit meanwhile. */
    private @Nullable SuspendedOverdraft suspendedOverdraft;

    /** The sum of {@link CreditAccount#callBytes}. */
    private long callBytes;

    /** An account that was told to free its memory, and has not finished. Its credit may be all that the others need. */
    private @Nullable CreditAccount evictedAccount;

    public CreditPool(long maxBytes) {
        this(maxBytes, maxBytes, maxBytes);
    }

    /**
     * Reservations that can wait get their shares of {@code targetBytes}. The others need {@code maxBytes} for input of the largest size.
     * The heap holds {@code pooledHeapBytes} beside the overdraft for the largest command.
     */
    public CreditPool(long maxBytes, long targetBytes, long pooledHeapBytes) {
        this.pooledHeapBytes = pooledHeapBytes;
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
        serveWaiters();
    }

    /** Returns the new size of all replies that wait for {@code groupId}. */
    synchronized long addRetainedBytes(int groupId, long deltaBytes) {
        return retainedBytesByGroup.merge(groupId, deltaBytes, Long::sum);
    }

    synchronized void addStalledBytes(int groupId, long deltaBytes) {
        stalledBytesByGroup.merge(groupId, deltaBytes, Long::sum);
        serveWaiters();
    }

    long getRetainedShareBytes() {
        return targetBytes / 16 * MIN_GROUP_SIXTEENTHS;
    }

    /** Returns whether a request for {@code groupId} may use {@link Priority#RESERVE}: only other groups have used up their smallest share, with requests or stalled connections. */
    synchronized boolean isReserveOpen(int groupId) {
        return isReserveOpen(groupId, listFullGroupIds());
    }

    private static boolean isReserveOpen(int groupId, List<Integer> fullGroupIds) {
        return !fullGroupIds.isEmpty() && !fullGroupIds.contains(groupId);
    }

    /** Returns no group while the pool has credit for pipelined commands. */
    private List<Integer> listFullGroupIds() {
        if (computeFreeBytes(Priority.PIPELINED) > 0) {
            return List.of();
        }
        return Stream.concat(
                        bytesByGroup.entrySet().stream()
                                .filter(entry ->
                                        entry.getValue() >= computeShareBytes(entry.getKey(), MIN_GROUP_SIXTEENTHS))
                                .map(entry -> entry.getKey().groupId),
                        stalledBytesByGroup.entrySet().stream()
                                .filter(entry -> entry.getValue() >= getRetainedShareBytes())
                                .map(Map.Entry::getKey))
                .toList();
    }

    private long computeShareBytes(GroupKey key, int poolSixteenths) {
        return targetBytes / (key.isOrdinary ? 16 : 32) * poolSixteenths;
    }

    synchronized boolean acquireBytes(CreditAccount account, long byteCount, Priority priority) {
        long freeBytes = computeFreeBytes(priority) - byteCount;
        boolean isForCall = priority == Priority.CALL || priority == Priority.CALL_INPUT;
        boolean isAvailable = freeBytes >= 0
                && !(isForCall && exceedsHeap(grantedBytes - overdraftBytes + byteCount, computeOverdraftDemand()))
                && switch (priority) {
                    case READ_AHEAD, REQUIRED_INPUT, PIPELINED, REQUIRED ->
                        waiters.isEmpty() || waiters.largestFirst.getFirst().getExcessBytes() > 0;
                    case CALL -> (account.getGrantedBytes() + byteCount) / MAX_CALL_BYTES_PER_FREE_BYTE <= freeBytes;
                    case RESERVE, ARRIVING_REPLY, ARRIVING, CALL_INPUT -> true;
                };
        if (isAvailable) {
            grantedBytes += byteCount;
            addCallBytes(account, isForCall ? byteCount : 0);
            return true;
        } else if ((priority.isRequired() || priority == Priority.PIPELINED)
                && inputOverdrafts.containsKey(account)
                && inputOverdrafts.get(account) + byteCount <= MAX_INPUT_OVERDRAFT_BYTES
                && inputOverdraftBytes + byteCount <= targetBytes / 16 * 3) {
            extendInputOverdraft(account, byteCount);
            return true;
        } else if (priority.isRequired() && mayExtendOverdraft(account, byteCount)) {
            extendOverdraft(account, byteCount, priority);
            return true;
        } else if (!priority.canWait()) {
            evictInactiveHolder(account, priority == Priority.CALL ? account.getGrantedBytes() : 0);
        }
        return false;
    }

    /** Passes {@code byteCount} to {@link CreditAccount#deliverGrant} later, unless the account closes first. */
    synchronized void addWaiter(CreditAccount account, long byteCount, Priority priority, OptionalInt groupId) {
        Entry entry = createEntry(account, byteCount, priority);
        waiters.addEntry(entry);
        // Its ordered command may have reused that credit, and must not be waited for.
        addCallBytes(account, -account.callBytes);
        if (groupId.isPresent()) {
            groupIdsByWaiter.put(account, groupId.getAsInt());
            waitersByGroup
                    .computeIfAbsent(groupId.getAsInt(), _ -> new AccountQueue())
                    .addEntry(entry);
        } else if (priority == Priority.REQUIRED_INPUT
                && byteCount <= MAX_INPUT_OVERDRAFT_BYTES
                && !inputOverdrafts.containsKey(account)) {
            inputWaiters.addEntry(entry);
        }
        serveWaiters();
    }

    private Entry createEntry(CreditAccount account, long requestedBytes, Priority priority) {
        return new Entry(account, account.getGrantedBytes(), requestedBytes, priority, nextEntryIndex++);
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
        addCallBytes(account, -Math.min(byteCount, account.callBytes));
        if (account.equals(overdraftHolder)) {
            overdraftBytes = Math.max(0, overdraftBytes - byteCount);
        } else if (suspendedOverdraft != null && account.equals(suspendedOverdraft.holder)) {
            long owedBytes = suspendedOverdraft.byteCount - byteCount;
            suspendedOverdraft =
                    owedBytes > 0 ? new SuspendedOverdraft(account, owedBytes, suspendedOverdraft.priority) : null;
        }
        reduceInputOverdraft(account, byteCount);
        while (overdraftHolder != null
                && (overdraftBytes == 0 || overdraftBytes <= computeFreeBytes(overdraftPriority))) {
            endOverdraft();
        }
        serveWaiters();
    }

    synchronized void setInactive(CreditAccount account, boolean isInactive) {
        if (isInactive) {
            inactiveHolders.addEntry(createEntry(account, 0, Priority.REQUIRED));
            serveWaiters();
        } else {
            inactiveHolders.removeAccount(account);
        }
    }

    synchronized void endEviction(CreditAccount account) {
        if (account.equals(overdraftHolder) && overdraftBytes <= MAX_FORGIVEN_BYTES) {
            endOverdraft();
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
        List<AccountQueue> reserveQueues = listReserveQueues();
        for (AccountQueue queue : reserveQueues) {
            while (!queue.isEmpty()
                    && queue.largestFirst.getFirst().requestedBytes <= computeFreeBytes(Priority.RESERVE)) {
                Entry waiter = queue.largestFirst.getFirst();
                grantedBytes += waiter.requestedBytes;
                endWait(waiter);
            }
        }
        while (!inputWaiters.isEmpty() && inputOverdraftBytes + MAX_INPUT_OVERDRAFT_BYTES <= targetBytes / 16 * 2) {
            Entry waiter = inputWaiters.largestFirst.getFirst();
            extendInputOverdraft(waiter.account, waiter.requestedBytes);
            endWait(waiter);
        }
        while (!waiters.isEmpty()) {
            reserveQueues.forEach(this::lendOverdraft);
            Entry waiter = overdraftHolder == null
                    ? waiters.getOldest()
                    : waiters.oldestFirst.getOrDefault(overdraftHolder, waiters.largestFirst.getFirst());
            if (waiter.requestedBytes <= computeFreeBytes(waiter.priority)) {
                grantedBytes += waiter.requestedBytes;
            } else if (mayExtendOverdraft(waiter.account, waiter.requestedBytes)) {
                extendOverdraft(waiter.account, waiter.requestedBytes, waiter.priority);
            } else {
                if (overdraftHolder == null) {
                    // As the holder, it keeps further calls from taking the heap that it waits for.
                    extendOverdraft(waiter.account, 0, waiter.priority);
                }
                evictInactiveHolder(waiter.account, 0);
                return;
            }
            endWait(waiter);
        }
    }

    /** Returns the waiters of the groups to which the reserve is open, beginning with the group of the oldest. */
    private List<AccountQueue> listReserveQueues() {
        List<Integer> fullGroupIds = waitersByGroup.isEmpty() ? List.of() : listFullGroupIds();
        if (fullGroupIds.isEmpty()) {
            return List.of();
        }
        return waitersByGroup.entrySet().stream()
                .filter(entry -> isReserveOpen(entry.getKey(), fullGroupIds))
                .map(Map.Entry::getValue)
                .sorted(Comparator.comparingLong(queue -> queue.getOldest().index))
                .toList();
    }

    /** A holder that waits is served first, so that a series of borrowers cannot stop it. */
    private void lendOverdraft(AccountQueue borrowers) {
        if (!borrowers.isEmpty()
                && suspendedOverdraft == null
                && overdraftHolder != null
                && !waiters.oldestFirst.containsKey(overdraftHolder)
                && overdraftBytes <= computeFreeBytes(Priority.RESERVE)) {
            suspendedOverdraft = new SuspendedOverdraft(overdraftHolder, overdraftBytes, overdraftPriority);
            overdraftHolder = borrowers.getOldest().account;
            overdraftBytes = 0;
            overdraftPriority = Priority.REQUIRED;
        }
    }

    private void endOverdraft() {
        overdraftHolder = null;
        overdraftBytes = 0;
        if (suspendedOverdraft != null) {
            overdraftHolder = suspendedOverdraft.holder;
            overdraftBytes = suspendedOverdraft.byteCount;
            overdraftPriority = suspendedOverdraft.priority;
            suspendedOverdraft = null;
        }
    }

    /** The overdraft waits only for calls, which end without it. Other memory may need the overdraft in order to be freed. */
    private boolean mayExtendOverdraft(CreditAccount account, long byteCount) {
        long otherBytes = grantedBytes - overdraftBytes;
        long demandBytes = overdraftBytes + byteCount;
        boolean waitsForCalls =
                exceedsHeap(otherBytes, demandBytes) && !exceedsHeap(otherBytes - callBytes, demandBytes);
        return !waitsForCalls && (overdraftHolder == null || overdraftHolder.equals(account));
    }

    /** Returns the overdraft, together with what its holder waits for. */
    private long computeOverdraftDemand() {
        Entry waiter = overdraftHolder == null ? null : waiters.oldestFirst.get(overdraftHolder);
        return overdraftBytes + (waiter == null ? 0 : waiter.requestedBytes);
    }

    /** Returns whether credit of {@code otherBytes} would take heap that an overdraft of {@code demandBytes} needs. */
    private boolean exceedsHeap(long otherBytes, long demandBytes) {
        return otherBytes - Math.max(0, PLANNED_OVERDRAFT_BYTES - demandBytes) > pooledHeapBytes;
    }

    private void addCallBytes(CreditAccount account, long deltaBytes) {
        account.callBytes += deltaBytes;
        callBytes += deltaBytes;
    }

    private void endWait(Entry waiter) {
        removeWaiter(waiter.account);
        waiter.account.deliverGrant(waiter.requestedBytes);
    }

    private void removeWaiter(CreditAccount account) {
        waiters.removeAccount(account);
        inputWaiters.removeAccount(account);
        Integer groupId = groupIdsByWaiter.remove(account);
        if (groupId != null) {
            waitersByGroup.computeIfPresent(groupId, (_, queue) -> {
                queue.removeAccount(account);
                return queue.isEmpty() ? null : queue;
            });
        }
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
