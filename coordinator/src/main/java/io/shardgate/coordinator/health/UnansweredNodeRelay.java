package io.shardgate.coordinator.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Runs on a coordinator that is not elected. A node sends it heartbeats only while the elected one does not answer, so it names their
 * senders to that one's {@link IsolationDetector}.
 */
public final class UnansweredNodeRelay {
    private static final long RELAY_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final Environment environment;
    private final Supplier<List<String>> peerAddresses;
    private final CoalescedTask relayTask;
    private final Set<String> nodeIds = new TreeSet<>();

    public UnansweredNodeRelay(Environment environment, Supplier<List<String>> peerAddresses) {
        this.environment = environment;
        this.peerAddresses = peerAddresses;
        this.relayTask = new CoalescedTask(environment, this::sendReports);
    }

    public void recordHeartbeat(String nodeId) {
        nodeIds.add(nodeId);
        relayTask.scheduleRun(RELAY_INTERVAL_NANOS);
    }

    private void sendReports() {
        for (String address : peerAddresses.get()) {
            nodeIds.forEach(nodeId ->
                    environment.getCoordinatorPeer(address).sendMessage(new StallReport(nodeId, false, true)));
        }
        nodeIds.clear();
    }
}
