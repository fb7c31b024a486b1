package io.shardgate.router.connection;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.StallObserver;
import io.shardgate.router.dispatch.StallObserver.Decision;
import java.util.concurrent.TimeUnit;

/**
 * Keeps one connection's plain writes from running after a stall if the client has closed the connection. That client may
 * have repeated them through another router, and written newer values since.
 *
 * <p>A stall of the router or of any one request covers all input that the client has sent until then. The close follows that
 * input, so the router reads ahead during a stall, and plain writes wait until the queued input has been read. Where that
 * fails, {@link HiddenCloseCheck} decides.
 *
 * <p>A closed connection that has made no progress for the request timeout is abandoned: not even a write with a request ID is sent for it.
 */
final class StallGuard implements StallObserver {
    static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int ROUTER_STALL_CHECK_COUNT = 20;

    private static final int REQUEST_STALL_CHECK_COUNT = 10;

    /** A connection that delivers this much between two checks may still be delivering queued input. */
    private static final long MIN_QUEUED_INPUT_BYTES = 16 << 10;

    /** More than the kernels buffer for one connection, so a client that delivers this much is still sending. */
    private static final long MAX_READ_AHEAD_BYTES = 64 << 20;

    private static final long NO_OFFSET = -1;

    private final Environment environment;
    private final StallDetector detector;
    private final ClientChannel channel;
    private final Runnable decisionListener;
    private final HiddenCloseCheck hiddenCloseCheck;
    private final long requestTimeoutNanos;
    private long pipelineStartNanos;
    private int checkedStallCount;

    /** The end of the input that has waited through a stall. */
    private long stalledInputOffset = NO_OFFSET;

    /** Positive while the client's close may be behind input that the router has not read. */
    private int remainingCheckCount;

    private boolean isCheckScheduled;
    private boolean hasStalledSinceCheck;
    private boolean hasInputFromAcceptQueue;
    private boolean isClientClosed;
    private boolean isAbandoned;
    private boolean isInputOverdue;
    private long lastCompletionNanos;

    /** {@code decisionListener} runs when a {@link Decision#WAIT} ends. */
    StallGuard(Router router, ClientChannel channel, Runnable decisionListener) {
        this.channel = channel;
        this.decisionListener = decisionListener;
        environment = router.getEnvironment();
        detector = router.getStallDetector();
        hiddenCloseCheck = new HiddenCloseCheck(environment, detector, channel, this::handleHiddenCloseCheck);
        requestTimeoutNanos = router.getSettings().getRequestTimeoutNanos();
        lastCompletionNanos = environment.getNanoTime();
    }

    /** Reports input on an idle connection. */
    void recordPipelineStart() {
        pipelineStartNanos = environment.getNanoTime();
        if (!isClientClosed) {
            stalledInputOffset = NO_OFFSET;
        }
        if (hasInputFromAcceptQueue) {
            hasInputFromAcceptQueue = false;
            startChecks(ROUTER_STALL_CHECK_COUNT);
        }
    }

    /** Reports that the new connection may have waited in the accept queue through a stall. */
    void recordStalledAccept() {
        hasInputFromAcceptQueue = true;
        detector.runAfterPollingSockets(() -> hasInputFromAcceptQueue = false);
    }

    void recordClientClose() {
        isClientClosed = true;
        hiddenCloseCheck.recordClientClose();
    }

    void abandonConnection() {
        recordClientClose();
        isAbandoned = true;
    }

    /** Reports that the command about to be decoded has waited for memory since {@code startNanos}. A close may be directly behind it. */
    void recordInputWait(long startNanos) {
        if (environment.getNanoTime() - startNanos >= StallDetector.MIN_STALL_NANOS) {
            isInputOverdue |= lacksProgress(startNanos);
            markInputStalled();
            startChecks(REQUEST_STALL_CHECK_COUNT);
        }
    }

    /** Returns whether a close behind the input would abandon the connection. */
    boolean isInputOverdue() {
        return isInputOverdue;
    }

    /** Reports the result of a command that started at {@code startNanos}. */
    void recordCompletion(long startNanos) {
        long nowNanos = environment.getNanoTime();
        recordWait(nowNanos - startNanos);
        if (!isAbandoned(startNanos)) {
            lastCompletionNanos = nowNanos;
        }
    }

    @Override
    public boolean isClientClosed() {
        return isClientClosed;
    }

    @Override
    public boolean isAbandoned(long startNanos) {
        isInputOverdue |= hiddenCloseCheck.isActive() && lacksProgress(startNanos);
        isAbandoned |= isClientClosed && (isInputOverdue || lacksProgress(startNanos));
        return isAbandoned;
    }

    private boolean lacksProgress(long startNanos) {
        long nowNanos = environment.getNanoTime();
        return Math.min(nowNanos - startNanos, nowNanos - lastCompletionNanos) >= requestTimeoutNanos;
    }

    @Override
    public void recordStall() {
        markInputStalled();
        hasStalledSinceCheck = true;
        if (!isCheckScheduled) {
            startChecks(channel.hasUnparsedInput() || channel.isInputPaused() ? REQUEST_STALL_CHECK_COUNT : 0);
        }
    }

    @Override
    public Decision checkWrite(long inputOffset) {
        if (shouldDelayWrites()) {
            return Decision.WAIT;
        }
        return isClientClosed && hasWaitedThroughStall(inputOffset) ? Decision.REFUSE : Decision.RUN;
    }

    @Override
    public Decision checkHiddenClose(boolean isPlainWrite, boolean isOldest) {
        return (isPlainWrite || isInputOverdue) && !isClientClosed
                ? hiddenCloseCheck.checkSend(isOldest)
                : Decision.RUN;
    }

    /** See {@link HiddenCloseCheck#getRequiredInputOffset}. */
    long getRequiredInputOffset() {
        return isClientClosed ? 0 : hiddenCloseCheck.getRequiredInputOffset();
    }

    @Override
    public boolean hasWaitedThroughStall(long inputOffset) {
        return remainingCheckCount > 0 || hiddenCloseCheck.isActive() || inputOffset <= stalledInputOffset;
    }

    /** Returns whether {@link #checkWrite} would return {@link Decision#WAIT}. */
    boolean shouldDelayWrites() {
        if (detector.mayPrecedeStall(pipelineStartNanos, environment.getNanoTime())
                && checkedStallCount != detector.getStallCount()) {
            checkedStallCount = detector.getStallCount();
            startChecks(ROUTER_STALL_CHECK_COUNT);
        }
        return remainingCheckCount > 0 && !isClientClosed;
    }

    /** Returns whether the channel should read input that the connection cannot handle yet, to find a close behind it. */
    boolean isReadingAhead() {
        return (isCheckScheduled || hiddenCloseCheck.isActive())
                && !isClientClosed
                && channel.getReceivedBytes() - channel.getParsedBytes() < MAX_READ_AHEAD_BYTES;
    }

    private void handleHiddenCloseCheck() {
        updateStalledInputOffset();
        isInputOverdue &= isClientClosed || hiddenCloseCheck.isActive() || remainingCheckCount > 0;
        channel.handleProgress();
    }

    private void markInputStalled() {
        updateStalledInputOffset();
        hiddenCloseCheck.recordStall();
    }

    /** After the close, that includes the input that the router has yet to read. */
    private void updateStalledInputOffset() {
        stalledInputOffset = isClientClosed ? Long.MAX_VALUE : channel.getReceivedBytes();
    }

    private void startChecks(int checkCount) {
        remainingCheckCount = checkCount;
        if (!isCheckScheduled) {
            scheduleCheck();
        }
    }

    private void scheduleCheck() {
        isCheckScheduled = true;
        hasStalledSinceCheck = false;
        long startReceivedBytes = channel.getReceivedBytes();
        long startNanos = environment.getNanoTime();
        environment.scheduleTask(CHECK_INTERVAL_NANOS, () -> checkInput(startReceivedBytes, startNanos));
        channel.handleProgress();
    }

    private void checkInput(long startReceivedBytes, long startNanos) {
        boolean wasWaiting = remainingCheckCount > 0;
        if (wasWaiting) {
            markInputStalled();
            boolean mayHaveQueuedInput = channel.isInputPaused()
                    || channel.getReceivedBytes() - startReceivedBytes >= MIN_QUEUED_INPUT_BYTES
                    || detector.hasStalledSince(startNanos, environment.getNanoTime());
            remainingCheckCount = mayHaveQueuedInput && isReadingAhead() ? remainingCheckCount - 1 : 0;
        }
        isCheckScheduled = false;
        if (remainingCheckCount > 0 || hasStalledSinceCheck) {
            scheduleCheck();
        }
        if (wasWaiting && !shouldDelayWrites()) {
            isInputOverdue &= isClientClosed || hiddenCloseCheck.isActive();
            decisionListener.run();
        }
    }
}
