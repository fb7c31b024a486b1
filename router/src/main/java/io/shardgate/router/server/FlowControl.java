package io.shardgate.router.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.transport.IoBackend;
import io.shardgate.transport.NettyEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory of one connection: it decides how far the router reads ahead, and handles a client that stops reading
 * or sending.
 *
 * <p>A blocking client writes its whole pipeline before it reads, and resends all of it after a timeout or a close. So the
 * router keeps reading while such a client's replies wait, and past the limit it refuses the remaining commands.
 */
final class FlowControl {
    private static final Logger LOGGER = LoggerFactory.getLogger(FlowControl.class);

    private static final long MAX_INPUT_BYTES = 256 << 10;
    private static final long MAX_INPUT_BYTES_WHILE_SENDING = 16 << 20;
    private static final long MAX_INPUT_BYTES_WHILE_BLOCKED = 256 << 20;
    private static final long REPORT_GRANULARITY_BYTES = 2 << 10;
    private static final int MIN_RESERVED_REPLY_BYTES = 8 << 10;

    /** The same for a client that has not read its earlier replies. Below it, an error would save no memory. */
    private static final int MIN_RESERVED_UNREAD_REPLY_BYTES = 256;

    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** After this many checks in which neither side could send, the client is assumed to be blocked in its write. */
    private static final int DEADLOCK_CHECK_COUNT = 10;

    private final Channel channel;
    private final ClientConnection connection;
    private final RequestReader input;
    private final ReplyBuffer output;
    private final ReplyDelay replyDelay;
    private final MemoryBudget budget;
    private final long writeTimeoutNanos;
    private final ConnectionTimer outputTimer;
    private final ConnectionTimer inputTimer;
    private long reportedBytes;
    private long reportedInputBytes;
    private boolean hasCloseCheckPermit;

    /** The number of consecutive checks in which the client has read none of its waiting replies. */
    private int blockedCheckCount;

    /** The number of those in which it has sent nothing that the router keeps either. */
    private int silentCheckCount;

    /** The number of those in which the kernel has transmitted nothing to it either. */
    private int inactiveCheckCount;

    /** {@code serviceRequest} runs after each check, and must lead to {@link #watchProgress}. */
    FlowControl(
            RespServer server,
            NettyEnvironment environment,
            Channel channel,
            ClientConnection connection,
            RequestReader input,
            ReplyBuffer output,
            ReplyDelay replyDelay,
            Runnable serviceRequest) {
        this.replyDelay = replyDelay;
        this.channel = channel;
        this.connection = connection;
        this.input = input;
        this.output = output;
        budget = server.getBudget();
        writeTimeoutNanos = server.getSettings().writeTimeout().toNanos();
        outputTimer = new ConnectionTimer(environment, serviceRequest);
        inputTimer = new ConnectionTimer(environment, serviceRequest);
    }

    boolean admitsInput() {
        if (admitsCloseCheck()) {
            return true;
        }
        long queuedBytes = input.getQueuedBytes();
        if (queuedBytes < MAX_INPUT_BYTES) {
            return queuedBytes == 0 || budget.admitsInput();
        }
        if (queuedBytes < MAX_INPUT_BYTES_WHILE_SENDING && replyDelay.isActive() && budget.admitsOptionalReadAhead()) {
            return true;
        }
        boolean isBlocked = blockedCheckCount > 0 && !connection.isMultiplexed();
        long maxBytes = isBlocked
                ? MAX_INPUT_BYTES_WHILE_BLOCKED
                : output.getBufferedBytes() > 0 ? MAX_INPUT_BYTES_WHILE_SENDING : 0;
        return queuedBytes < maxBytes && budget.admitsReadAhead() && !connection.isRefusingCommands();
    }

    /** Returns whether the connection should be closed, because its client reads nothing and would repeat no write. */
    boolean hasTimedOut() {
        return inactiveCheckCount * CHECK_INTERVAL_NANOS >= writeTimeoutNanos && !connection.mayRepeatWrite();
    }

    boolean reserveReplyBytes(int replyBytes, boolean isWrite) {
        if (replyBytes < MIN_RESERVED_UNREAD_REPLY_BYTES
                || (replyBytes < MIN_RESERVED_REPLY_BYTES && output.getBufferedBytes() == 0)) {
            return true;
        }
        boolean isReserved = budget.reserveReplyBytes(replyBytes, isWrite, reportedBytes);
        reportedBytes += isReserved ? replyBytes : 0;
        return isReserved;
    }

    /** Refuses what the budget has no room for, and reports the remaining memory to it. */
    void enforceBudget() {
        long incompleteBytes = input.getIncompleteBytes();
        if (incompleteBytes > MemoryBudget.SMALL_BYTES && incompleteBytes > budget.getMaxIncompleteBytes()) {
            budget.countRefusal();
            input.discardIncompleteRequests(budget.getMaxIncompleteBytes());
        }
        reportBytes(
                input.getRequestBytes() + connection.getBufferedBytes() + output.getBufferedBytes(),
                input.getQueuedBytes());
    }

    /** Handles input that arrives although reading is paused: epoll delivers the whole rest of a closed connection. */
    void handleExcessInput() {
        if (budget.isInputExhausted() && connection.isMultiplexed()) {
            // An error would need the ID of each call.
            input.releaseInput();
            connection.endInput();
        } else if (budget.isInputExhausted()) {
            refusePipeline();
        }
    }

    /** Starts the checks that the connection's present state needs. */
    void watchProgress() {
        if (output.getBufferedBytes() == 0) {
            blockedCheckCount = 0;
            silentCheckCount = 0;
            inactiveCheckCount = 0;
        } else if (!outputTimer.isSet()) {
            long startProgress = output.getProgress();
            long startReceivedBytes = input.getReceivedBytes();
            outputTimer.scheduleTask(CHECK_INTERVAL_NANOS, () -> checkOutput(startProgress, startReceivedBytes));
        }
        if (!inputTimer.isSet() && input.getIncompleteBytes() > MemoryBudget.SMALL_BYTES) {
            long startReceivedBytes = input.getReceivedBytes();
            long startRefusalCount = budget.getRefusalCount();
            inputTimer.scheduleTask(writeTimeoutNanos, () -> {
                if (input.getReceivedBytes() == startReceivedBytes && budget.getRefusalCount() > startRefusalCount) {
                    input.discardIncompleteRequests(MemoryBudget.SMALL_BYTES);
                }
            });
        }
    }

    void releaseResources() {
        outputTimer.cancelTask();
        inputTimer.cancelTask();
        releaseCloseCheckPermit();
        reportBytes(0, 0);
    }

    private boolean admitsCloseCheck() {
        if (!connection.isCheckingForClose() || connection.isRefusingCommands()) {
            releaseCloseCheckPermit();
            return false;
        } else if (budget.admitsReadAhead()) {
            return true;
        }
        hasCloseCheckPermit =
                hasCloseCheckPermit || budget.getCloseCheckPermit().tryAcquire();
        return hasCloseCheckPermit && budget.admitsCloseCheck();
    }

    private void releaseCloseCheckPermit() {
        if (hasCloseCheckPermit) {
            hasCloseCheckPermit = false;
            budget.getCloseCheckPermit().release();
        }
    }

    private void checkOutput(long startProgress, long startReceivedBytes) {
        boolean isBlocked = output.getBufferedBytes() > 0 && output.getProgress() <= startProgress;
        boolean isSending = input.getReceivedBytes() > startReceivedBytes && !connection.isRefusingCommands();
        blockedCheckCount = isBlocked ? blockedCheckCount + 1 : 0;
        silentCheckCount = isBlocked && !isSending ? silentCheckCount + 1 : 0;
        // A slow reader opens its TCP window long before the socket accepts another chunk.
        boolean isInactive = silentCheckCount > 0
                && !IoBackend.hasRecentlyTransmitted(channel, NANOSECONDS.toMillis(2 * CHECK_INTERVAL_NANOS));
        inactiveCheckCount = isInactive ? inactiveCheckCount + 1 : 0;

        if (silentCheckCount >= DEADLOCK_CHECK_COUNT && !admitsInput()) {
            refusePipeline();
        }
    }

    private void refusePipeline() {
        if (connection.isRefusingCommands() || connection.isMultiplexed()) {
            return;
        }
        long limitBytes = Math.min(MAX_INPUT_BYTES_WHILE_BLOCKED, budget.getMaxReadAheadBytes());
        String errorText = input.getQueuedBytes() > limitBytes / 8 * 7
                ? "TOOLARGE the pipeline exceeds the limit of " + limitBytes + " bytes; read its replies while sending"
                : "TRYAGAIN the router has no free memory for the rest of the pipeline";
        LOGGER.warn(
                "Refusing the remaining commands of client {} with queuedBytes={}: {}",
                channel.remoteAddress(),
                input.getQueuedBytes(),
                errorText);
        connection.refuseFurtherCommands(errorText);
    }

    private void reportBytes(long bufferedBytes, long inputBytes) {
        long deltaBytes = bufferedBytes - bufferedBytes % REPORT_GRANULARITY_BYTES - reportedBytes;
        if (deltaBytes != 0) {
            reportedBytes += deltaBytes;
            budget.addBytes(deltaBytes);
        }
        if (inputBytes != reportedInputBytes) {
            budget.addInputBytes(inputBytes - reportedInputBytes);
            reportedInputBytes = inputBytes;
        }
    }
}
