package io.shardgate.simulator.cluster;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.coordinator.metadata.WriteWitness;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link WriteWitness} of each coordinator. Requests and answers pass through the store, each with its own delay. */
final class WriteWitnesses {
    /** After this time without its process, a session ends and its answer disappears. */
    static final long SESSION_TIMEOUT_NANOS = SECOND;

    private final class Session {
        final SimulatedProcess process;
        long lastResponsiveNanos = getNowNanos();
        long lastUnresponsiveNanos = getNowNanos();
        boolean isAnswering;

        @Nullable
        WriteWitness answer;

        Session(SimulatedProcess process) {
            this.process = process;
        }
    }

    private final SimulationContext context;
    private final Supplier<@Nullable MetadataVersion> storedVersion;
    private final LongSupplier latencyNanos;
    private final BiConsumer<MetadataVersion, WriteWitness> recordListener;
    private final Runnable answerListener;
    private final List<Session> sessions = new ArrayList<>();
    private final Map<String, WriteWitness> recordedStatesByAddress = new HashMap<>();
    private long lastId;

    /** {@code storedVersion} returns null while the store is unavailable. */
    WriteWitnesses(
            SimulationContext context,
            Supplier<@Nullable MetadataVersion> storedVersion,
            LongSupplier latencyNanos,
            BiConsumer<MetadataVersion, WriteWitness> recordListener,
            Runnable answerListener) {
        this.recordListener = recordListener;
        this.context = context;
        this.storedVersion = storedVersion;
        this.latencyNanos = latencyNanos;
        this.answerListener = answerListener;
    }

    void addProcess(SimulatedProcess process) {
        recordedStatesByAddress.computeIfPresent(process.getAddress(), (_, state) -> state.beginProcess(++lastId));
        sessions.add(new Session(process));
    }

    void eraseRecord(String address) {
        recordedStatesByAddress.remove(address);
    }

    void eraseAllRecords() {
        recordedStatesByAddress.clear();
    }

    /** Returns the action that brings the present records back. */
    Runnable saveRecords() {
        Map<String, WriteWitness> saved = Map.copyOf(recordedStatesByAddress);
        return () -> recordedStatesByAddress.putAll(saved);
    }

    /** A store that has lost writes has lost the answers too. */
    void clearAnswers() {
        sessions.forEach(session -> session.answer = null);
    }

    List<WriteWitness> listAnswers() {
        List<WriteWitness> answers = new ArrayList<>();
        for (Session session : sessions) {
            if (session.answer != null) {
                answers.add(session.answer);
            }
        }
        return answers;
    }

    /** Returns the IDs whose state exists, whether or not their processes run. */
    List<Long> listRecordedIds() {
        return recordedStatesByAddress.values().stream().map(WriteWitness::id).toList();
    }

    /** Returns the IDs of the processes that have run without a pause for {@code durationNanos}. */
    List<Long> listResponsiveIds(long durationNanos) {
        return sessions.stream()
                .filter(session ->
                        isResponsive(session.process) && getNowNanos() - session.lastUnresponsiveNanos >= durationNanos)
                .map(session -> getState(session).id())
                .toList();
    }

    void expireSessions() {
        for (Session session : sessions) {
            if (isResponsive(session.process)) {
                session.lastResponsiveNanos = getNowNanos();
            } else {
                session.lastUnresponsiveNanos = getNowNanos();
                if (getNowNanos() - session.lastResponsiveNanos > SESSION_TIMEOUT_NANOS) {
                    session.answer = null;
                }
            }
        }
        sessions.removeIf(session -> session.process.isStopped() && session.answer == null);
    }

    /** Lets each witness read the store whose answer may be outdated. */
    void notifyWitnesses() {
        sessions.forEach(this::notifyWitness);
    }

    private void notifyWitness(Session session) {
        MetadataVersion stored = storedVersion.get();
        if (stored == null || session.isAnswering || session.process.isStopped()) {
            return;
        }
        WriteWitness state = getState(session);
        boolean isPublished = state.equals(session.answer) || state.equals(WriteWitness.NONE);
        if (!isPublished || !state.recordEpoch(stored.epoch, -1).equals(state)) {
            session.isAnswering = true;
            runAfterLatency(session, () -> recordRequest(session, stored));
        }
    }

    /** The store may have changed, or lost {@code stored}, since it was read. */
    private void recordRequest(Session session, MetadataVersion stored) {
        WriteWitness state = getState(session).recordEpoch(stored.epoch, ++lastId);
        recordedStatesByAddress.put(session.process.getAddress(), state);
        recordListener.accept(stored, state);
        runAfterLatency(session, () -> {
            session.isAnswering = false;
            if (storedVersion.get() != null) {
                deleteFormerAnswers(session);
                session.answer = state;
                answerListener.run();
                notifyWitness(session);
            }
        });
    }

    private void deleteFormerAnswers(Session successor) {
        sessions.stream()
                .filter(session -> session.process.getAddress().equals(successor.process.getAddress()))
                .forEach(session -> session.answer = null);
    }

    private void runAfterLatency(Session session, Runnable action) {
        context.scheduler().scheduleAction(latencyNanos.getAsLong(), () -> session.process.runEvent(action));
    }

    private WriteWitness getState(Session session) {
        return recordedStatesByAddress.getOrDefault(session.process.getAddress(), WriteWitness.NONE);
    }

    private static boolean isResponsive(SimulatedProcess process) {
        return !process.isStopped() && !process.isPaused();
    }

    private long getNowNanos() {
        return context.scheduler().getNowNanos();
    }
}
