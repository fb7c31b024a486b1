package io.shardgate.bench.load;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** An interval of a run. It gets the requests that are sent during it, whenever they end. Thread-safe. */
public final class Phase {
    private final Map<Worker, Measurements> measurementsByWorker = new ConcurrentHashMap<>();
    private final WriteWindow allWrites;
    private final Map<Integer, WriteWindow> writesByGroup;

    public Phase() {
        this(new WriteWindow(System.nanoTime()), new ConcurrentHashMap<>());
    }

    private Phase(WriteWindow allWrites, Map<Integer, WriteWindow> writesByGroup) {
        this.allWrites = allWrites;
        this.writesByGroup = writesByGroup;
    }

    /** Returns a phase for parts of this one's interval. It has its own latencies, and shares the gaps between writes. */
    public Phase createControlPhase() {
        return new Phase(allWrites, writesByGroup);
    }

    /** Ends the last gap of each group that had a write, and of all groups together. */
    public void endPhase() {
        long nowNanos = System.nanoTime();
        allWrites.endWindow(nowNanos);
        writesByGroup.values().forEach(window -> window.endWindow(nowNanos));
    }

    public Measurements sumMeasurements(String streamName) {
        Measurements total = new Measurements();
        measurementsByWorker.forEach((worker, measurements) -> {
            if (worker.getStreamName().equals(streamName)) {
                measurements.addTo(total);
            }
        });
        return total;
    }

    public WriteWindow getAllWrites() {
        return allWrites;
    }

    public Map<Integer, WriteWindow> getWritesByGroup() {
        return new TreeMap<>(writesByGroup);
    }

    Measurements getMeasurements(Worker worker) {
        return measurementsByWorker.computeIfAbsent(worker, key -> new Measurements());
    }

    /** {@code groupId} is -1 if it is unknown. */
    void recordAcknowledgement(int groupId, long endNanos) {
        allWrites.recordWrite(endNanos, 0);
        if (groupId >= 0) {
            writesByGroup
                    .computeIfAbsent(groupId, key -> new WriteWindow(endNanos))
                    .recordWrite(endNanos, 0);
        }
    }
}
