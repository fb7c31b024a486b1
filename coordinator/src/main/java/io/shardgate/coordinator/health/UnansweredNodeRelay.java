package io.shardgate.coordinator.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.RelayContacts;
import io.shardgate.core.message.ControlMessage.StallReport;
import io.shardgate.core.runtime.CoalescedTask;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Runs on a coordinator that is not elected. A node sends it heartbeats only while the elected one does not answer, so it names their
 * senders to that one's {@link IsolationDetector}.
 */
public final class UnansweredNodeRelay {
    private static final long RELAY_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** Above the interval of 5 s at which a node confirms its connection to every coordinator. */
    private static final long CONTACT_VALIDITY_NANOS = SECONDS.toNanos(7);

    private static final long LOST_PRIMARY_SILENCE_MILLIS = 3_000;

    private final Environment environment;
    private final Supplier<List<Peer>> otherCoordinators;
    private final CoalescedTask relayTask;
    private final Set<String> nodeIds = new TreeSet<>();
    private final Set<String> joiningNodeIds = new TreeSet<>();
    private final Map<String, Long> contactNanosByNodeId = new TreeMap<>();
    private long lastHeartbeatNanos;

    public UnansweredNodeRelay(Environment environment, Supplier<List<Peer>> otherCoordinators) {
        this.environment = environment;
        this.otherCoordinators = otherCoordinators;
        this.lastHeartbeatNanos = environment.getNanoTime();
        this.relayTask = new CoalescedTask(environment, this::sendReports);
    }

    public void recordContact(String nodeId) {
        contactNanosByNodeId.put(nodeId, environment.getNanoTime());
    }

    public void recordHeartbeat(Heartbeat heartbeat) {
        if (environment.getNanoTime() - lastHeartbeatNanos > RELAY_INTERVAL_NANOS) {
            // The partition that has just begun may have ended these connections too.
            contactNanosByNodeId.clear();
        }
        lastHeartbeatNanos = environment.getNanoTime();
        (heartbeat.hasJoined() ? nodeIds : joiningNodeIds).add(heartbeat.nodeId());
        if (heartbeat.route() == null
                || heartbeat.needsNewTerm()
                || heartbeat.primarySilenceMillis() >= LOST_PRIMARY_SILENCE_MILLIS) {
            // Like a new process, the node waits to join a term.
            joiningNodeIds.add(heartbeat.nodeId());
        }
        relayTask.scheduleRun(RELAY_INTERVAL_NANOS);
    }

    private void sendReports() {
        contactNanosByNodeId.values().removeIf(nanos -> environment.getNanoTime() - nanos > CONTACT_VALIDITY_NANOS);
        RelayContacts contacts =
                new RelayContacts(List.copyOf(contactNanosByNodeId.keySet()), List.copyOf(joiningNodeIds));
        for (Peer coordinator : otherCoordinators.get()) {
            coordinator.sendMessage(new StallReport(environment.getNodeId(), false, false, contacts));
            nodeIds.forEach(nodeId -> coordinator.sendMessage(new StallReport(nodeId, false, true)));
        }
        nodeIds.clear();
        joiningNodeIds.clear();
    }
}
