package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deadlines and write times while a member is down, or the followers' clock readings are delayed. */
class ClockMajorityTest {
    private static final long OFFSET_MILLIS = 7_200_000;
    private static final long LIFETIME_MILLIS = 60_000;

    /** Each clock is read in whole milliseconds, and one reading may pass through three of them. */
    private static final long ROUNDING_MILLIS = 3;

    private final Scenario scenario = new Scenario(1, 1);
    private final ArchiveFixture backup = new ArchiveFixture(scenario);

    @ParameterizedTest
    @ValueSource(longs = {OFFSET_MILLIS, -OFFSET_MILLIS})
    void wrongClockStaysOutvotedWhileAnotherMemberIsDown(long offsetMillis) throws IOException {
        StorageHost stoppedFollower = scenario.getSyncFollower(0);
        restartWithOffset(scenario.getAsyncFollower(0), offsetMillis);
        stoppedFollower.killProcess();
        scenario.runForMillis(5_000);

        assertLockAndWriteHaveTheTrueTime(stoppedFollower);
    }

    @ParameterizedTest
    @CsvSource({"0", "7200000", "-7200000"})
    void delayedReadingsDoNotShortenADeadline(long primaryOffsetMillis) {
        scenario.getPrimary(0).setClockOffsetMillis(primaryOffsetMillis);
        scenario.runForMillis(primaryOffsetMillis == 0 ? 0 : 620_000);
        delayReplication(100);
        scenario.runForMillis(10_000);

        assertLockStartsDuringItsWrite();
    }

    @ParameterizedTest
    @CsvSource({"-50,false", "-50,true", "-110,false", "-190,true"})
    void primaryThatIsSlightlyBehindSetsNoEarlyDeadline(long offsetMillis, boolean isFollowerDown) {
        if (isFollowerDown) {
            scenario.getAsyncFollower(0).killProcess();
        }
        delayReplication(100);
        scenario.getPrimary(0).setClockOffsetMillis(offsetMillis);
        scenario.runForMillis(120_000);

        assertLockStartsDuringItsWrite();
    }

    @Test
    void delayedProbeDoesNotExtendADeadline() {
        scenario.runForMillis(3_000);
        Fault delay = delayReplication(300);
        scenario.runForMillis(3_000);
        long startMillis = getTrueTimeMillis();

        assertThat(acquireLock()).isBetween(startMillis - ROUNDING_MILLIS, startMillis + 20);
        delay.endFault();
    }

    /** The former primary stays down. With a backlog, the appends after the first 500 ms arrive another 300 ms later. */
    @ParameterizedTest
    @CsvSource({"900,false", "5900,false", "900,true", "5900,true"})
    void delayedFirstProbeOfATermDoesNotExtendADeadline(long delayMillis, boolean hasBacklog) {
        Predicate<Envelope> isAppend =
                Scenario.hasSender(scenario.getSyncFollower(0)).and(Scenario.hasType(Append.class));
        List<Envelope> appends = scenario.recordMessages(isAppend);
        AtomicBoolean isBacklogGrowing = new AtomicBoolean();
        Fault backlog = scenario.network.holdMessages(isAppend.and(_ -> isBacklogGrowing.get()));
        Fault delay = scenario.network.holdMessages(isAppend);
        scenario.getPrimary(0).killProcess();
        while (appends.isEmpty()) {
            scenario.runForMillis(1);
        }
        scenario.runForMillis(500);
        isBacklogGrowing.set(hasBacklog);
        scenario.runForMillis(delayMillis - 500);
        delay.endFault();
        scenario.runForMillis(20);
        scenario.context.scheduler().scheduleAction(300 * Durations.MILLISECOND, backlog::endFault);

        assertLockStartsDuringItsWrite();
    }

    /** The probes of fresh reads must displace neither a clock probe nor its echo. */
    @Test
    void newPrimaryBesideFreshReadsSetsADeadlineAtOnce() {
        StorageHost successor = scenario.getSyncFollower(0);
        for (int index = 0; index < 400; index++) {
            scenario.context
                    .scheduler()
                    .scheduleAction(index * 10L * Durations.MILLISECOND, () -> scenario.probeFreshRead(successor));
        }
        // A read then waits for its probe when the sessions of the new term begin.
        Fault sessionDelay = scenario.network.holdMessages(Scenario.hasType(FollowRequest.class));
        scenario.getPrimary(0).beginShutdown();
        scenario.runForMillis(100);
        sessionDelay.endFault();
        long startMillis = getTrueTimeMillis();

        acquireLock();

        assertThat(scenario.getPrimary(0)).isEqualTo(successor);
        assertThat(getTrueTimeMillis() - startMillis).isLessThan(300);
    }

    @Test
    void remainingTimeNeverGrowsWhenTheDelayEnds() {
        Fault delay = delayReplication(300);
        StorageHost primary = scenario.getPrimary(0);
        primary.killProcess();
        scenario.awaitFailover(primary);
        scenario.runForMillis(3_000);
        acquireLock();
        delay.endFault();

        List<Long> remainingTimes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            remainingTimes.add(
                    Long.parseLong(scenario.runCommand("PTTL", "lock").getText()));
            scenario.runForMillis(20);
        }

        assertThat(remainingTimes).isSortedAccordingTo(Comparator.reverseOrder());
    }

    @ParameterizedTest
    @CsvSource({"7200000,false", "-7200000,false", "7200000,true", "-7200000,true"})
    void wrongClockStaysOutvotedAfterAFailover(long offsetMillis, boolean isSuccessorWrong) throws IOException {
        StorageHost wrongHost = isSuccessorWrong ? scenario.getSyncFollower(0) : scenario.getAsyncFollower(0);
        wrongHost.setClockOffsetMillis(offsetMillis);
        scenario.runForMillis(620_000);
        StorageHost primary = scenario.getPrimary(0);
        primary.killProcess();
        scenario.awaitFailover(primary);
        scenario.runForMillis(5_000);

        assertThat(scenario.getPrimary(0).equals(wrongHost)).isEqualTo(isSuccessorWrong);
        assertLockAndWriteHaveTheTrueTime(primary);
    }

    @ParameterizedTest
    @ValueSource(longs = {OFFSET_MILLIS, -OFFSET_MILLIS})
    void groupWithoutAMajorityOfClocksUsesNoRelativeTime(long offsetMillis) throws IOException {
        long lockStartMillis = acquireLock();
        StorageHost stoppedFollower = removeMajority(offsetMillis);

        assertThat(scenario.runCall("lease", "SET", "lease", "owner", "PX", "60000")
                        .toString())
                .contains("was not executed", "clocks");
        assertThat(scenario.runCall("", "PTTL", "lock").toString()).contains("was not executed", "clocks");
        assertThat(scenario.runCommand("PEXPIRETIME", "lock").getText())
                .isEqualTo(Long.toString(lockStartMillis + LIFETIME_MILLIS));
        assertThat(scenario.runCommand("SET", "absolute", "owner", "PXAT", "9999999999999")
                        .getText())
                .isEqualTo("OK");
        scenario.submitDeposit();
        assertThat(readLastWriteTime(stoppedFollower)).isEqualTo(ShardWrite.NO_TIME);
        assertThat(scenario.runCommand("EXISTS", "lease").getText()).isEqualTo("0");
        assertLockStartsDuringItsWrite();
    }

    @ParameterizedTest
    @ValueSource(longs = {OFFSET_MILLIS, -OFFSET_MILLIS})
    void pointWithoutAMajorityOfClocksIsNeitherConsistentNorDatedEarly(long offsetMillis) throws IOException {
        backup.waitForRestorePoint();
        scenario.cluster.getCoordinators().forEach(host -> restartWithOffset(host, offsetMillis));
        removeMajority(offsetMillis);
        int pointCount = backup.archive.listPoints().size();
        long startMillis = getTrueTimeMillis();

        scenario.runForMillis(30_000);

        List<PointName> names = backup.archive.listPoints();
        assertThat(names.subList(pointCount + 1, names.size()))
                .isNotEmpty()
                .allMatch(name -> name.kind() == PointName.Kind.INCONSISTENT && name.timeMillis() >= startMillis);
    }

    /** Stops a follower, which it returns, before the clock of the other one becomes wrong. */
    private StorageHost removeMajority(long offsetMillis) {
        StorageHost stoppedFollower = scenario.getAsyncFollower(0);
        StorageHost wrongFollower = scenario.getSyncFollower(0);
        stoppedFollower.killProcess();
        scenario.runForMillis(5_000);
        wrongFollower.killProcess();
        wrongFollower.setClockOffsetMillis(offsetMillis);
        wrongFollower.startProcess();
        scenario.runForMillis(5_000);
        return stoppedFollower;
    }

    private Fault delayReplication(long delayMillis) {
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        return scenario.network.delayLinks(
                (sender, receiver) -> members.contains(sender) && members.contains(receiver),
                delayMillis * Durations.MILLISECOND);
    }

    private void assertLockAndWriteHaveTheTrueTime(StorageHost stoppedMember) throws IOException {
        assertLockStartsDuringItsWrite();
        long startMillis = getTrueTimeMillis();
        scenario.submitDeposit();
        long endMillis = getTrueTimeMillis();

        assertThat(readLastWriteTime(stoppedMember))
                .isBetween(startMillis - ROUNDING_MILLIS, endMillis + ROUNDING_MILLIS);
    }

    private void assertLockStartsDuringItsWrite() {
        long startMillis = getTrueTimeMillis();
        assertThat(acquireLock())
                .as("the start of the lock's lifetime")
                .isBetween(startMillis - ROUNDING_MILLIS, getTrueTimeMillis() + ROUNDING_MILLIS);
    }

    /** Returns the time from which the lock's lifetime counts. */
    private long acquireLock() {
        assertThat(scenario.runCommand("SET", "lock", "owner", "PX", Long.toString(LIFETIME_MILLIS))
                        .getText())
                .isEqualTo("OK");
        return Long.parseLong(scenario.runCommand("PEXPIRETIME", "lock").getText()) - LIFETIME_MILLIS;
    }

    private long readLastWriteTime(StorageHost stoppedMember) throws IOException {
        long sequence = scenario.getTokenSequence();
        stoppedMember.startProcess();
        scenario.cluster.waitUntilHealthy();
        backup.waitForRestorePoint();
        ChainReader reader = new ChainReader(backup.archive, backup.readLastChain(0));
        for (var slice : reader.listSlices(sequence - 1)) {
            for (var write : reader.readSlice(slice)) {
                if (write.sequence() == sequence) {
                    return ShardWrite.readTimeMillis(write.payload());
                }
            }
        }
        throw new AssertionError("the archive has no write with sequence=" + sequence);
    }

    private void restartWithOffset(Host host, long offsetMillis) {
        host.killProcess();
        host.setClockOffsetMillis(offsetMillis);
        host.startProcess();
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();
    }

    private long getTrueTimeMillis() {
        return Host.START_WALL_CLOCK_MILLIS + scenario.context.scheduler().getNowNanos() / Durations.MILLISECOND;
    }
}
