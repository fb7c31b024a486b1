package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.relay.CoordinatorMesh;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.coordinator.runtime.CoordinatorContext;
import io.shardgate.core.admin.ProcessStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether the coordinators keep a quorum without one of them. A dead one stays in the election until its session
 * expires, so the others must also answer after the request has arrived.
 */
public final class CoordinatorStopCheck {
    private static final long REPORT_TIMEOUT_MILLIS = 3_000;

    private final CoordinatorContext context;
    private final MetadataStore store;
    private final CoordinatorRegistry registry;
    private final CertificateRegistry certificates;
    private final CoordinatorMesh mesh;
    private final Map<Long, Long> arrivalMillisByRequestId = new HashMap<>();

    public CoordinatorStopCheck(
            CoordinatorContext context,
            MetadataStore store,
            CoordinatorRegistry registry,
            CertificateRegistry certificates,
            CoordinatorMesh mesh) {
        this.certificates = certificates;
        this.mesh = mesh;
        this.context = context;
        this.store = store;
        this.registry = registry;
    }

    List<String> listRunningIds() {
        return registry.listCoordinators().stream()
                .filter(ProcessStatus::isRunning)
                .map(ProcessStatus::id)
                .toList();
    }

    /** Returns true if stopping {@code nodeId} is safe, and false if that is not known yet. Throws if it is unsafe. */
    boolean confirmStop(long requestId, String nodeId) throws AdminCommandException {
        String prefix =
                "stopping " + nodeId + " would leave fewer than quorumSize=" + context.quorumSize + " coordinators";
        if (listRunningIds().size() <= context.quorumSize) {
            throw new AdminCommandException(prefix + "; the running ones are " + listRunningIds());
        }
        List<String> otherIds =
                listRunningIds().stream().filter(id -> !id.equals(nodeId)).toList();
        List<String> expiredIds = otherIds.stream()
                .filter(id -> certificates.hasExpired(id, context.getWallClockMillis()))
                .toList();
        if (otherIds.size() - expiredIds.size() < context.quorumSize) {
            throw new AdminCommandException(
                    prefix + " with a valid TLS certificate; first renew those of " + expiredIds + " and restart them");
        }
        long nowMillis = context.getMillis();
        arrivalMillisByRequestId
                .values()
                .removeIf(arrivalMillis ->
                        nowMillis - arrivalMillis > store.getCandidateExpiryMillis() + 4 * REPORT_TIMEOUT_MILLIS);
        long ageMillis = nowMillis - arrivalMillisByRequestId.computeIfAbsent(requestId, _ -> nowMillis);
        if (ageMillis < store.getCandidateExpiryMillis()) {
            return false;
        }
        boolean isConfirmed = registry.listCoordinators().stream()
                .anyMatch(coordinator ->
                        coordinator.id().equals(nodeId) && store.hasQuorumWithout(coordinator.address(), ageMillis));
        if (!isConfirmed && ageMillis > REPORT_TIMEOUT_MILLIS) {
            throw new AdminCommandException(
                    prefix + " that answer and have a working disk; problems=" + store.listProblems());
        }
        // If the pings show no quorum even with nodeId, a firewall blocks only their port.
        boolean isLinked = !store.isEmbedded() || hasLinkedQuorum(otherIds) || !hasLinkedQuorum(listRunningIds());
        if (!isLinked && ageMillis > REPORT_TIMEOUT_MILLIS) {
            throw new AdminCommandException(prefix + " that can connect to each other; check the links of " + otherIds);
        }
        return isConfirmed && isLinked;
    }

    /** Returns whether one of {@code nodeIds} has links to enough others to lead them. */
    private boolean hasLinkedQuorum(List<String> nodeIds) {
        List<String> candidateIds = registry.listCandidates().stream()
                .map(ElectionCandidate::nodeId)
                .toList();
        return nodeIds.stream()
                .anyMatch(leaderId -> nodeIds.stream()
                                .filter(id -> id.equals(leaderId)
                                        || !candidateIds.containsAll(List.of(id, leaderId))
                                        || mesh.areLinked(id, leaderId))
                                .count()
                        >= context.quorumSize);
    }
}
