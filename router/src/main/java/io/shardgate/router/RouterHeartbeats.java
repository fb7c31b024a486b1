package io.shardgate.router;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.message.MapMessage.RouterHeartbeat;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.Release;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reports a router process to every coordinator, so that a newly elected one already knows which routers are down, and
 * which were stopped on purpose. It runs on one event loop of the process.
 */
public final class RouterHeartbeats {
    private static final long INTERVAL_NANOS = SECONDS.toNanos(1);

    private final Environment environment;
    private final List<String> coordinatorAddresses;
    private final Supplier<String> problemSupplier;
    private boolean isStopping;

    public RouterHeartbeats(
            Environment environment, List<String> coordinatorAddresses, Supplier<String> problemSupplier) {
        this.problemSupplier = problemSupplier;
        this.environment = environment;
        this.coordinatorAddresses = coordinatorAddresses;
    }

    public void sendPeriodically() {
        sendHeartbeats();
        environment.scheduleTask(INTERVAL_NANOS, this::sendPeriodically);
    }

    public void reportStop() {
        isStopping = true;
        sendHeartbeats();
    }

    private void sendHeartbeats() {
        for (String address : environment.getCoordinatorAddresses(coordinatorAddresses)) {
            Peer coordinator = environment.getCoordinatorPeer(address);
            if (coordinator.isWritable()) {
                coordinator.sendMessage(new RouterHeartbeat(
                        environment.getNodeId(), isStopping, problemSupplier.get(), Release.VERSION));
            }
        }
    }
}
