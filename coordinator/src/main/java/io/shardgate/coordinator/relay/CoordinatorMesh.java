package io.shardgate.coordinator.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.MetadataStore.Reachability;
import io.shardgate.core.message.RelayMessage.CoordinatorPing;
import io.shardgate.core.runtime.Environment;
import io.shardgate.core.runtime.Peer;
import io.shardgate.core.runtime.Release;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Tells the store whether a majority of the coordinators, this one included, can connect to this one. It counts its own ticks instead of
 * time, so a pause or a stalled event loop is no evidence.
 */
public final class CoordinatorMesh {
    private static final long TICK_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final int MAX_SILENT_TICK_COUNT = 4;

    /** Lower, so that a fault which separates all coordinators at once makes none of them a successor. */
    private static final int MAX_SILENT_TICK_COUNT_OF_SUCCESSOR = 2;

    private record ReceivedPing(long tick, List<String> heardNodeIds, String version) {}

    private final Environment environment;
    private final MetadataStore store;
    private final BooleanSupplier isElected;
    private final Map<String, ReceivedPing> pingsByNodeId = new TreeMap<>();
    private long tickCount;
    private long reachableLeaderTick;

    public CoordinatorMesh(Environment environment, MetadataStore store, BooleanSupplier isElected) {
        this.environment = environment;
        this.store = store;
        this.isElected = isElected;
    }

    public List<Peer> listPeers() {
        return store.listCoordinatorAddresses().stream()
                .filter(address -> !address.equals(store.getOwnAddress()))
                .map(environment::getCoordinatorPeer)
                .toList();
    }

    public void runTicks() {
        tickCount++;
        pingsByNodeId.values().removeIf(received -> tickCount - received.tick() > MAX_SILENT_TICK_COUNT);
        Reachability reachability = findReachability();
        store.setReachability(reachability);
        CoordinatorPing ping = new CoordinatorPing(
                environment.getNodeId(),
                isElected.getAsBoolean() && reachability != Reachability.UNREACHABLE,
                List.copyOf(pingsByNodeId.keySet()),
                Release.VERSION);
        listPeers().stream().filter(Peer::isWritable).forEach(peer -> peer.sendMessage(ping));
        environment.scheduleTask(TICK_INTERVAL_NANOS, this::runTicks);
    }

    public void recordPing(CoordinatorPing ping) {
        // The own address may be listed under an alias.
        if (!ping.nodeId().equals(environment.getNodeId())) {
            pingsByNodeId.put(ping.nodeId(), new ReceivedPing(tickCount, ping.heardNodeIds(), ping.version()));
            reachableLeaderTick = ping.isReachableLeader() ? tickCount : reachableLeaderTick;
        }
    }

    /** Returns an empty string if the coordinator has not reported its release recently. */
    public String getVersion(String nodeId) {
        if (nodeId.equals(environment.getNodeId())) {
            return Release.VERSION;
        }
        ReceivedPing received = pingsByNodeId.get(nodeId);
        return received == null ? "" : received.version();
    }

    /** Returns whether one of the two coordinators is known to hear the other. */
    public boolean areLinked(String firstId, String secondId) {
        return hasHeard(firstId, secondId) || hasHeard(secondId, firstId);
    }

    private boolean hasHeard(String receiverId, String senderId) {
        ReceivedPing received = pingsByNodeId.get(receiverId);
        return receiverId.equals(environment.getNodeId())
                ? pingsByNodeId.containsKey(senderId)
                : received != null && received.heardNodeIds().contains(senderId);
    }

    private Reachability findReachability() {
        if (tickCount > MAX_SILENT_TICK_COUNT && !hasMajority(MAX_SILENT_TICK_COUNT)) {
            return Reachability.UNREACHABLE;
        }
        return hasMajority(MAX_SILENT_TICK_COUNT_OF_SUCCESSOR)
                        && tickCount - reachableLeaderTick > MAX_SILENT_TICK_COUNT_OF_SUCCESSOR
                ? Reachability.SUCCESSOR
                : Reachability.REACHABLE;
    }

    private boolean hasMajority(int maxSilentTickCount) {
        long senderCount = pingsByNodeId.values().stream()
                .filter(received -> tickCount - received.tick() <= maxSilentTickCount)
                .count();
        return 1 + senderCount > store.getCoordinatorCount() / 2;
    }
}
