package io.shardgate.coordinator.admin;

import io.shardgate.coordinator.metadata.CoordinatorNamesRecord;
import io.shardgate.coordinator.metadata.CoordinatorNamesRecord.CoordinatorName;
import io.shardgate.coordinator.metadata.MetadataStore;
import io.shardgate.coordinator.metadata.MetadataWriter;
import io.shardgate.coordinator.relay.CoordinatorMesh;
import io.shardgate.coordinator.runtime.AdminCommandException;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.ProcessStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Associates the coordinators' addresses with their node IDs, so that one that is down can be named and replaced. */
public final class CoordinatorRegistry {
    /** Includes replaced coordinators, so that a repeated command recognizes its own result. */
    private static final int MAX_NAME_COUNT = 32;

    private final MetadataStore store;
    private final CoordinatorMesh mesh;
    private final MetadataWriter writer;
    private final Supplier<List<ElectionCandidate>> candidates;
    private final List<CoordinatorName> names;

    public CoordinatorRegistry(
            MetadataStore store,
            MetadataWriter writer,
            Supplier<List<ElectionCandidate>> candidates,
            List<CoordinatorName> storedNames,
            CoordinatorMesh mesh) {
        this.mesh = mesh;
        this.store = store;
        this.writer = writer;
        this.candidates = candidates;
        this.names = new ArrayList<>(storedNames);
    }

    /** Stores the names of the running coordinators, if they have changed. */
    public void recordNames() {
        for (ElectionCandidate candidate : candidates.get()) {
            if (!candidate.address().isEmpty()
                    && !getNodeId(candidate.address()).equals(candidate.nodeId())) {
                addName(new CoordinatorName(candidate.address(), candidate.nodeId()));
            }
        }
    }

    List<ProcessStatus> listCoordinators() {
        Map<String, ProcessStatus> statuses = new TreeMap<>();
        for (String address : store.listCoordinatorAddresses()) {
            statuses.put(getNodeId(address), new ProcessStatus(getNodeId(address), false, address, ""));
        }
        for (ElectionCandidate candidate : candidates.get()) {
            statuses.put(
                    candidate.nodeId(),
                    new ProcessStatus(
                            candidate.nodeId(), true, candidate.address(), mesh.getVersion(candidate.nodeId())));
        }
        return List.copyOf(statuses.values());
    }

    List<ElectionCandidate> listCandidates() {
        return candidates.get();
    }

    List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        for (ProcessStatus coordinator : listCoordinators()) {
            if (!coordinator.isRunning()) {
                problems.add("coordinator " + coordinator.id() + " is down");
            }
        }
        problems.addAll(store.listProblems());
        return problems;
    }

    /** {@code name} is a node ID or an address, of a current or a replaced coordinator. */
    boolean isCoordinator(String name) {
        return findAddress(name) != null
                || names.stream()
                        .anyMatch(stored ->
                                stored.nodeId().equals(name) || stored.address().equals(name));
    }

    /** May be executed any number of times, also by the coordinator that is elected after the replacement. */
    AdminResult replaceCoordinator(String oldName, String newNodeId) throws AdminCommandException {
        String oldAddress = findAddress(oldName);
        List<String> addresses = store.listCoordinatorAddresses();
        boolean isNewRunning = candidates.get().stream()
                .anyMatch(candidate -> candidate.nodeId().equals(newNodeId) && addresses.contains(candidate.address()));
        if (isNewRunning
                && (oldAddress == null || getNodeId(oldAddress).equals(newNodeId))
                && !store.isWaitingToJoin(newNodeId)) {
            return new AdminResult.Done(
                    newNodeId + " has replaced " + oldName + "; the coordinators are " + String.join(",", addresses));
        } else if (oldAddress == null) {
            if (listCoordinators().stream().allMatch(ProcessStatus::isRunning)) {
                throw new AdminCommandException(oldName + " has already been replaced, but not by " + newNodeId);
            }
            return new AdminResult.Pending(newNodeId + " has not joined the election yet");
        }
        if (names.stream().noneMatch(stored -> stored.address().equals(oldAddress))) {
            addName(new CoordinatorName(oldAddress, oldAddress));
            return new AdminResult.Pending("storing oldAddress=" + oldAddress);
        }
        return store.requestReplacement(oldAddress, newNodeId);
    }

    private void addName(CoordinatorName name) {
        names.remove(name);
        names.add(name);
        if (names.size() > MAX_NAME_COUNT) {
            names.removeFirst();
        }
        writer.putEntry(new CoordinatorNamesRecord(List.copyOf(names)));
    }

    private @Nullable String findAddress(String name) {
        return store.listCoordinatorAddresses().stream()
                .filter(address -> address.equals(name) || getNodeId(address).equals(name))
                .findFirst()
                .orElse(null);
    }

    private String getNodeId(String address) {
        return names.reversed().stream()
                .filter(name -> name.address().equals(address))
                .map(CoordinatorName::nodeId)
                .findFirst()
                .orElse(address);
    }
}
