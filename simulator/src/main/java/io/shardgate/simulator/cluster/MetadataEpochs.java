package io.shardgate.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.shardgate.coordinator.metadata.MetadataEpoch;
import io.shardgate.coordinator.metadata.RestartWitness;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Runs the coordinators' probes, and their rule for the epoch below the format level of write witnesses. */
final class MetadataEpochs {
    private static final int QUORUM_SIZE = 2;

    private final SimulationContext context;
    private final Map<SimulatedProcess, RestartWitness> witnessesByProcess = new LinkedHashMap<>();
    private final Map<String, RestartWitness.State> recordedStatesByAddress = new HashMap<>();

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

    /** Returns the action that brings the present records back. */
    Runnable saveRecords() {
        Map<String, RestartWitness.State> saved = Map.copyOf(recordedStatesByAddress);
        return () -> recordedStatesByAddress.putAll(saved);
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

    /** Returns the epoch of an election that has read {@code stored}. Without {@code hasEvidence}, that is a new one. */
    MetadataEpoch selectEpoch(MetadataEpoch stored, boolean hasEvidence) {
        long epochId = stored.selectNextId(
                hasEvidence ? listIds(RestartWitness::getWitnessId) : List.of(), QUORUM_SIZE, this::createId);
        long uptimeId = epochId != stored.id()
                ? 0
                : stored.getUptimeAsEpoch()
                        .selectNextId(listIds(RestartWitness::getProcessWitnessId), QUORUM_SIZE, this::createId);
        return describeEpoch(epochId, uptimeId);
    }

    MetadataEpoch describeEpoch(long epochId, long uptimeId) {
        return new MetadataEpoch(epochId, listIds(RestartWitness::getWitnessId))
                .withUptime(new MetadataEpoch(uptimeId, listIds(RestartWitness::getProcessWitnessId)));
    }

    private List<Long> listIds(Function<RestartWitness, Long> idGetter) {
        return listResponsiveProcesses().stream()
                .map(this::getWitness)
                .map(idGetter)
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
