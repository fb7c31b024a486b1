package io.shardgate.router.server;

import io.shardgate.core.runtime.Environment;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.router.memory.Priority;

/**
 * Decides how much of a connection's input the router reads. Invariant: beyond one small buffer, it reads only with credit, and
 * input that could wait in the socket never takes the credit that commands need in order to run.
 *
 * <p>A blocking client writes its whole pipeline before it reads, and resends all of it after a timeout or a close. So the router keeps
 * reading while such a client's replies wait, and past the pipeline limit it refuses the remaining commands.
 */
final class FlowControl {
    private static final int SMALL_BUFFER_BYTES = CreditAccount.ALLOWANCE_BYTES / 4;
    private static final long MAX_INPUT_BYTES = 256 << 10;
    private static final long MAX_INPUT_BYTES_WHILE_SENDING = 16 << 20;
    private static final long MAX_PIPELINE_BYTES = 256 << 20;

    /** A connection that holds more input gets no overdraft for reading ahead, which keeps that near the size of one reply. */
    private static final long MAX_OVERDRAFT_INPUT_BYTES = 48 << 20;

    /**
     * The first reservation of the search for a close. Most pipelines end within it, so many connections can search at once. The rest is
     * reserved as a whole, because a part of it would prove nothing.
     */
    private static final long FIRST_REQUIRED_INPUT_BYTES = 1 << 20;

    private final Environment environment;
    private final CreditAccount account;
    private final ClientConnection connection;
    private final RequestReader input;
    private final ReplyBuffer output;
    private final ReplyDelay replyDelay;
    private final ClientActivity activity;
    private final SocketBacklog backlog = new SocketBacklog();

    /** The input up to this offset has credit. */
    private long reservedInputOffset;

    /** Whether no file could take the queued input, which prevents that reservation. */
    private boolean hasSpillFailed;

    FlowControl(
            Environment environment,
            CreditAccount account,
            ClientConnection connection,
            RequestReader input,
            ReplyBuffer output,
            ReplyDelay replyDelay,
            ClientActivity activity) {
        this.environment = environment;
        this.account = account;
        this.connection = connection;
        this.input = input;
        this.output = output;
        this.replyDelay = replyDelay;
        this.activity = activity;
    }

    boolean admitsInput() {
        reserveRequiredInput();
        return input.getQueuedBytes() == 0
                || getReservedBytes() > 0
                || (input.getQueuedBytes() < getMaxQueuedBytes() && ensureReadAheadCredit());
    }

    /** Spare credit is the rest of what a command has taken at a higher priority, so the queue must not grow by it. */
    private boolean ensureReadAheadCredit() {
        return input.getQueuedBytes() + SMALL_BUFFER_BYTES <= CreditAccount.ALLOWANCE_BYTES
                ? account.ensureCredit(SMALL_BUFFER_BYTES, selectPriority())
                : account.ensurePoolCredit(SMALL_BUFFER_BYTES, selectPriority());
    }

    /** Returns the credit for the required input that has not arrived. */
    long getReservedBytes() {
        return Math.max(0, reservedInputOffset - input.getReceivedBytes());
    }

    /** Returns whether the required input has no credit, and may not wait for it. */
    boolean isAtInputLimit() {
        return hasSpillFailed && getReservedBytes() == 0 && input.getQueuedBytes() >= MAX_OVERDRAFT_INPUT_BYTES;
    }

    /** Returns the size of the next read. A buffer that only the allowance covers leaves a part of it for running its commands. */
    int reserveReadBuffer(int preferredBytes) {
        long coveredBytes = Math.max(SMALL_BUFFER_BYTES, input.getSpareBytes() + getReservedBytes());
        boolean hasCredit = preferredBytes <= coveredBytes
                || (connection.isAuthenticated()
                        && account.ensureCredit(preferredBytes + SMALL_BUFFER_BYTES, selectPriority()));
        return hasCredit ? preferredBytes : (int) coveredBytes;
    }

    void recordRead(int byteCount, boolean hasEmptiedSocket) {
        backlog.recordRead(byteCount, hasEmptiedSocket, input.getQueuedBytes() > 0, environment.getNanoTime());
    }

    SocketBacklog getBacklog() {
        return backlog;
    }

    /** Ends the deadlock with a client that cannot finish writing its pipeline, because that alone takes the memory for it. */
    void enforcePipelineLimit() {
        long heldBytes = input.getQueuedBytes() + account.getCommandBytes() + output.getBufferedBytes();
        if (activity.isDeadlocked()
                && heldBytes >= getMaxPipelineBytes()
                && !connection.isRefusingCommands()
                && !connection.isMultiplexed()
                && !admitsInput()) {
            connection.refuseFurtherCommands("TOOLARGE the pipeline exceeds the limit of " + getMaxPipelineBytes()
                    + " bytes; read its replies while sending");
        }
    }

    /** Refuses the rest of a blocked pipeline if its queued input is most of its memory. Returns whether it did. */
    boolean refuseQueuedInput() {
        boolean isRefused = activity.isBlocked()
                && input.getQueuedBytes() > Math.max(2 * MAX_INPUT_BYTES, output.getSpillableBytes())
                && !connection.isRefusingCommands()
                && !connection.isMultiplexed();
        if (isRefused) {
            connection.refuseFurtherCommands(
                    "TOOLARGE the pipelines of all clients exceed the router's memory; read the replies while sending");
        }
        return isRefused;
    }

    private void reserveRequiredInput() {
        long requiredOffset = Math.min(connection.getRequiredInputOffset(), computeMaxReservedOffset());
        long missingBytes = requiredOffset - Math.max(reservedInputOffset, input.getReceivedBytes());
        if (missingBytes <= 0 || ensureInputCredit(missingBytes)) {
            reservedInputOffset = requiredOffset;
            hasSpillFailed = false;
        } else if (input.getQueuedBytes() >= FIRST_REQUIRED_INPUT_BYTES && !hasSpillFailed) {
            input.spillInput(isSpilled -> hasSpillFailed = !isSpilled);
        }
    }

    private long computeMaxReservedOffset() {
        long firstEndOffset = input.getParsedBytes() + FIRST_REQUIRED_INPUT_BYTES;
        return input.getReceivedBytes() < firstEndOffset ? firstEndOffset : Long.MAX_VALUE;
    }

    private boolean ensureInputCredit(long byteCount) {
        if (input.getQueuedBytes() < MAX_OVERDRAFT_INPUT_BYTES) {
            return byteCount <= MAX_PIPELINE_BYTES && account.ensureCredit(byteCount, Priority.REQUIRED_INPUT);
        }
        return byteCount <= getMaxPipelineBytes() - input.getQueuedBytes()
                && account.ensureCredit(byteCount, Priority.ARRIVING);
    }

    private long getMaxQueuedBytes() {
        if (connection.isRefusingCommands()) {
            return MAX_INPUT_BYTES;
        } else if (connection.isCheckingForClose() || (activity.isBlocked() && !connection.isMultiplexed())) {
            return getMaxPipelineBytes();
        }
        boolean isSending = !connection.isMultiplexed() && (replyDelay.isActive() || output.getBufferedBytes() > 0);
        return isSending ? MAX_INPUT_BYTES_WHILE_SENDING : MAX_INPUT_BYTES;
    }

    private long getMaxPipelineBytes() {
        return Math.min(MAX_PIPELINE_BYTES, account.getPool().getMaxBytes() / 3 * 2);
    }

    private Priority selectPriority() {
        if (input.getQueuedBytes() == 0) {
            return connection.isMultiplexed() ? Priority.CALL_INPUT : Priority.READ_AHEAD;
        }
        return activity.isBlocked() && !connection.isMultiplexed() ? Priority.ARRIVING : Priority.READ_AHEAD;
    }
}
