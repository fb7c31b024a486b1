package io.shardgate.router.memory;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import java.util.function.IntSupplier;

/**
 * The replies to the finished parts of one command, while it waits for another part. Invariant: the replies that wait for one group take no more
 * than that group's share of the pool for long. A command that exceeds it drops its replies, and starts again once all parts have been answered.
 * Each further round has higher limits, so every command ends.
 */
public final class RetainedReplies {
    private final Environment environment;
    private final CreditAccount account;
    private int roundCount = 1;
    private Runnable dropListener = () -> {};
    private long retainedBytes;
    private int groupId;

    /** The part of {@link #retainedBytes} that counts for {@link #groupId}: all or nothing. */
    private long groupBytes;

    private boolean isDropped;
    private boolean isCheckScheduled;

    public RetainedReplies(Environment environment, CreditAccount account) {
        this.environment = environment;
        this.account = account;
    }

    /** {@code listener} must make the replies unreachable. */
    public void setDropListener(Runnable listener) {
        dropListener = listener;
    }

    /** Returns whether the replies of this round were dropped, so that the caller must keep no further one. */
    public boolean isDropped() {
        return isDropped;
    }

    public void addBytes(long byteCount) {
        retainedBytes += byteCount;
        account.addBytes(byteCount);
    }

    /** Reports the group of a part that has not been answered. Drops the replies if other commands have used up its share. */
    public void awaitGroup(IntSupplier awaitedGroupId) {
        if (retainedBytes <= CreditAccount.ALLOWANCE_BYTES) {
            return;
        }
        endWait();
        groupId = awaitedGroupId.getAsInt();
        groupBytes = retainedBytes;
        if (account.getPool().addRetainedBytes(groupId, groupBytes) - groupBytes >= getMaxBytes()) {
            dropReplies();
        }
    }

    /** Drops replies that exceed the share alone, once no further one arrives. */
    public void dropAfterStall() {
        long startBytes = groupBytes;
        if (startBytes >= getMaxBytes() && !isCheckScheduled) {
            isCheckScheduled = true;
            environment.scheduleTask(StallDetector.MIN_STALL_NANOS * roundCount, () -> {
                isCheckScheduled = false;
                if (groupBytes == startBytes) {
                    dropReplies();
                } else {
                    dropAfterStall();
                }
            });
        }
    }

    /** Keeps the replies, without counting them for a group, because all parts have been answered. */
    public void endWait() {
        if (groupBytes > 0) {
            account.getPool().addRetainedBytes(groupId, -groupBytes);
            groupBytes = 0;
        }
    }

    /** Returns whether the replies were dropped for a group whose share is still used up. */
    public boolean isShareUsedUp() {
        CreditPool pool = account.getPool();
        return isDropped && pool.addRetainedBytes(groupId, 0) >= pool.getRetainedShareBytes();
    }

    /** Releases the credit of all replies. The next round may follow. */
    public void endRound() {
        roundCount += isDropped ? 1 : 0;
        isDropped = false;
        releaseBytes();
    }

    private long getMaxBytes() {
        return Math.min(account.getPool().getRetainedShareBytes(), Integer.MAX_VALUE) * roundCount;
    }

    private void dropReplies() {
        isDropped = true;
        releaseBytes();
        dropListener.run();
    }

    private void releaseBytes() {
        endWait();
        addBytes(-retainedBytes);
    }
}
