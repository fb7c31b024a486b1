package io.shardgate.router.memory;

import java.util.OptionalInt;

/**
 * The memory of one connection. Invariant: after {@link #settleCredit}, the allowance and the credit from the pool cover what the
 * connection uses, with less than one unit to spare. Used only on the connection's thread.
 */
public final class CreditAccount {
    /** Each connection owns this much, so a small command never depends on the pool. */
    public static final int ALLOWANCE_BYTES = 8 << 10;

    private static final int UNIT_BYTES = 16 << 10;

    /** The connection of an account. */
    public interface Owner {
        /** Returns the memory of the input and output, which the account measures instead of counting it. */
        default long measureBufferedBytes() {
            return 0;
        }

        /** Returns the further input that needs no credit, because a TLS record cannot be read in part. */
        default long measureUnreservedBytes() {
            return 0;
        }

        /** Runs {@code task} in a later event of the connection's thread. Called on any thread. */
        void executeTask(Runnable task);

        /** Reports that a failed {@link Priority#REQUIRED} reservation can be repeated. */
        default void handleGrant() {}

        /** Must lead to {@link #closeAccount} or {@link #endEviction}. */
        default void handleEviction() {}
    }

    private final CreditPool pool;
    private final Owner owner;
    private long commandBytes;
    private long detachedBytes;
    private long grantedBytes;
    private long unreservedBytes;
    private int stalledGroupId;

    /** The credit that the pool counts for {@link #stalledGroupId}. */
    private long stalledBytes;

    /** The credit that was taken for calls, and has not been returned. Only the pool uses it, under its lock. */
    long callBytes;

    private boolean isWaiting;
    private boolean isInactive;
    private boolean isClosed;

    public CreditAccount(CreditPool pool, Owner owner) {
        this.pool = pool;
        this.owner = owner;
    }

    public static CreditAccount createUnlimited() {
        return new CreditAccount(new CreditPool(Long.MAX_VALUE), Runnable::run);
    }

    public CreditPool getPool() {
        return pool;
    }

    /** Returns the size of the parsed requests, and of their expected or unwritten replies. */
    public long getCommandBytes() {
        return commandBytes;
    }

    public long getGrantedBytes() {
        return grantedBytes;
    }

    /** Returns whether {@code byteCount} more need nothing from the pool. */
    public boolean hasCredit(long byteCount) {
        return computeSharedBytes(byteCount) <= grantedBytes;
    }

    /** Returns whether the connection may use {@code byteCount} more. That holds until the next {@link #settleCredit}. */
    public boolean ensureCredit(long byteCount, Priority priority) {
        return ensureCredit(byteCount, priority, OptionalInt.empty());
    }

    /** Like {@link Priority#REQUIRED} for a command of {@code groupId}. The {@link Priority#RESERVE} may also end the wait, while it is open to that group. */
    public boolean ensureGroupCredit(long byteCount, int groupId) {
        return (!hasCredit(byteCount) && pool.isReserveOpen(groupId) && ensureCredit(byteCount, Priority.RESERVE))
                || ensureCredit(byteCount, Priority.REQUIRED, OptionalInt.of(groupId));
    }

    /** Like {@link #ensureCredit}, but the pool must grant {@code byteCount} even if the account has that much to spare. */
    public boolean ensurePoolCredit(long byteCount, Priority priority) {
        return acquireBytes(Math.max(byteCount, computeRequiredBytes(byteCount) - grantedBytes), priority);
    }

    private boolean acquireBytes(long byteCount, Priority priority) {
        boolean isAcquired =
                !isClosed && !(isWaiting && priority.canWait()) && pool.acquireBytes(this, byteCount, priority);
        grantedBytes += isAcquired ? byteCount : 0;
        return isAcquired;
    }

    private boolean ensureCredit(long byteCount, Priority priority, OptionalInt groupId) {
        if (isClosed || hasCredit(byteCount)) {
            return !isClosed;
        } else if (acquireBytes(computeRequiredBytes(byteCount) - grantedBytes, priority)) {
            return true;
        } else if (priority.isRequired() && !isWaiting) {
            settleCredit();
            isWaiting = true;
            pool.addWaiter(this, computeRequiredBytes(byteCount) - grantedBytes, priority, groupId);
        }
        return false;
    }

    /** Adds {@code byteCount} if {@link #ensureCredit} permits it. */
    public boolean reserveBytes(long byteCount, Priority priority) {
        boolean hasCredit = ensureCredit(byteCount, priority);
        commandBytes += hasCredit ? byteCount : 0;
        return hasCredit;
    }

    /** Counts bytes that were reserved in another form, such as a request that was input, or releases bytes. */
    public void addBytes(long deltaBytes) {
        commandBytes += deltaBytes;
    }

    /** Counts memory that a finished command has left outside the connection. It keeps its credit after {@link #closeAccount}. */
    public void addDetachedBytes(long byteCount) {
        detachedBytes += byteCount;
    }

    public void releaseDetachedBytes(long byteCount) {
        detachedBytes -= byteCount;
        handleSpareCredit();
    }

    /** Returns the unused credit to the pool. Use beyond the credit is charged exactly, because a rounded charge would permit further use. */
    public void settleCredit() {
        long sharedBytes = computeSharedBytes(0);
        long keptBytes = isClosed ? detachedBytes : Math.clamp(grantedBytes, sharedBytes, roundToUnits(sharedBytes));
        long spareBytes = grantedBytes - keptBytes;
        grantedBytes -= spareBytes;
        if (spareBytes > 0) {
            pool.releaseBytes(this, spareBytes);
        } else if (spareBytes < 0) {
            pool.chargeBytes(-spareBytes);
        }
        reportUnreservedBytes();
    }

    private void reportUnreservedBytes() {
        long byteCount = isClosed ? 0 : owner.measureUnreservedBytes();
        if (byteCount != unreservedBytes) {
            pool.addUnreservedBytes(byteCount - unreservedBytes);
            unreservedBytes = byteCount;
        }
    }

    /** Reports that the connection's replies wait for a stalled request to {@code groupId}, so that all of its credit is due to that group. */
    public void recordStall(int groupId) {
        if (groupId != stalledGroupId || grantedBytes != stalledBytes) {
            endStall();
            stalledGroupId = groupId;
            stalledBytes = grantedBytes;
            pool.addStalledBytes(groupId, stalledBytes);
        }
    }

    public void endStall() {
        if (stalledBytes > 0) {
            pool.addStalledBytes(stalledGroupId, -stalledBytes);
            stalledBytes = 0;
        }
    }

    /** Sets whether the pool may evict this account when another one needs credit. */
    public void setInactive(boolean isNowInactive) {
        if (isInactive != isNowInactive && !isClosed) {
            isInactive = isNowInactive;
            pool.setInactive(this, isNowInactive);
        }
    }

    /** Reports that the connection has freed what it could without closing. The pool may then evict another account. */
    public void endEviction() {
        if (!isClosed) {
            setInactive(false);
            settleCredit();
            pool.endEviction(this);
        }
    }

    /** Returns all credit except that of the detached bytes. Every later reservation fails. */
    public void closeAccount() {
        isClosed = true;
        reportUnreservedBytes();
        long spareBytes = Math.max(0, grantedBytes - detachedBytes);
        pool.removeAccount(this, spareBytes);
        grantedBytes -= spareBytes;
    }

    void deliverGrant(long byteCount) {
        owner.executeTask(() -> {
            isWaiting = false;
            grantedBytes += byteCount;
            handleSpareCredit();
        });
    }

    private void handleSpareCredit() {
        if (isClosed) {
            settleCredit();
        } else {
            owner.handleGrant();
        }
    }

    void deliverEviction() {
        owner.executeTask(() -> {
            if (!isClosed) {
                owner.handleEviction();
            }
        });
    }

    private long computeRequiredBytes(long additionalBytes) {
        return roundToUnits(computeSharedBytes(additionalBytes));
    }

    private long computeSharedBytes(long additionalBytes) {
        return Math.max(
                0, commandBytes + detachedBytes + owner.measureBufferedBytes() + additionalBytes - ALLOWANCE_BYTES);
    }

    private static long roundToUnits(long byteCount) {
        return Math.ceilDiv(byteCount, UNIT_BYTES) * UNIT_BYTES;
    }
}
