package io.shardgate.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.coordinator.metadata.RestartWitness;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Fails the run if an election continues an epoch that has lost a write. It runs the coordinators' probes, and their rule for the epoch. */
final class MetadataEpochs {
    private static final int QUORUM_SIZE = 2;

    /** What the store holds beside its entries. */
    record Version(long writeId, MetadataEpoch epoch) {
        static final Version NONE = new Version(0, MetadataEpoch.NONE);
    }

    private final SimulationContext context;
    private final Map<SimulatedProcess, RestartWitness> witnessesByProcess = new LinkedHashMap<>();
    private final Map<String, RestartWitness.State> recordedStatesByAddress = new HashMap<>();
    private final Set<Long> lossyEpochIds = new HashSet<>();

    private Version version = Version.NONE;
    private long lastId;
    private int probeRound;

    MetadataEpochs(SimulationContext context) {
        this.context = context;
    }

    void addProcess(SimulatedProcess process) {
        String address = process.getAddress();
        RestartWitness.State state = recordedStatesByAddress.computeIfAbsent(
                address, _ -> RestartWitness.State.createInitial(this::createId));
        witnessesByProcess.put(
                process,
                new RestartWitness(this::createId, state, changed -> recordedStatesByAddress.put(address, changed)));
    }

    /** The next process at {@code address} has no continuity record, or a disk that does not match it. */
    void eraseRecord(String address) {
        recordedStatesByAddress.remove(address);
    }

    /** Lets one process answer the others, so that the processes learn of a restart at different times. */
    void runProbes() {
        witnessesByProcess.keySet().removeIf(SimulatedProcess::isStopped);
        List<SimulatedProcess> processes = listResponsiveProcesses();
        probeRound++;
        for (SimulatedProcess caller : processes) {
            SimulatedProcess receiver = processes.get(probeRound % processes.size());
            if (!caller.equals(receiver)) {
                getWitness(receiver)
                        .recordProbe(caller.getAddress(), getWitness(caller).getIncarnation());
            }
        }
    }

    /** Lets one running process answer a new one at {@code address}, and returns whether one could. */
    boolean admitProcess(String address) {
        List<SimulatedProcess> processes = listResponsiveProcesses();
        if (!processes.isEmpty()) {
            getWitness(context.random().chooseElement(processes)).recordProbe(address, createId());
        }
        return !processes.isEmpty();
    }

    void restartWitnesses() {
        recordedStatesByAddress.clear();
        List.copyOf(witnessesByProcess.keySet()).forEach(this::addProcess);
    }

    /** Returns the epoch of an election. */
    long selectEpochId() {
        long epochId = version.epoch().selectNextId(listWitnessIds(), QUORUM_SIZE, this::createId);
        if (lossyEpochIds.contains(epochId)) {
            throw new InvariantViolation(
                    "EpochKeepsWrites", "metadataEpoch=" + epochId + " continues without an acknowledged write");
        }
        context.coverage()
                .countEvent(epochId == version.epoch().id() ? "metadata.epochContinued" : "metadata.epochStarted");
        version = new Version(createId(), new MetadataEpoch(epochId, listWitnessIds()));
        return epochId;
    }

    void recordWrite() {
        version = new Version(createId(), version.epoch());
    }

    void storeWitnessIds() {
        version =
                new Version(version.writeId(), new MetadataEpoch(version.epoch().id(), listWitnessIds()));
    }

    Version getVersion() {
        return version;
    }

    void restoreVersion(Version oldVersion) {
        if (oldVersion.writeId() != version.writeId()) {
            lossyEpochIds.add(oldVersion.epoch().id());
        }
        version = oldVersion;
    }

    private List<Long> listWitnessIds() {
        return listResponsiveProcesses().stream()
                .map(process -> getWitness(process).getWitnessId())
                .toList();
    }

    private List<SimulatedProcess> listResponsiveProcesses() {
        return witnessesByProcess.keySet().stream()
                .filter(process -> !process.isStopped() && !process.isPaused())
                .toList();
    }

    private RestartWitness getWitness(SimulatedProcess process) {
        return requireNonNull(witnessesByProcess.get(process));
    }

    private long createId() {
        return ++lastId;
    }
}
