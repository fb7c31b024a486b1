package io.shardgate.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shardgate.core.message.ControlMessage.StallReport;
import java.util.List;

/**
 * Tells the coordinators, from another thread, that a node's event loop is stalled while its process is running. Without
 * it, a primary that is short of CPU looks like a paused one. See journal/failure-detection.md.
 */
public final class StallReporter {
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** Above the tick interval of an idle storage node. */
    private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(350);

    /** A connection that is opened only during a stall would deliver its report too late. */
    private static final int CHECKS_PER_KEEP_ALIVE = 25;

    private final NettyEnvironment environment;
    private final NettyEnvironment observedEnvironment;
    private final String nodeId;
    private final List<String> coordinatorAddresses;
    private long checkCount;

    /** The reporter runs on {@code environment}, whose state machine must ignore the coordinators' disconnects. */
    public StallReporter(
            NettyEnvironment environment,
            NettyEnvironment observedEnvironment,
            String nodeId,
            List<String> coordinatorAddresses) {
        this.environment = environment;
        this.observedEnvironment = observedEnvironment;
        this.nodeId = nodeId;
        this.coordinatorAddresses = coordinatorAddresses;
    }

    /** Callable from any thread. The reports end when either environment stops. */
    public void startReports() {
        environment.execute(this::checkEventLoop);
    }

    private void checkEventLoop() {
        if (observedEnvironment.isStopped()) {
            return;
        }
        boolean isStalled = observedEnvironment.getBatchingEventLoop().getIterationAgeNanos() >= MIN_STALL_NANOS;
        if (isStalled || checkCount % CHECKS_PER_KEEP_ALIVE == 0) {
            StallReport report = new StallReport(nodeId, isStalled, false);
            for (String address : environment.getCoordinatorAddresses(coordinatorAddresses)) {
                if (environment.getCoordinatorPeer(address).isWritable()) {
                    environment.getCoordinatorPeer(address).sendMessage(report);
                }
            }
        }
        checkCount++;
        environment.scheduleTask(CHECK_INTERVAL_NANOS, this::checkEventLoop);
    }
}
