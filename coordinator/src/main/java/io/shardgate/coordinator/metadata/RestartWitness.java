package io.shardgate.coordinator.metadata;

import io.shardgate.core.codec.Tag;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The witness ID of a coordinator stays the same only while its incarnation does, and it answers no probe of an incarnation that is new to it. A
 * member whose disk may be old starts with a new incarnation, and votes only after such an answer. No such member has therefore voted while a quorum
 * has kept its IDs. Thread-safe.
 */
public final class RestartWitness {
    /** A later process may continue with the last state if its disk is current. */
    public record State(
            @Tag(1) long incarnation,
            @Tag(2) long witnessId,
            @Tag(3) List<Caller> callers) {
        public static State createInitial(LongSupplier idSupplier) {
            return new State(idSupplier.getAsLong(), idSupplier.getAsLong(), List.of());
        }
    }

    /** The last incarnation that has probed from an address. */
    public record Caller(@Tag(1) int addressHash, @Tag(2) long incarnation) {}

    /** Identifies a caller without a database. It votes only after a quorum has given it every acknowledged write. */
    public static final long NON_VOTING_INCARNATION = 0;

    /** Bounds the state, as the hashes do. A forgotten caller costs only the witness ID. */
    private static final int MAX_CALLER_COUNT = 32;

    private final LongSupplier idSupplier;
    private final Consumer<State> stateWriter;

    private final long processSalt;

    private State state;

    /** {@code idSupplier} returns numbers that are not 0, and that no process has used before. */
    public RestartWitness(LongSupplier idSupplier, State state, Consumer<State> stateWriter) {
        this.idSupplier = idSupplier;
        this.processSalt = idSupplier.getAsLong();
        this.state = state;
        this.stateWriter = stateWriter;
    }

    /** Returns the number that identifies this member in its probes. */
    public synchronized long getIncarnation() {
        return state.incarnation();
    }

    public synchronized long getWitnessId() {
        return state.witnessId();
    }

    /** Returns an ID that changes with the witness ID, and that no later process continues. */
    public synchronized long getProcessWitnessId() {
        return state.witnessId() + Long.reverse(processSalt);
    }

    /** Call it before the probe is answered. */
    public synchronized void recordProbe(String callerAddress, long callerIncarnation) {
        Caller caller = new Caller(callerAddress.hashCode(), callerIncarnation);
        if (callerIncarnation != NON_VOTING_INCARNATION && !state.callers().contains(caller)) {
            Stream<Caller> others =
                    state.callers().stream().filter(other -> other.addressHash() != caller.addressHash());
            State changed = new State(
                    state.incarnation(),
                    idSupplier.getAsLong(),
                    Stream.concat(Stream.of(caller), others)
                            .limit(MAX_CALLER_COUNT)
                            .toList());
            stateWriter.accept(changed);
            state = changed;
        }
    }
}
