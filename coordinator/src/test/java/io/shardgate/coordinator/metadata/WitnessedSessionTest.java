package io.shardgate.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.WitnessedSession.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessedSessionTest {
    private static final int COORDINATOR_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<WriteWitness> witnesses =
            new ArrayList<>(Collections.nCopies(COORDINATOR_COUNT, WriteWitness.NONE));
    private long nowMillis;

    /** A fourth process is a replaced coordinator that keeps running, which can conceal only the writes of another epoch. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void noEpochContinuesWithoutAWriteThatHasTakenEffect(int processCount) {
        int continuationCount = IntStream.range(0, 20_000)
                .map(seed -> new RandomRun(seed, processCount).runSteps())
                .sum();

        assertThat(continuationCount)
                .as("elections that continued an epoch after a rollback")
                .isGreaterThan(1_000);
    }

    @Test
    void electionWaitsWithoutATimeoutForASecondWitness() {
        MetadataEpoch stored = completeSteps(createSession(new MetadataEpoch(7)), 0, 1, 2);
        WitnessedSession session = createSession(stored);
        assertThat(selectStep(session, 0)).isEqualTo(Step.WAIT);
        nowMillis += 100 * WitnessedSession.TIMEOUT_MILLIS;
        assertThat(selectStep(session, 0)).isEqualTo(Step.WAIT);

        assertThat(completeSteps(session, 0, 1).id()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electionBesideARebootedWitnessWaitsForTheThirdUntilItsTimeout(boolean hasThirdAnswered) {
        MetadataEpoch stored = completeSteps(createSession(new MetadataEpoch(7)), 0, 1, 2);
        witnesses.set(1, WriteWitness.NONE);
        WitnessedSession session = createSession(stored);
        assertThat(selectStep(session, 0, 1)).isEqualTo(Step.WAIT);
        nowMillis += WitnessedSession.TIMEOUT_MILLIS - 1;
        assertThat(selectStep(session, 0, 1)).isEqualTo(Step.WAIT);
        nowMillis++;

        MetadataEpoch next = hasThirdAnswered ? completeSteps(session, 0, 1, 2) : completeSteps(session, 0, 1);

        assertThat(next.id() == 7).isEqualTo(hasThirdAnswered);
    }

    @Test
    void electionBesideTwoRebootedWitnessesStartsAnEpochAtOnce() {
        MetadataEpoch stored = completeSteps(createSession(new MetadataEpoch(7)), 0, 1, 2);
        witnesses.set(0, WriteWitness.NONE);
        witnesses.set(1, WriteWitness.NONE);

        assertThat(completeSteps(createSession(stored), 0, 1).id()).isNotEqualTo(7);
    }

    @Test
    void twoRebootedWitnessesOfFiveThatAnswerFirstEndNoEpoch() {
        witnesses.addAll(Collections.nCopies(2, WriteWitness.NONE));
        MetadataEpoch stored = completeSteps(createSession(new MetadataEpoch(7)), 0, 1, 2, 3, 4);
        witnesses.set(0, WriteWitness.NONE);
        witnesses.set(1, WriteWitness.NONE);
        WitnessedSession session = createSession(stored);
        for (int answerCount = 1; answerCount < witnesses.size(); answerCount++) {
            assertThat(selectStep(session, IntStream.range(0, answerCount).toArray()))
                    .isEqualTo(Step.WAIT);
        }

        assertThat(completeSteps(session, 0, 1, 2, 3, 4).id()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electionBesideARestartedProcessKeepsTheUptimeOnlyWithTheThird(boolean hasThirdAnswered) {
        MetadataEpoch stored = completeSteps(createSession(new MetadataEpoch(7)), 0, 1, 2);
        witnesses.set(1, witnesses.get(1).beginProcess(11));
        WitnessedSession session = createSession(stored);
        List.of(0, 1).forEach(index -> witnesses.set(index, witnesses.get(index).recordEpoch(session.getEpoch(), 12)));
        assertThat(session.selectStep(witnesses, nowMillis)).isEqualTo(Step.WAIT);

        MetadataEpoch next = hasThirdAnswered ? completeSteps(session, 0, 1, 2) : completeSteps(session, 0, 1);

        assertThat(next.id()).isEqualTo(7);
        assertThat(next.getUptime().id() == stored.getUptime().id()).isEqualTo(hasThirdAnswered);
        assertThat(next.getUptime().processIds()).contains(11L);
    }

    /** The third answer may be one that a restored store has brought back. */
    @Test
    void writerListsNoRestartedProcessWithoutAMajorityOfTheListedOnes() {
        WitnessedSession session = createSession(new MetadataEpoch(7));
        completeSteps(session, 0, 1, 2);
        witnesses.set(1, witnesses.get(1).beginProcess(11));
        assertThat(session.selectStep(witnesses, nowMillis)).isEqualTo(Step.STORE);

        assertThat(selectStep(session, 0, 1)).isEqualTo(Step.ABORT);
    }

    private WitnessedSession createSession(MetadataEpoch stored) {
        return new WitnessedSession(stored, witnesses.size(), () -> random.nextLong(1, Long.MAX_VALUE));
    }

    private Step selectStep(WitnessedSession session, int... answeringIndexes) {
        for (int index : answeringIndexes) {
            witnesses.set(
                    index, witnesses.get(index).recordEpoch(session.getEpoch(), random.nextLong(1, Long.MAX_VALUE)));
        }
        return session.selectStep(
                IntStream.of(answeringIndexes).mapToObj(witnesses::get).toList(), nowMillis);
    }

    private MetadataEpoch completeSteps(WitnessedSession session, int... answeringIndexes) {
        Step step = Step.STORE;
        while (step == Step.STORE) {
            step = selectStep(session, answeringIndexes);
        }
        assertThat(step).isEqualTo(Step.PROCEED);
        return session.getEpoch();
    }

    /**
     * The store returns to any write that it ever had, and a session whose last write that is continues. A witness reads any write, and loses
     * its state. A session reads any answer that a witness ever gave.
     */
    private static final class RandomRun {
        private static final int STEP_COUNT = 150;

        private record Write(int index, MetadataEpoch epoch, Write predecessor) {
            boolean includesWrite(Write other) {
                return index == other.index || (predecessor != null && predecessor.includesWrite(other));
            }
        }

        private static final class Session {
            WitnessedSession rule;
            Write lastWrite;
            long readEpochId;
        }

        private final int seed;
        private final SplittableRandom random;
        private final List<List<WriteWitness>> statesByProcess = new ArrayList<>();
        private final List<Write> writes = new ArrayList<>();
        private final List<Write> effectiveWrites = new ArrayList<>();
        private final List<Session> sessions = new ArrayList<>();
        private Write stored = new Write(-1, MetadataEpoch.NONE, null);
        private boolean hasRolledBack;
        private int continuationCount;

        RandomRun(int seed, int processCount) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            for (int index = 0; index < processCount; index++) {
                statesByProcess.add(new ArrayList<>(List.of(WriteWitness.NONE)));
            }
        }

        int runSteps() {
            beginElection();
            for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
                int draw = random.nextInt(100);
                if (draw < 5) {
                    stored = chooseRecent(writes, 0.4);
                    hasRolledBack = true;
                    if (random.nextBoolean()) {
                        beginElection();
                    }
                } else if (draw < 8) {
                    beginElection();
                } else if (draw < 10) {
                    statesByProcess.get(random.nextInt(statesByProcess.size())).add(WriteWitness.NONE);
                } else {
                    Session session = chooseRecent(sessions, 0.7);
                    recordWrite(random.nextInt(10) > 0 ? session.lastWrite : chooseRecent(writes, 0.4));
                    advanceSession(session, stepIndex * 1_000L);
                }
            }
            return continuationCount;
        }

        /** The process with the highest index is rarely reached, so that it falls behind. */
        private void recordWrite(Write write) {
            for (int index = 0; index < statesByProcess.size(); index++) {
                List<WriteWitness> states =
                        statesByProcess.get((index + seed + sessions.size()) % statesByProcess.size());
                if (random.nextInt(100) < (index < 2 ? 70 : 15)) {
                    states.add(states.getLast().recordEpoch(write.epoch(), createId()));
                }
            }
        }

        private void beginElection() {
            Session session = new Session();
            session.readEpochId = stored.epoch().id();
            session.rule = new WitnessedSession(
                    stored.epoch().hasWriteWitnesses() ? stored.epoch() : new MetadataEpoch(createId()),
                    COORDINATOR_COUNT,
                    this::createId);
            session.lastWrite = stored;
            sessions.add(session);
            storeWrite(session);
        }

        private void advanceSession(Session session, long nowMillis) {
            if (session.rule == null) {
                return;
            }
            List<WriteWitness> answers = statesByProcess.stream()
                    .filter(_ -> random.nextInt(10) > 0)
                    .map(states -> chooseRecent(states, 0.8))
                    .toList();
            switch (session.rule.selectStep(answers, nowMillis)) {
                case STORE -> storeWrite(session);
                case PROCEED -> {
                    checkEffect(session.lastWrite);
                    continuationCount += hasRolledBack
                                    && session.readEpochId
                                            == session.rule.getEpoch().id()
                            ? 1
                            : 0;
                    session.readEpochId = 0;
                    session.rule.beginWrite();
                    storeWrite(session);
                }
                case ABORT -> session.rule = null;
                case WAIT -> {}
            }
        }

        private void storeWrite(Session session) {
            if (session.lastWrite.index() != stored.index()) {
                session.rule = null;
                return;
            }
            stored = new Write(writes.size(), session.rule.getEpoch(), stored);
            writes.add(stored);
            session.lastWrite = stored;
        }

        /** A write must include every earlier effect of its epoch, and every effect that has followed the first one of its epoch. */
        private void checkEffect(Write write) {
            boolean hasEpochBegun = false;
            for (Write other : effectiveWrites) {
                boolean isSameEpoch = other.epoch().id() == write.epoch().id();
                hasEpochBegun |= isSameEpoch;
                boolean isKept = other.index() < write.index()
                        ? write.includesWrite(other)
                                || !(isSameEpoch || (hasEpochBegun && statesByProcess.size() == COORDINATOR_COUNT))
                        : other.includesWrite(write) || !isSameEpoch;
                if (!isKept) {
                    throw new AssertionError(
                            "seed=" + seed + ": " + write.epoch() + " and " + other.epoch() + " have diverged");
                }
            }
            effectiveWrites.add(write);
        }

        /** Takes the last element with {@code probability}, and otherwise repeats that with the rest. */
        private <T> T chooseRecent(List<T> elements, double probability) {
            int index = elements.size() - 1;
            while (index > 0 && random.nextDouble() >= probability) {
                index--;
            }
            return elements.get(index);
        }

        private long createId() {
            return random.nextLong(1, Long.MAX_VALUE);
        }
    }
}
