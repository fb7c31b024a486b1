package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.ResumeGroups;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary and a follower return on disks that lack a write which the primary has reported to no coordinator. */
class TwoOldDisksTest extends RecoveryFixture {
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);
    private final StorageHost thirdMember = scenario.getAsyncFollower(0);

    TwoOldDisksTest() {
        super(DamageScenario.createScenario(1, 1, ScrubSettings.DEFAULT));
    }

    /** These rules must hold without a continuity record. */
    @BeforeEach
    void eraseRecordsAtEachStart() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
    }

    @Test
    void heartbeatOfTheFollowerStopsTheGroup() {
        Fault lag = stopReplicationTo(thirdMember);
        Runnable rollback = prepareRollback();
        Fault partition = scenario.cutFromCoordinators(primary);
        incrementCounter();
        scenario.runForMillis(400);
        scenario.router.killProcess();

        rollback.run();
        List.of(lag, partition).forEach(Fault::endFault);
        scenario.runForMillis(10_000);

        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readmittedMemberSuppliesTheWriteEvenIfItRepliesLast(boolean isNewEpoch) {
        String token = loseWriteAfterReadmission(thirdMember::killProcess, isNewEpoch);
        Fault delay = scenario.network.holdMessages(hasType(FenceReply.class).and(hasSender(thirdMember)));
        thirdMember.startProcess();
        scenario.runUntilSent(hasType(FenceReply.class).and(hasSender(thirdMember)));
        scenario.runForMillis(50);
        delay.endFault();
        scenario.cluster.waitUntilHealthy();

        assertThat(readValue(token)).isEqualTo("1");
    }

    /** Coordinators without their records start a metadata epoch, in which two restarted members confirm nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupWaitsForTheMemberWithTheWriteInANewEpoch(boolean isRestarted) {
        String token = loseWriteAfterReadmission(getThirdMemberFault(isRestarted), true);
        scenario.runForMillis(20_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();

        thirdMember.setPaused(false);
        thirdMember.startProcess();
        scenario.cluster.waitUntilHealthy();

        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void noOldDiskIsAppointedWhileTheMemberWithTheWriteJoins() {
        String token = loseWriteAfterReadmission(thirdMember::killProcess, true);
        Fault joinDelay =
                scenario.network.dropMessages(Scenario.hasType(JoinGrant.class).and(Scenario.hasReceiver(thirdMember)));
        thirdMember.startProcess();
        scenario.runForMillis(20_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();

        joinDelay.endFault();
        scenario.cluster.waitUntilHealthy();

        assertThat(readValue(token)).isEqualTo("1");
    }

    /** After 100 deposits, the member would need a snapshot. */
    @ParameterizedTest
    @CsvSource({
        "1,true,false", "100,true,false", "1,false,false", "100,false,false",
        "1,true,true", "100,true,true", "1,false,true", "100,false,true"
    })
    void memberThatReturnsLaterKeepsTheWriteAndIsReported(int depositCount, boolean isRestarted, boolean isNewEpoch) {
        loseWriteAfterReadmission(getThirdMemberFault(isRestarted), isNewEpoch);
        long lastIndex = thirdMember.getImage().getLastLogIndex();
        resumeWithoutLostWrite(depositCount);

        assertThirdMemberKeepsItsLog(lastIndex);
    }

    /** The coordinators keep running, but miss the readmission and the write, so the old disks resume without an operator. */
    @ParameterizedTest
    @CsvSource({"1,true", "100,true", "1,false", "100,false"})
    void lossIsReportedAfterAResumptionWithoutAnOperator(int depositCount, boolean isRestarted) {
        Runnable rollback = excludeThirdMemberAndPrepareRollback();
        Fault partition = scenario.network.dropMessages(
                envelope -> scenario.cluster.getCoordinators().contains(envelope.receiver()));
        String token = writeAfterReadmission(getThirdMemberFault(isRestarted));
        long lastIndex = thirdMember.getImage().getLastLogIndex();
        scenario.cluster.getRouters().forEach(Host::killProcess);
        rollback.run();
        acceptLostWrite();
        partition.endFault();
        scenario.cluster.getRouters().forEach(Host::startProcess);
        scenario.runForMillis(20_000);
        assertThat(scenario.cluster.findPrimary(0))
                .as(scenario.fetchGroup(0).problem())
                .isNotNull();
        new DamageScenario(scenario).submitDeposits(depositCount);

        assertThat(readCounter(token).toString()).contains("BADTOKEN");
        assertThirdMemberKeepsItsLog(lastIndex);
    }

    private void assertThirdMemberKeepsItsLog(long lastIndex) {
        scenario.checkers.shards().forgetRows(0, 1);

        thirdMember.setPaused(false);
        thirdMember.startProcess();
        scenario.runForMillis(5_000);

        assertThat(thirdMember.getImage().getLastLogIndex()).isEqualTo(lastIndex);
        assertThat(scenario.fetchGroup(0).problem()).contains("resumed on old disks", "archive the directory");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenOfALostWriteIsRefusedAfterLaterWrites(boolean isNewEpoch) {
        String token = loseWriteAfterReadmission(thirdMember::killProcess, isNewEpoch);
        resumeWithoutLostWrite(5);

        assertThat(readCounter(token).toString()).contains("BADTOKEN");
    }

    private Runnable getThirdMemberFault(boolean isKilled) {
        return isKilled ? thirdMember::killProcess : () -> thirdMember.setPaused(true);
    }

    /** After a restart of all coordinators, that takes an operator's wrong assertion that no disk was restored. */
    private void resumeWithoutLostWrite(int depositCount) {
        acceptLostWrite();
        scenario.runForMillis(10_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
        scenario.cluster.runCommand(new ResumeGroups(List.of()), AdminResult.Done.class);
        new DamageScenario(scenario).submitDeposits(depositCount);
    }

    private void acceptLostWrite() {
        scenario.checkers.replication().acceptDataLoss(0, 2);
        scenario.network.removeObserver(scenario.checkers.shards());
        scenario.checkers.shards().forgetRows(0, 1);
    }

    private Runnable excludeThirdMemberAndPrepareRollback() {
        thirdMember.setPaused(true);
        scenario.runForMillis(3_000);
        return prepareRollback();
    }

    /** Returns the token of the write, which {@code thirdMemberFault} follows. */
    private String writeAfterReadmission(Runnable thirdMemberFault) {
        thirdMember.setPaused(false);
        scenario.runUntil(() -> follower.getStatus().excludedPosition() == Membership.NO_POSITION);
        String token = incrementCounter();
        scenario.runForMillis(5_000);
        thirdMemberFault.run();
        return token;
    }

    private String loseWriteAfterReadmission(Runnable thirdMemberFault, boolean isNewEpoch) {
        Runnable rollback = excludeThirdMemberAndPrepareRollback();
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        String token = writeAfterReadmission(thirdMemberFault);
        rollback.run();
        scenario.cluster.setRecordLifetime(isNewEpoch ? RecordLifetime.PROCESS : RecordLifetime.BOOT);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        eraseRecordsAtEachStart();
        return token;
    }

    /** The result restarts both members on their present disks. */
    private Runnable prepareRollback() {
        DiskImage primaryImage = primary.getImage().createCopy();
        DiskImage followerImage = follower.getImage().createCopy();
        return () -> {
            primary.replaceImage(primaryImage);
            follower.replaceImage(followerImage);
            List.of(primary, follower).forEach(Host::startProcess);
        };
    }
}
