package io.shardgate.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shardgate.core.admin.AdminResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the next version of the member list, on the elected coordinator. The decision is a metadata entry that commits
 * under the current list. Every later election under that list finds and completes it, so a version has only one successor.
 */
final class MemberReplacer {
    static final String ENTRY_KEY = "next-ensemble";

    private static final Logger LOGGER = LoggerFactory.getLogger(MemberReplacer.class);

    /** Each replacement costs an election, so a process that keeps losing its directory must not cause them continuously. */
    private static final long AUTOMATIC_INTERVAL_NANOS = SECONDS.toNanos(10);

    private record Request(String oldAddress, Ensemble.Position successor) {}

    private final EnsembleSupervisor supervisor;
    private final AtomicReference<@Nullable Request> operatorRequest = new AtomicReference<>();
    private long nextAutomaticNanos = System.nanoTime();

    MemberReplacer(EnsembleSupervisor supervisor) {
        this.supervisor = supervisor;
    }

    boolean isWaitingToJoin(String nodeId) {
        return !listWaitingReports(nodeId).isEmpty();
    }

    /** Any thread may call it. */
    AdminResult requestReplacement(String oldAddress, String newNodeId) {
        Ensemble ensemble = supervisor.getEnsemble();
        List<MemberReport> waiting = listWaitingReports(newNodeId);
        if (ensemble.positions().size() == 1) {
            return new AdminResult.Failed(
                    "a single coordinator cannot be replaced, because no other could restore its successor");
        } else if (waiting.size() > 1) {
            return new AdminResult.Failed(waiting.size() + " empty coordinators have nodeId=" + newNodeId);
        } else if (waiting.isEmpty()) {
            // The first report of an empty coordinator may have arrived since the list above.
            boolean hasOwnData = supervisor.listReports().stream()
                    .anyMatch(report -> report.nodeId().equals(newNodeId)
                            && !report.isWaitingToJoin()
                            && !report.address().equals(oldAddress));
            return hasOwnData
                    ? new AdminResult.Failed("the data directory of nodeId=" + newNodeId + " is not empty")
                    : new AdminResult.Pending(
                            "no coordinator with nodeId=" + newNodeId + " has made contact. Start it with an empty"
                                    + " data directory, and with its own address and those of the remaining coordinators in --coordinator");
        }
        Ensemble.Position successor = waiting.getFirst().getRequestedPosition();
        if (!successor.address().equals(oldAddress) && ensemble.findPosition(successor.address()) != null) {
            return new AdminResult.Failed(
                    "nodeId=" + newNodeId + " has the address of another member: " + successor.address());
        } else if (!supervisor.hasQuorumWithout(oldAddress)) {
            return new AdminResult.Pending("the coordinators have no quorum without " + oldAddress
                    + "; start or replace the one that is down first");
        }
        operatorRequest.set(new Request(oldAddress, successor));
        return new AdminResult.Pending("the coordinators are changing their member list");
    }

    /** Returns whether {@code entry} holds a replacement that {@code current} has not completed; this member then adopts it. */
    boolean resumeReplacement(Ensemble current, byte[] entry) {
        Ensemble decided = Ensemble.CODEC.decodeRecord(entry);
        nextAutomaticNanos = System.nanoTime() + AUTOMATIC_INTERVAL_NANOS;
        if (!decided.isLaterVersionOf(current)) {
            return false;
        }
        supervisor.adoptEnsemble(decided);
        return true;
    }

    /** Returns whether it has committed a successor of {@code current}, after which {@code session} must not be used. */
    boolean commitReplacement(Ensemble current, FencedSession session) throws KeeperException, InterruptedException {
        Request request = operatorRequest.getAndSet(null);
        String reason = request == null ? "it was started with an empty directory" : "requested by an operator";
        if (request == null && System.nanoTime() - nextAutomaticNanos >= 0) {
            request = findEmptyMember(current);
        }
        if (request == null
                || current.findPosition(request.oldAddress()) == null
                || current.positions().contains(request.successor())
                || !isStillWaiting(request.successor())
                || !supervisor.hasQuorumWithout(request.oldAddress())) {
            return false;
        }
        Ensemble successor = current.replaceMember(request.oldAddress(), request.successor(), session.getMetadataId());
        LOGGER.info(
                "Replacing the coordinator at {} with the one at {} in version={}: {}",
                request.oldAddress(),
                request.successor().address(),
                successor.version(),
                reason);
        session.writeEntries(Map.of(ENTRY_KEY, Ensemble.CODEC.encodeRecord(successor)), List.of());
        supervisor.adoptEnsemble(successor);
        return true;
    }

    /** An empty process at a member's address needs no command, unless its command line names another cluster. */
    private @Nullable Request findEmptyMember(Ensemble current) {
        return supervisor.listReports().stream()
                .filter(report -> report.isWaitingToJoin() && current.findPosition(report.address()) != null)
                .filter(report ->
                        report.ensemble().listAddresses().stream().allMatch(current.toAddresses(true)::containsAddress))
                .map(report -> new Request(report.address(), report.getRequestedPosition()))
                .findFirst()
                .orElse(null);
    }

    /** A request may date from an earlier election. */
    private boolean isStillWaiting(Ensemble.Position successor) {
        return supervisor.listReports().stream()
                .map(MemberReport::getRequestedPosition)
                .anyMatch(successor::equals);
    }

    private List<MemberReport> listWaitingReports(String nodeId) {
        return supervisor.listReports().stream()
                .filter(report -> report.isWaitingToJoin() && report.nodeId().equals(nodeId))
                .toList();
    }
}
