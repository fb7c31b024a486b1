package io.shardgate.router.connection;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.StallDetector;
import io.shardgate.protocol.RespWriter;
import io.shardgate.router.Router;
import io.shardgate.router.dispatch.CallDispatcher;

/**
 * Keeps one connection's plain writes from running after a stall of the router if the client has closed the connection. That
 * client may have repeated them through another router, and written newer values since.
 *
 * <p>The close follows the writes in the input. So they wait until the input that was queued has been read.
 */
final class StallGuard {
    static final byte[] ABANDONED_WRITE_ERROR = RespWriter.encodeError(
            "TRYAGAIN not executed, because the router stalled and the client has closed the connection");

    private static final int MAX_CHECK_COUNT = 20;

    /** A connection that delivers this much between two checks may still be delivering queued input. */
    private static final long MIN_QUEUED_INPUT_BYTES = 16 << 10;

    enum Decision {
        RUN,
        WAIT,
        REFUSE
    }

    private final Environment environment;
    private final StallDetector detector;
    private final ClientChannel channel;
    private final Runnable decisionListener;
    private Decision decision = Decision.RUN;
    private long pipelineStartNanos;
    private int checkedStallCount;
    private boolean isClientClosed;

    /** {@code decisionListener} runs when a {@link Decision#WAIT} ends. */
    StallGuard(Router router, ClientChannel channel, Runnable decisionListener) {
        this.channel = channel;
        this.decisionListener = decisionListener;
        environment = router.getEnvironment();
        detector = router.getStallDetector();
    }

    /** Reports input on an idle connection. */
    void recordPipelineStart() {
        pipelineStartNanos = environment.getNanoTime();
    }

    void recordClientClose() {
        isClientClosed = true;
    }

    boolean isClientClosed() {
        return isClientClosed;
    }

    boolean isWaiting() {
        return decision == Decision.WAIT;
    }

    /** Decides about a plain write that is ready to start. */
    Decision checkWrite() {
        if (decision == Decision.RUN
                && detector.mayPrecedeStall(pipelineStartNanos, environment.getNanoTime())
                && checkedStallCount != detector.getStallCount()) {
            checkedStallCount = detector.getStallCount();
            decision = Decision.WAIT;
            scheduleCheck(MAX_CHECK_COUNT);
        }
        return decision;
    }

    private void scheduleCheck(int remainingCheckCount) {
        long startReceivedBytes = channel.getReceivedBytes();
        environment.scheduleTask(CallDispatcher.CLOSE_DETECTION_NANOS, () -> {
            boolean hasQueuedInput = channel.getReceivedBytes() - startReceivedBytes >= MIN_QUEUED_INPUT_BYTES;
            if (hasQueuedInput && !isClientClosed && remainingCheckCount > 1) {
                scheduleCheck(remainingCheckCount - 1);
            } else {
                decision = isClientClosed ? Decision.REFUSE : Decision.RUN;
                decisionListener.run();
            }
        });
    }
}
