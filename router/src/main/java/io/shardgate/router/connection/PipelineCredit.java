package io.shardgate.router.connection;

import static io.shardgate.protocol.admission.AdmissionLimits.CONNECTION_WINDOW_BYTES;

import io.shardgate.router.dispatch.RequestCredit;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.Priority;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Divides a connection's credit among its ordered commands. Invariant: the command whose reply the client needs next is never limited by
 * what later commands hold, so the pipeline cannot deadlock.
 */
final class PipelineCredit {
    /** Discarding a reply that is somewhat larger than expected would waste its transfer. */
    private static final long MAX_ARRIVING_BYTES = CONNECTION_WINDOW_BYTES * 3 / 2;

    private record Waiter(long commandIndex, BooleanSupplier retry) {}

    private final ClientChannel channel;
    private final CreditAccount account;
    private final ReplyQueue replies;
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(1, Comparator.comparingLong(Waiter::commandIndex));

    /** Starts high, so that a new connection has few reads in flight until its replies have proved small. */
    private int averageReplyBytes = 128 << 10;

    private boolean isRetrying;

    PipelineCredit(ClientChannel channel, CreditAccount account, ReplyQueue replies) {
        this.channel = channel;
        this.account = account;
        this.replies = replies;
    }

    /** Returns whether the connection may take a further command. */
    boolean hasCapacity() {
        return replies.getSize() == 0 || (waiters.isEmpty() && account.getCommandBytes() < CONNECTION_WINDOW_BYTES);
    }

    void recordReadReply(int replyBytes) {
        averageReplyBytes += (replyBytes - averageReplyBytes) / 8;
    }

    /** Returns the credit for the requests of {@code command}, whose replies may have {@code maxReplyBytes} together. */
    RequestCredit createCredit(PendingCommand command, long maxReplyBytes) {
        return new CommandCredit(command, maxReplyBytes);
    }

    /** Returns whether the router may create a reply of {@code replyBytes} for the next command, and its copy in RESP2. */
    boolean ensureLocalReplyCredit(long replyBytes) {
        boolean isOldest = replies.getSize() == 0 && channel.getUnsentBytes() == 0;
        return account.ensureCredit(2 * replyBytes, isOldest ? Priority.REQUIRED : Priority.PIPELINED);
    }

    /** Calls {@code retry} for the next command after each progress of the connection, until it returns true. */
    void awaitLocalReplyCredit(BooleanSupplier retry) {
        waiters.add(new Waiter(Long.MAX_VALUE, retry));
    }

    /** Repeats the admission of the waiting requests, oldest first. */
    void retryWaiters() {
        if (!isRetrying) {
            isRetrying = true;
            for (Waiter waiter = waiters.poll(); waiter != null; waiter = waiters.poll()) {
                if (!waiter.retry.getAsBoolean()) {
                    waiters.add(waiter);
                    break;
                }
            }
            isRetrying = false;
        }
    }

    private final class CommandCredit implements RequestCredit {
        private final PendingCommand command;
        private long remainingReplyBytes;
        private int waitingCount;

        CommandCredit(PendingCommand command, long maxReplyBytes) {
            this.command = command;
            remainingReplyBytes = maxReplyBytes;
        }

        @Override
        public CreditAccount getAccount() {
            return account;
        }

        @Override
        public Priority getPriority() {
            return replies.isOldest(command) && (channel.getUnsentBytes() == 0 || command.isBlockingEviction)
                    ? Priority.REQUIRED
                    : Priority.PIPELINED;
        }

        @Override
        public boolean reserveBytes(long byteCount, boolean isReplyArriving) {
            if (getPriority() == Priority.REQUIRED) {
                return account.reserveBytes(byteCount, Priority.REQUIRED);
            }
            long usedBytes = account.getCommandBytes() + channel.getUnsentBytes() + byteCount;
            return isReplyArriving
                    ? usedBytes <= MAX_ARRIVING_BYTES && account.reserveBytes(byteCount, Priority.ARRIVING_REPLY)
                    : usedBytes <= CONNECTION_WINDOW_BYTES && account.reserveBytes(byteCount, Priority.PIPELINED);
        }

        @Override
        public int getDefaultReplyBytes() {
            return getPriority() == Priority.REQUIRED ? 0 : averageReplyBytes / command.partCount;
        }

        @Override
        public boolean countReplyBytes(int byteCount) {
            remainingReplyBytes -= byteCount;
            return remainingReplyBytes >= 0;
        }

        @Override
        public void awaitAdmission(BooleanSupplier retry) {
            waiters.add(new Waiter(command.index, retry));
            channel.handleProgress();
        }

        @Override
        public void addWaitingCount(int deltaCount) {
            waitingCount += deltaCount;
        }

        @Override
        public boolean hasWaitingRequest() {
            return waitingCount > 0;
        }
    }
}
