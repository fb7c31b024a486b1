package io.shardgate.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.runtime.Environment;
import io.shardgate.core.topology.ClockHistory;
import io.shardgate.core.topology.ClockReading;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long DAY_MILLIS = 86_400_000;

    private long elapsedMillis;
    private long wallErrorMillis;
    private final Environment environment = (Environment) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (_, method, _) -> switch (method.getName()) {
                case "getNanoTime" -> elapsedMillis * 1_000_000;
                case "getWallClockMillis" -> START_MILLIS + elapsedMillis + wallErrorMillis;
                default -> throw new UnsupportedOperationException(method.getName());
            });
    private final ProcessClock clock = new ProcessClock(environment);

    @Test
    void followsStepOnlyAfterTenMinutes() {
        wallErrorMillis = DAY_MILLIS;
        assertThat(runForSeconds(600)).isEqualTo(new ClockReading(0, DAY_MILLIS, false));
        assertThat(runForSeconds(15)).isEqualTo(new ClockReading(DAY_MILLIS, 0, true));
    }

    @Test
    void eachStepRestartsTheConfirmationPeriod() {
        wallErrorMillis = 5_000;
        runForSeconds(590);
        wallErrorMillis = DAY_MILLIS;
        assertThat(runForSeconds(590)).isEqualTo(new ClockReading(0, DAY_MILLIS, false));
    }

    @Test
    void slewsTowardSmallDifference() {
        wallErrorMillis = -1_500;
        assertThat(runForSeconds(10).timeMillis()).isEqualTo(-100);
        assertThat(runForSeconds(200).timeMillis()).isEqualTo(-1_500);
    }

    @Test
    void groupTimeIsTheMedianOrTheEarlierOfTwo() {
        GroupClock group = createGroupClock();
        group.recordReading("b", new ClockReading(START_MILLIS + DAY_MILLIS, 0, true));
        group.recordReading("c", new ClockReading(START_MILLIS + 2 * DAY_MILLIS, 0, true));
        assertThat(group.getTime().timeMillis()).isEqualTo(START_MILLIS + DAY_MILLIS);

        runForSeconds(4);
        group.recordReading("b", new ClockReading(START_MILLIS + DAY_MILLIS + 4_000, 0, true));
        assertThat(group.getTime().timeMillis()).isEqualTo(START_MILLIS + 4_000);
    }

    @Test
    void relativeDeadlinesUseTheLaterTimeWhileTwoStepsArePending() {
        ClockReading steady = new ClockReading(START_MILLIS, 0, true);
        ClockReading ahead = new ClockReading(START_MILLIS, DAY_MILLIS, true);
        ClockReading behind = new ClockReading(START_MILLIS, -DAY_MILLIS, true);

        assertThat(computeDeadlineBase(steady, ahead, ahead)).isEqualTo(START_MILLIS + DAY_MILLIS);
        assertThat(computeDeadlineBase(steady, steady, ahead)).isEqualTo(START_MILLIS);
        assertThat(computeDeadlineBase(steady, behind, behind)).isEqualTo(START_MILLIS);
    }

    @Test
    void oneClockCannotAdvanceTheConfirmedTime() {
        ClockReading wrong = new ClockReading(START_MILLIS + DAY_MILLIS, 0, true);
        ClockReading started = new ClockReading(START_MILLIS + DAY_MILLIS, 0, false);
        ClockReading correct = new ClockReading(START_MILLIS, 0, true);

        assertThat(GroupTime.combineReadings(List.of(wrong, started)).confirmedMillis())
                .isZero();
        assertThat(GroupTime.combineReadings(List.of(wrong, started, correct)).confirmedMillis())
                .isEqualTo(START_MILLIS - ProcessClock.MAX_SLEWED_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 5_000})
    void readingsThatWaitedDuringPausesDoNotSetTheGroupTimeBack(int pauseMillis) {
        GroupClock group = createGroupClock();
        recordReadings(group, 0);

        for (int pauseCount = 0; pauseCount < 2; pauseCount++) {
            elapsedMillis += pauseMillis;
            IntStream.range(0, 100).forEach(_ -> recordReadings(group, pauseMillis));
            assertThat(group.getTime().timeMillis()).isEqualTo(START_MILLIS + elapsedMillis);
            assertThat(group.getTime().clockCount()).isEqualTo(pauseMillis == 1_000 ? 3 : 1);
        }

        recordReadings(group, 0);
        assertThat(group.getTime().clockCount()).isEqualTo(3);
    }

    @Test
    void groupTimeFollowsClocksThatStayBehind() {
        GroupClock group = createGroupClock();
        recordReadings(group, 0);

        for (int index = 0; index < 20; index++) {
            elapsedMillis += 100;
            recordReadings(group, DAY_MILLIS);
            assertThat(group.getTime().clockCount()).isEqualTo(3);
        }

        assertThat(group.getTime().timeMillis()).isEqualTo(START_MILLIS + elapsedMillis - DAY_MILLIS);
    }

    @Test
    void historyConfirmsOnlyTheMinimumOfAWholePeriod() {
        ClockHistoryTracker tracker = new ClockHistoryTracker(10_000);

        assertThat(observeTimes(tracker, 10, DAY_MILLIS)).isZero();
        assertThat(observeTimes(tracker, 1, 0)).isEqualTo(START_MILLIS + elapsedMillis);
        assertThat(observeTimes(tracker, 19, DAY_MILLIS)).isEqualTo(START_MILLIS + elapsedMillis);
        assertThat(observeTimes(tracker, 1, DAY_MILLIS)).isEqualTo(START_MILLIS + elapsedMillis + DAY_MILLIS);
        assertThat(observeTimes(tracker, 1, 0)).isEqualTo(START_MILLIS + elapsedMillis);
    }

    @Test
    void historyCountsNoLongGapAndKeepsTheLongerCopy() {
        ClockHistoryTracker tracker = new ClockHistoryTracker(10_000);
        observeTimes(tracker, 1, 0);
        elapsedMillis += DAY_MILLIS;
        assertThat(observeTimes(tracker, 1, 0)).isZero();

        tracker.mergeHistory(ClockHistory.EMPTY, environment.getNanoTime());

        assertThat(observeTimes(tracker, 7, 0)).isEqualTo(START_MILLIS + elapsedMillis);
    }

    /** Observes once a second, and returns the confirmed time. */
    private long observeTimes(ClockHistoryTracker tracker, int observationCount, long errorMillis) {
        for (int index = 0; index < observationCount; index++) {
            elapsedMillis += 1_000;
            tracker.recordObservation(START_MILLIS + elapsedMillis + errorMillis, environment.getNanoTime());
        }
        return tracker.getHistory(environment.getNanoTime()).confirmedMillis();
    }

    private GroupClock createGroupClock() {
        return new GroupClock(
                environment,
                clock,
                "primary",
                new OutvotedClocks(),
                new ClockHistoryTracker(clock.getConfirmationMillis()));
    }

    private void recordReadings(GroupClock group, long lagMillis) {
        for (String followerId : List.of("sync", "async")) {
            group.recordReading(followerId, new ClockReading(START_MILLIS + elapsedMillis - lagMillis, 0, true));
        }
    }

    private static long computeDeadlineBase(ClockReading... readings) {
        return GroupTime.combineReadings(List.of(readings)).deadlineBaseMillis();
    }

    /** Returns the last reading, with its time relative to real time. */
    private ClockReading runForSeconds(int secondCount) {
        ClockReading reading = clock.getReading();
        for (int second = 0; second < secondCount; second++) {
            elapsedMillis += 1_000;
            reading = clock.getReading();
        }
        return new ClockReading(
                reading.timeMillis() - START_MILLIS - elapsedMillis, reading.stepMillis(), reading.isConfirmed());
    }
}
