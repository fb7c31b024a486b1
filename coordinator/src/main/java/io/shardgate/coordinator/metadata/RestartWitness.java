package io.shardgate.coordinator.metadata;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * The witness ID of a coordinator stays the same only while its process runs and answers no probe of a process that is new to it. A starting member
 * votes only after such an answer, so no member has restarted and voted while a quorum has kept its IDs. Thread-safe.
 */
public final class RestartWitness {
    private final LongSupplier idSupplier;
    private final long incarnation;
    private final Map<String, Long> incarnationsByAddress = new HashMap<>();

    private long witnessId;

    /** {@code idSupplier} returns numbers that are not 0, and that no process has used before. */
    public RestartWitness(LongSupplier idSupplier) {
        this.idSupplier = idSupplier;
        this.incarnation = idSupplier.getAsLong();
        this.witnessId = idSupplier.getAsLong();
    }

    /** Returns the number that identifies this process in its probes. */
    public long getIncarnation() {
        return incarnation;
    }

    public synchronized long getWitnessId() {
        return witnessId;
    }

    /** Call it before the probe is answered. */
    public synchronized void recordProbe(String callerAddress, long callerIncarnation) {
        if (!Objects.equals(incarnationsByAddress.put(callerAddress, callerIncarnation), callerIncarnation)) {
            witnessId = idSupplier.getAsLong();
        }
    }
}
