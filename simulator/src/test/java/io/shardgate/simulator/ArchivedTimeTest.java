package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ChainReader;
import io.shardgate.backup.format.ArchivedWrite;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.log.ShardWrite;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The times of the archive's writes and points, whichever single clock is wrong. */
class ArchivedTimeTest {
    /** Each clock is read in whole milliseconds, and one reading may pass through three of them. */
    private static final long ROUNDING_MILLIS = 3;

    enum Role {
        PRIMARY,
        SYNC_FOLLOWER,
        ASYNC_FOLLOWER,
        ROUTER
    }

    @ParameterizedTest
    @CsvSource({
        "PRIMARY,-120000",
        "PRIMARY,120000",
        "SYNC_FOLLOWER,-120000",
        "ASYNC_FOLLOWER,-120000",
        "ASYNC_FOLLOWER,120000",
        "ROUTER,-120000",
        "ROUTER,120000"
    })
    void writeHasATimeBetweenItsStartAndItsReply(Role role, long offsetMillis) throws IOException {
        Scenario scenario = new Scenario(2, 2);
        ArchiveFixture backup = new ArchiveFixture(scenario);
        Host host = switch (role) {
            case PRIMARY -> scenario.getPrimary(0);
            case SYNC_FOLLOWER -> scenario.getSyncFollower(0);
            case ASYNC_FOLLOWER -> scenario.getAsyncFollower(0);
            case ROUTER -> scenario.router;
        };
        restartWithClockOffset(scenario, host, offsetMillis);

        long startMillis = getTrueTimeMillis(scenario);
        scenario.submitDeposit();
        long endMillis = getTrueTimeMillis(scenario);
        long sequence = scenario.getTokenSequence();
        scenario.completeMove(0, 1);
        backup.waitForRestorePoint();

        assertThat(readWriteTime(backup, sequence))
                .isBetween(startMillis - ROUNDING_MILLIS, endMillis + ROUNDING_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {-120_000, 120_000})
    void pointHasTheTimeOfItsCut(long coordinatorOffsetMillis) throws IOException {
        Scenario scenario = new Scenario(2, 2);
        ArchiveFixture backup = new ArchiveFixture(scenario);
        scenario.cluster
                .getCoordinators()
                .forEach(host -> restartWithClockOffset(scenario, host, coordinatorOffsetMillis));

        long startMillis = getTrueTimeMillis(scenario);
        backup.waitForRestorePoint();

        assertThat(backup.archive.listPoints().getLast().timeMillis())
                .isBetween(startMillis, getTrueTimeMillis(scenario));
    }

    @ParameterizedTest
    @CsvSource({"120000,120000,false", "-120000,-120000,false", "0,120000,true", "120000,120000,true"})
    void pointHasTheTimeOfItsCutBesideAWrongFollower(
            long coordinatorOffsetMillis, long followerOffsetMillis, boolean isOtherFollowerDown) throws IOException {
        Scenario scenario = new Scenario(1, 1);
        ArchiveFixture backup = new ArchiveFixture(scenario);
        Host otherFollower = scenario.getSyncFollower(0);
        restartWithClockOffset(scenario, scenario.getAsyncFollower(0), followerOffsetMillis);
        scenario.cluster
                .getCoordinators()
                .forEach(host -> restartWithClockOffset(scenario, host, coordinatorOffsetMillis));
        if (isOtherFollowerDown) {
            otherFollower.killProcess();
            scenario.runForMillis(5_000);
        }

        long startMillis = getTrueTimeMillis(scenario);
        backup.waitForRestorePoint();

        assertThat(backup.archive.listPoints().getLast().timeMillis())
                .isBetween(startMillis, getTrueTimeMillis(scenario));
    }

    private static void restartWithClockOffset(Scenario scenario, Host host, long offsetMillis) {
        host.killProcess();
        host.setClockOffsetMillis(offsetMillis);
        host.startProcess();
        scenario.runForMillis(5_000);
        scenario.cluster.waitUntilHealthy();
    }

    private static long getTrueTimeMillis(Scenario scenario) {
        return Host.START_WALL_CLOCK_MILLIS + scenario.context.scheduler().getNowNanos() / Durations.MILLISECOND;
    }

    private static long readWriteTime(ArchiveFixture backup, long sequence) throws IOException {
        ChainReader reader = new ChainReader(backup.archive, backup.readLastChain(0));
        ArchivedWrite write =
                reader.readSlice(reader.listSlices(sequence - 1).getFirst()).getFirst();
        assertThat(write.sequence()).isEqualTo(sequence);
        return ShardWrite.readTimeMillis(write.payload());
    }
}
