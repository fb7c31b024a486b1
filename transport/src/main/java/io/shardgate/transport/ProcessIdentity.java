package io.shardgate.transport;

import io.shardgate.core.topology.CoordinatorAddresses;
import io.shardgate.core.topology.LinkFaults.LinkFault;
import io.shardgate.transport.Greeting.ServerName;
import io.shardgate.transport.Handshake.Status;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the event loops of one process claim and check in their handshakes. Thread-safe.
 *
 * <p>The cluster ID separates a restored cluster from its original. A copy that was started without a restore has the original's IDs, secrets
 * and stored addresses, so a storage node also requires a coordinator in common with its client: the same process, which announces a random
 * incarnation. Equal addresses prove nothing, because a copy in another DNS scope has them too. The {@link CoordinatorDirectory} decides which coordinators count.
 */
public final class ProcessIdentity {
    /** The former incarnations keep a process connected that has been cut off while the coordinators restarted. */
    private static final int MAX_INCARNATIONS_PER_ADDRESS = 16;

    private static final int MAX_INHERITED_COUNT = 128;

    private final String nodeId;
    private final @Nullable CoordinatorDirectory directory;
    private final long incarnation = new SecureRandom().nextLong();
    private final Map<String, LinkedHashSet<Long>> coordinatorIncarnationsByAddress = new HashMap<>();
    private List<Long> inheritedIncarnations = List.of();
    private Consumer<List<Long>> incarnationListener = _ -> {};
    private long clusterId;
    private volatile CoordinatorAddresses announcedCoordinators = CoordinatorAddresses.NONE;
    private volatile boolean areLinkFaultsEnabled;
    private volatile Map<String, LinkFault> linkFaultsByNodeId = Map.of();

    public ProcessIdentity(String nodeId) {
        this(nodeId, null);
    }

    /** Without a {@code directory}, the process accepts any coordinator, and learns no addresses. */
    public ProcessIdentity(String nodeId, @Nullable CoordinatorDirectory directory) {
        this.nodeId = nodeId;
        this.directory = directory;
    }

    public @Nullable CoordinatorDirectory getDirectory() {
        return directory;
    }

    CoordinatorAddresses getAnnouncedCoordinators() {
        return announcedCoordinators;
    }

    void setAnnouncedCoordinators(CoordinatorAddresses addresses) {
        announcedCoordinators = addresses;
    }

    /** Affects only the connections that are opened afterwards. */
    void enableLinkFaults() {
        areLinkFaultsEnabled = true;
    }

    /** Returns the node ID if link faults are enabled, and otherwise an empty string. */
    String getLinkFaultNodeId() {
        return areLinkFaultsEnabled ? nodeId : "";
    }

    void setLinkFaults(Map<String, LinkFault> faultsByNodeId) {
        linkFaultsByNodeId = Map.copyOf(faultsByNodeId);
    }

    @Nullable
    LinkFault findLinkFault(String remoteNodeId) {
        return linkFaultsByNodeId.get(remoteNodeId);
    }

    String getNodeId() {
        return nodeId;
    }

    /** Requires that no state machine of the process is running. */
    public synchronized void forgetClusterId() {
        clusterId = 0;
    }

    /** Ignores 0, which the state machines of a process that do not know the cluster ID report. */
    synchronized void recordClusterId(long reportedClusterId) {
        if (reportedClusterId != 0) {
            clusterId = reportedClusterId;
        }
    }

    /**
     * Accepts the clients that the predecessor of this process accepted, which requires the proof that this is no copy. Its own connections do not
     * claim these {@code incarnations}. {@code listener} receives the list for the next process, now and after each change, and must not block.
     */
    public synchronized void inheritIncarnations(List<Long> incarnations, Consumer<List<Long>> listener) {
        inheritedIncarnations = incarnations;
        incarnationListener = listener;
        notifyListener();
    }

    private void notifyListener() {
        incarnationListener.accept(Stream.concat(listCoordinatorIncarnations().stream(), inheritedIncarnations.stream())
                .distinct()
                .limit(MAX_INHERITED_COUNT)
                .toList());
    }

    /** Records what the authenticated coordinator at {@code address} has announced. */
    synchronized void recordCoordinator(String address, ServerName coordinator) {
        LinkedHashSet<Long> incarnations =
                coordinatorIncarnationsByAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>());
        boolean isKnown = incarnations.containsAll(coordinator.coordinatorIncarnations());
        coordinator.coordinatorIncarnations().forEach(incarnations::addLast);
        while (incarnations.size() > MAX_INCARNATIONS_PER_ADDRESS) {
            incarnations.removeFirst();
        }
        if (!isKnown) {
            notifyListener();
        }
    }

    /** Returns the server that a connection to {@code target} must reach. */
    synchronized ServerName getExpectedServer(OutboundPeer.Target target) {
        return new ServerName(target.service(), target.nodeId(), clusterId, listCoordinatorIncarnations());
    }

    /** Returns what a client learns before it has authenticated, which excludes the node ID and the cluster ID. */
    ServerName announceServer(Service service) {
        return new ServerName(service, "", 0, service == Service.COORDINATOR ? List.of(incarnation) : List.of());
    }

    /** Returns whether the port of {@code service} is the {@code expected} server, or else the difference. */
    synchronized Status compareServer(Service service, ServerName expected) {
        if (expected.service() != service) {
            return Status.OTHER_SERVICE;
        } else if (service == Service.COORDINATOR) {
            // A coordinator explains its refusal of another cluster's node, and an empty one learns the cluster ID.
            return Status.ACCEPTED;
        } else if (!expected.nodeId().equals(nodeId)) {
            return Status.OTHER_NODE;
        } else if (expected.clusterId() != 0 && clusterId != 0 && expected.clusterId() != clusterId) {
            return Status.OTHER_CLUSTER;
        }
        List<Long> incarnations = listCoordinatorIncarnations();
        boolean hasSameCoordinators = incarnations.equals(expected.coordinatorIncarnations())
                || !Collections.disjoint(incarnations, expected.coordinatorIncarnations())
                || !Collections.disjoint(inheritedIncarnations, expected.coordinatorIncarnations());
        return hasSameCoordinators ? Status.ACCEPTED : Status.OTHER_COORDINATORS;
    }

    private List<Long> listCoordinatorIncarnations() {
        return coordinatorIncarnationsByAddress.values().stream()
                .flatMap(Collection::stream)
                .toList();
    }
}
