package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A group whose volumes fill. A write to a simulated volume without any space stops its process. */
class DiskSpaceTest {
    private static final int VOLUME_BYTES = 2_000_000;
    private static final String VALUE = "x".repeat(4_000);

    private final Scenario scenario = new Scenario(2, 2);
    private final List<StorageHost> members = scenario.cluster.getGroupHosts(0);

    @Test
    void fullGroupRefusesGrowthUntilDataIsDeleted() {
        int keyCount = fillGroup();

        assertThat(keyCount * VALUE.length()).isGreaterThan(VOLUME_BYTES / 2);
        assertThat(scenario.runCommand("GET", getKey(0)).getText()).isEqualTo(VALUE);
        assertThat(scenario.runCommand("GET", getKey(keyCount)).isNull()).isTrue();
        for (int index = 0; index < keyCount / 2; index++) {
            assertThat(scenario.runCommand("DEL", getKey(index)).getText()).isEqualTo("1");
        }
        writeUntilSuccess("SET", getKey(0), VALUE);
        assertThat(members).allMatch(Host::isRunning);
    }

    @Test
    void writesThatWaitedForAStoreReachItInBatchesOfItsLimit() {
        StorageHost follower = scenario.getAsyncFollower(0);
        follower.killProcess();
        follower.setMaxBatchBytes(VALUE.length());
        follower.startProcess();
        scenario.cluster.waitUntilHealthy();
        Fault stall = follower.getProcess().stallLane(WorkerLane.APPLY);
        for (int index = 0; index < 20; index++) {
            assertThat(scenario.runCommand("SET", getKey(index), VALUE)).hasToString("OK");
        }

        stall.endFault();
        scenario.runForMillis(2_000);

        assertThat(follower.getLargestBatchBytes()).isBetween((long) VALUE.length(), 2L * VALUE.length());
    }

    @Test
    void refusalLeavesTheRequestIdUnusedAndARetryGetsItsStoredReply() {
        assertThat(incrementCounter("before").getElement(1).getText()).isEqualTo("1");
        members.forEach(this::fillByOtherProgram);
        scenario.runForMillis(500);

        assertNoSpace(incrementCounter("during"));
        assertThat(incrementCounter("before").getElement(1).getText()).isEqualTo("1");

        members.forEach(host -> host.setForeignBytes(0));
        scenario.runForMillis(500);
        assertThat(incrementCounter("during").getElement(1).getText()).isEqualTo("2");
    }

    @Test
    void retryOfAnAcknowledgedLargeWriteGetsItsStoredReply() {
        String[] command = {"SESSION", "NEW", "REQID", "large", "SET", getKey(0), "x".repeat(500_000)};
        assertThat(scenario.runCommand(command).getElement(1).getText()).isEqualTo("OK");
        scenario.runForMillis(2_000);
        members.forEach(this::fillByOtherProgram);
        scenario.runForMillis(2_000);
        members.forEach(this::fillByOtherProgram);
        scenario.runForMillis(500);

        assertNoSpace(incrementCounter("during"));
        assertThat(scenario.runCommand(command).getElement(1).getText()).isEqualTo("OK");
    }

    @Test
    void largeWritesAndMixedTransactionsLogNothing() {
        members.forEach(this::fillByOtherProgram);
        scenario.runForMillis(500);
        long lastIndex = scenario.getPrimary(0).getStatus().lastIndex();

        assertNoSpace(scenario.runCommand("SET", getKey(0), "x".repeat(50_000)));
        assertNoSpace(scenario.runCommand("SET", getKey(0), "x".repeat(500_000)));
        assertNoSpace(scenario.runCommand("TXN", "2", "DEL", getKey(0), "3", "SET", getKey(1), "x"));

        assertThat(scenario.getPrimary(0).getStatus().lastIndex()).isEqualTo(lastIndex);
        assertThat(scenario.runCommand("TXN", "2", "DEL", getKey(0), "2", "GET", getKey(1))
                        .isError())
                .isFalse();
    }

    @Test
    void groupWithAnExhaustedReserveRestartsAndMovesItsShardAway() {
        writeUntilSuccess("SET", getKey(0), VALUE);
        members.forEach(this::fillByOtherProgram);
        members.forEach(host -> host.setReserveBytes(5_000));
        restartMembers();

        assertNoSpace(scenario.runCommand("DEL", getKey(0)));
        assertThat(scenario.runCommand("GET", getKey(0)).getText()).isEqualTo(VALUE);
        scenario.completeMove(0, 1);

        writeUntilSuccess("SET", getKey(1), VALUE);
        assertThat(members).allMatch(Host::isRunning);
    }

    @Test
    void fullPrimaryHandsOverAndStopsFollowing() {
        StorageHost fullHost = scenario.getPrimary(0);
        fillByOtherProgram(fullHost);

        for (int index = 0; index < 200; index++) {
            assertThat(scenario.runCommand("SET", getKey(index), VALUE).getText())
                    .isEqualTo("OK");
        }

        assertThat(scenario.getPrimary(0)).isNotEqualTo(fullHost);
        assertThat(members).allMatch(Host::isRunning);
        fullHost.setForeignBytes(0);
        scenario.checkRecovery();
    }

    /** The primary's log still continues the follower's, so no snapshot replaces the store that takes its space. */
    @Test
    @ExpectedFailure("the last index of the full follower")
    void followerWithoutAnySpaceCatchesUpAfterTheDeletionOfAllKeys() {
        StorageHost follower = scenario.getAsyncFollower(0);
        for (int index = 0; index < 100; index++) {
            writeUntilSuccess("SET", getKey(index), VALUE);
        }
        fillByOtherProgram(follower);
        follower.setReserveBytes(5_000);
        scenario.runForMillis(1_000);

        for (int index = 0; index < 100; index++) {
            assertThat(scenario.runCommand("DEL", getKey(index))).hasToString("1");
        }
        scenario.runForMillis(60_000);

        assertThat(follower.getStatus().lastIndex())
                .as("the last index of the full follower")
                .isEqualTo(scenario.getPrimary(0).getStatus().lastIndex());
    }

    @Test
    void followerStopsWithinACatchUpThatExceedsItsSpace() {
        StorageHost follower = scenario.getAsyncFollower(0);
        follower.killProcess();
        for (int index = 0; index < 200; index++) {
            writeUntilSuccess("SET", getKey(index), VALUE);
        }
        fillByOtherProgram(follower);

        follower.startProcess();
        scenario.runForMillis(5_000);

        assertThat(follower.isRunning()).isTrue();
        assertThat(scenario.cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.startsWith(follower.getNodeId() + " needs"));
        follower.setForeignBytes(0);
        scenario.checkRecovery();
    }

    @Test
    void fullFollowerRefusesGrowthOnlyWhileTheOtherIsDown() {
        StorageHost otherFollower = scenario.getSyncFollower(0);
        fillByOtherProgram(scenario.getAsyncFollower(0));
        scenario.runForMillis(500);
        assertThat(scenario.runCommand("SET", getKey(0), VALUE).getText()).isEqualTo("OK");

        otherFollower.killProcess();
        scenario.runForMillis(4_000);

        assertNoSpace(scenario.runCommand("SET", getKey(1), VALUE));
        assertThat(scenario.runCommand("DEL", getKey(0)).getText()).isEqualTo("1");
    }

    @Test
    void fullPrimaryHandsOverAlthoughEachFollowerHadADiskStall() {
        StorageHost primary = scenario.getPrimary(0);
        HotShardLoad load = new HotShardLoad(scenario, 0, 50);
        for (StorageHost follower : List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0))) {
            scenario.runForMillis(5_000);
            Fault stall = follower.getProcess().stallLane(WorkerLane.LOG);
            scenario.runForMillis(2_000);
            stall.endFault();
        }
        scenario.runForMillis(15_000);
        load.stopLoad();
        assertThat(scenario.getPrimary(0)).isEqualTo(primary);

        fillByOtherProgram(primary);

        for (int index = 0; index < 200; index++) {
            assertThat(scenario.runCommand("SET", getKey(index), VALUE).getText())
                    .as("a write beside two followers with space")
                    .isEqualTo("OK");
        }
    }

    @Test
    void moveFreesSpaceOnAFollowerThatHasStoppedFollowing() {
        StorageHost follower = scenario.getAsyncFollower(0);
        for (int index = 0; index < 300; index++) {
            if (index == 100) {
                fillByOtherProgram(follower);
            }
            writeUntilSuccess("SET", getKey(index), VALUE);
            scenario.runForMillis(20);
        }

        assertThat(follower.getImage().listStores()).hasSize(1);
        scenario.completeMove(0, 1);
        scenario.runForMillis(60_000);

        assertThat(scenario.getPrimary(0).getImage().listStores()).isEmpty();
        assertThat(follower.getImage().listStores())
                .as("the stores of the full follower")
                .isEmpty();
    }

    @Test
    void fullFollowerCatchesUpAfterItsShardHasMoved() {
        StorageHost follower = scenario.getAsyncFollower(0);
        limitVolume(follower);
        follower.killProcess();
        follower.startProcess();
        for (int index = 0; index < 300; index++) {
            if (index == 200) {
                fillByOtherProgram(follower);
            }
            writeUntilSuccess("SET", getKey(index), VALUE);
            scenario.runForMillis(20);
        }
        assertThat(follower.getStatus().lastIndex())
                .isLessThan(scenario.getPrimary(0).getStatus().lastIndex() - 10);

        scenario.completeMove(0, 1);

        scenario.checkRecovery();
    }

    @Test
    void stopCheckRefusesAStopThatLeavesTheGroupShortOfSpace() {
        StorageHost fullFollower = scenario.getAsyncFollower(0);
        fillByOtherProgram(fullFollower);
        scenario.runForMillis(1_000);

        for (StorageHost member : members) {
            assertThat(checkStop(member).toString())
                    .contains(member.equals(fullFollower) ? "safe to stop" : "is short of disk space");
        }

        members.forEach(this::fillByOtherProgram);
        scenario.runForMillis(1_000);
        assertThat(members).map(this::checkStop).allMatch(AdminResult.Done.class::isInstance);
    }

    @Test
    void groupAnswersReadsAfterAFailoverBesideAFollowerThatHasStoppedFollowing() {
        assertReadAfterFailoverBesideFullFollower(25);
    }

    @Test
    void groupAnswersReadsBesideAFullFollowerAfterAnExitDirectlyAfterAWrite() {
        assertReadAfterFailoverBesideFullFollower(0);
    }

    /** The primary exits {@code idleMillis} after its last acknowledged write. */
    private void assertReadAfterFailoverBesideFullFollower(int idleMillis) {
        fillByOtherProgram(scenario.getAsyncFollower(0));
        for (int index = 0; index < 200; index++) {
            writeUntilSuccess("SET", getKey(index), VALUE);
        }

        scenario.runForMillis(idleMillis);
        scenario.getPrimary(0).killProcess();
        scenario.runForMillis(15_000);

        assertThat(scenario.runCommand("GET", getKey(0)).isError())
                .as("a read beside a full follower")
                .isFalse();
    }

    private AdminResult checkStop(StorageHost host) {
        return scenario.awaitResult(callback -> scenario.cluster
                .getAdmin()
                .sendCommand(new AdminCommand.CheckStop(host.getNodeId()), TimeUnit.SECONDS.toNanos(10), callback));
    }

    /** Returns the number of keys that fitted. */
    private int fillGroup() {
        members.forEach(DiskSpaceTest::limitVolume);
        // A node sizes the steps of its log accounting at its start.
        restartMembers();
        for (int index = 0; ; index++) {
            Reply reply = scenario.runCommand("SET", getKey(index), VALUE);
            if (reply.isError()) {
                assertNoSpace(reply);
                return index;
            }
            scenario.runForMillis(20);
        }
    }

    private void restartMembers() {
        members.forEach(Host::killProcess);
        members.forEach(Host::startProcess);
        scenario.getPrimary(0);
        scenario.runForMillis(1_000);
    }

    private static void limitVolume(StorageHost host) {
        host.setVolumeBytes(VOLUME_BYTES);
        host.setReserveBytes(VOLUME_BYTES / 16);
    }

    private void fillByOtherProgram(StorageHost host) {
        limitVolume(host);
        host.setForeignBytes(VOLUME_BYTES - host.getImage().getUsedBytes());
    }

    private Reply incrementCounter(String requestId) {
        return scenario.runCommand("SESSION", "NEW", "REQID", requestId, "INCR", getKey(-1));
    }

    private void writeUntilSuccess(String... command) {
        scenario.retryUntilSuccess(callback -> callback.accept(scenario.runCommand(command)));
    }

    private String getKey(int index) {
        return scenario.player.getProfileKey() + ":" + index;
    }

    private static void assertNoSpace(Reply reply) {
        assertThat(reply.hasErrorPrefix("NOSPACE")).as("%s is NOSPACE", reply).isTrue();
    }
}
