package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ChainReader;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ShardWrite;
import io.shardgate.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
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

        assertLockStartsDuringItsWrite();
        long startMillis = getTrueTimeMillis();
        scenario.submitDeposit();
        long endMillis = getTrueTimeMillis();

        assertThat(readLastWriteTime(stoppedFollower))
                .isBetween(startMillis - ROUNDING_MILLIS, endMillis + ROUNDING_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"0", "7200000", "-7200000"})
    void delayedReadingsDoNotShortenADeadline(long primaryOffsetMillis) {
        scenario.getPrimary(0).setClockOffsetMillis(primaryOffsetMillis);
        scenario.runForMillis(primaryOffsetMillis == 0 ? 0 : 620_000);
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        scenario.network.delayLinks(
                (sender, receiver) -> members.contains(sender) && members.contains(receiver),
                100 * Durations.MILLISECOND);
        scenario.runForMillis(10_000);

        assertLockStartsDuringItsWrite();
    }

    @ParameterizedTest
    @ValueSource(longs = {OFFSET_MILLIS, -OFFSET_MILLIS})
    void newPrimaryWithTwoDisagreeingClocksLogsNoTimeAndNoEarlyDeadline(long offsetMillis) throws IOException {
        StorageHost formerPrimary = failOverBesideWrongClock(offsetMillis);
        long startMillis = getTrueTimeMillis();

        assertThat(acquireLock()).isGreaterThanOrEqualTo(startMillis - ROUNDING_MILLIS);
        scenario.submitDeposit();
        assertThat(readLastWriteTime(formerPrimary)).isEqualTo(ShardWrite.NO_TIME);
    }

    @Test
    @ExpectedFailure("the start of the lock's lifetime")
    void newPrimaryOutvotesAClockThatIsAheadWithoutTheThirdMember() {
        failOverBesideWrongClock(OFFSET_MILLIS);

        assertLockStartsDuringItsWrite();
    }

    private StorageHost failOverBesideWrongClock(long offsetMillis) {
        restartWithOffset(scenario.getAsyncFollower(0), offsetMillis);
        StorageHost primary = scenario.getPrimary(0);
        primary.killProcess();
        scenario.awaitFailover(primary);
        scenario.runForMillis(5_000);
        return primary;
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
