package io.shardgate.router.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.shardgate.router.connection.ClientConnection;
import io.shardgate.router.memory.CreditAccount;
import io.shardgate.transport.IoBackend;

/** Observes a client on which the release of memory depends. Its timer only decides when a connection may be closed, never a reply. */
final class ClientActivity {
    private static final long CHECK_INTERVAL_MILLIS = 100;

    /** A client is inactive after this many checks without progress. */
    private static final int MAX_CHECK_COUNT = 10;

    /** A client that sends less in those checks could keep an incomplete request in memory for hours. */
    private static final int MIN_PROGRESS_BYTES = 4 << 10;

    private final Channel channel;
    private final CreditAccount account;
    private final ClientConnection connection;
    private final RequestReader input;
    private final ReplyBuffer output;
    private final ConnectionTimer timer;
    private long progressReceivedBytes;
    private boolean isBlocked;

    /** The number of consecutive checks in which the connection has waited for its client. */
    private int silentCheckCount;

    /** The number of those in which the kernel has transmitted nothing to the client either. */
    private int inactiveCheckCount;

    /** The listener of {@code timer} must lead to {@link #watchClient}. */
    ClientActivity(
            Channel channel,
            CreditAccount account,
            ClientConnection connection,
            RequestReader input,
            ReplyBuffer output,
            ConnectionTimer timer) {
        this.channel = channel;
        this.account = account;
        this.connection = connection;
        this.input = input;
        this.output = output;
        this.timer = timer;
    }

    /** Returns whether the client has read none of its waiting replies in the last interval. */
    boolean isBlocked() {
        return isBlocked;
    }

    /** Returns whether neither side can send, so that the client may be blocked in its write. */
    boolean isDeadlocked() {
        return isBlocked && silentCheckCount >= MAX_CHECK_COUNT;
    }

    /** Returns for how long the client has neither read its waiting replies nor sent. */
    long getBlockedMillis() {
        return isBlocked ? inactiveCheckCount * CHECK_INTERVAL_MILLIS : 0;
    }

    /** Schedules the next check, if the connection holds credit or replies. */
    void watchClient() {
        isBlocked &= output.getBufferedBytes() > 0;
        if (output.getBufferedBytes() == 0 && account.getGrantedBytes() == 0) {
            silentCheckCount = 0;
            inactiveCheckCount = 0;
        } else if (!timer.isSet()) {
            long startProgress = output.getProgress();
            timer.scheduleTask(MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS), () -> checkClient(startProgress));
        }
        account.setInactive(inactiveCheckCount >= MAX_CHECK_COUNT && (isBlocked || isAwaitingInput()));
    }

    /** Keeps the connection from being evicted again at once. */
    void restartInactivity() {
        inactiveCheckCount = 0;
    }

    void stopWatching() {
        timer.cancelTask();
    }

    private void checkClient(long startProgress) {
        boolean wasBlocked = isBlocked;
        isBlocked = output.getBufferedBytes() > 0 && output.getProgress() <= startProgress;
        boolean isSending = input.getReceivedBytes() - progressReceivedBytes >= MIN_PROGRESS_BYTES
                && !connection.isRefusingCommands();
        if (isSending || !(isBlocked ? wasBlocked : isAwaitingInput())) {
            progressReceivedBytes = input.getReceivedBytes();
            silentCheckCount = 0;
            inactiveCheckCount = 0;
            return;
        }
        silentCheckCount++;
        // A slow reader opens its TCP window long before the socket accepts another chunk.
        boolean isReading = isBlocked && IoBackend.hasRecentlyTransmitted(channel, 2 * CHECK_INTERVAL_MILLIS);
        inactiveCheckCount = isReading ? 0 : inactiveCheckCount + 1;
    }

    private boolean isAwaitingInput() {
        return output.getBufferedBytes() == 0 && !connection.hasPendingCommands() && !input.hasQueuedInput();
    }
}
