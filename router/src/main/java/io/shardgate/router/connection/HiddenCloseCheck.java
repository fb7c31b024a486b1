package io.shardgate.router.connection;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.router.dispatch.StallObserver.Decision;

/**
 * Invariant: once a stall has met unread input, behind which the client's close may wait, {@link #checkSend} permits a write only on evidence
 * that the client is still connected. No timeout replaces that evidence, which is one of these:
 *
 * <ul>
 *   <li>The router has read the input to its end, or reads it as fast as it arrives.
 *   <li>More input has arrived than the kernels can buffer.
 * </ul>
 *
 * <p>A delivered reply is none, because a client that has closed only its sending side still takes replies. The second kind needs memory or
 * disk space, so it is sought only when the oldest command waits. Without that space, the command fails. See
 * journal/close-behind-unread-input.md.
 */
final class HiddenCloseCheck {
    /** Four times the largest send buffer of Linux's default settings, which also covers the buffers of one proxy. */
    private static final long MAX_CLIENT_BUFFER_BYTES = 16 << 20;

    /** After this many consecutive checks without backpressure, any remaining delay is the network's. */
    private static final int MIN_UNPAUSED_CHECK_COUNT = 10;

    /** A check may skip states, and returns only to {@link #IDLE}. */
    private enum State {
        IDLE,
        SUSPECTED,
        WRITE_WAITING,
        OLDEST_WRITE_WAITING,
        READING_AHEAD
    }

    private final Environment environment;
    private final StallDetector detector;
    private final ClientChannel channel;
    private final Runnable checkListener;
    private State state = State.IDLE;
    private long requiredInputOffset;
    private int unpausedCheckCount;
    private boolean isClientClosed;

    /** Until then, a close that followed the last evidence is younger than a stall. */
    private long evidenceExpiryNanos;

    /** {@code checkListener} runs after each check of the input, including the one that ends {@link #isActive}. */
    HiddenCloseCheck(Environment environment, StallDetector detector, ClientChannel channel, Runnable checkListener) {
        this.environment = environment;
        this.detector = detector;
        this.channel = channel;
        this.checkListener = checkListener;
        evidenceExpiryNanos = environment.getNanoTime();
    }

    boolean isActive() {
        return state != State.IDLE;
    }

    /** Returns the offset up to which the channel must read, even if it has to wait for the credit, or 0. */
    long getRequiredInputOffset() {
        return state == State.READING_AHEAD ? requiredInputOffset : 0;
    }

    void recordClientClose() {
        isClientClosed = true;
    }

    void recordStall() {
        if (state == State.IDLE
                && !isClientClosed
                && mayHaveUnreadInput()
                && environment.getNanoTime() - evidenceExpiryNanos >= 0) {
            state = State.SUSPECTED;
            unpausedCheckCount = 0;
            scheduleCheck();
        }
    }

    /** {@code isOldest} is whether every earlier command of the connection has been answered. */
    Decision checkSend(boolean isOldest) {
        if (state == State.IDLE) {
            return Decision.RUN;
        } else if (isOldest && state == State.READING_AHEAD && channel.isAtInputLimit()) {
            return Decision.REFUSE;
        }
        advanceState(isOldest ? State.OLDEST_WRITE_WAITING : State.WRITE_WAITING);
        return Decision.WAIT;
    }

    private void advanceState(State nextState) {
        if (state.compareTo(nextState) < 0) {
            state = nextState;
        }
    }

    private boolean mayHaveUnreadInput() {
        return channel.isInputPaused() || channel.hasUnreadInput();
    }

    private void scheduleCheck() {
        long startReceivedBytes = channel.getReceivedBytes();
        long startNanos = environment.getNanoTime();
        environment.scheduleTask(StallGuard.CHECK_INTERVAL_NANOS, () -> checkInput(startReceivedBytes, startNanos));
    }

    private void checkInput(long startReceivedBytes, long startNanos) {
        long nowNanos = environment.getNanoTime();
        boolean hasRouterStalled = detector.hasStalledSince(startNanos, nowNanos);
        boolean hasReceivedInput = channel.getReceivedBytes() > startReceivedBytes;
        unpausedCheckCount = channel.isInputPaused() || hasRouterStalled ? 0 : unpausedCheckCount + 1;
        if (hasRouterStalled) {
            // The evidence so far may predate a close.
            updateRequiredInputOffset();
        } else if (isClientClosed || hasEvidence(hasReceivedInput)) {
            evidenceExpiryNanos = state == State.SUSPECTED ? nowNanos : nowNanos + StallDetector.MIN_STALL_NANOS;
            state = State.IDLE;
        } else if (channel.isInputPaused() && state.compareTo(State.OLDEST_WRITE_WAITING) >= 0) {
            state = State.READING_AHEAD;
            updateRequiredInputOffset();
        }
        if (isActive()) {
            scheduleCheck();
        }
        checkListener.run();
    }

    private boolean hasEvidence(boolean hasReceivedInput) {
        if (state == State.READING_AHEAD && channel.getReceivedBytes() >= requiredInputOffset) {
            return true;
        } else if (channel.isInputPaused()) {
            return false;
        }
        return unpausedCheckCount >= MIN_UNPAUSED_CHECK_COUNT || !(hasReceivedInput || mayHaveUnreadInput());
    }

    private void updateRequiredInputOffset() {
        long arrivedBytes = channel.estimateArrivedBytes();
        requiredInputOffset = arrivedBytes + Math.min(MAX_CLIENT_BUFFER_BYTES, Long.MAX_VALUE - arrivedBytes);
    }
}
