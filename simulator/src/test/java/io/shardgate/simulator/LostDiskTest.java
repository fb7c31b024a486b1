package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.topology.Membership;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.workload.SessionWrite;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group with blank or old disks resumes only if a member provably holds every acknowledged write. */
class LostDiskTest extends RecoveryFixture {
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);
    private final List<StorageHost> members = List.of(primary, syncFollower, asyncFollower);

    LostDiskTest() {
        super(DamageScenario.createScenario(1, 1, ScrubSettings.DEFAULT));
    }

    @BeforeEach
    void dropCommitReports() {
        scenario.cluster.dropCommitReports();
    }

    /** These rules must hold without a continuity record. */
    @BeforeEach
    void eraseRecordsAtEachStart() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
    }

    /** A damaged last batch is erased as a torn one, which leaves the disk as it was before that write. */
    @Test
    void blankMemberDoesNotConfirmALogWithoutItsLastBatch() {
        excludeAsyncFollower();
        DiskImage imageWithoutWrite = syncFollower.getImage().createCopy();
        Fault loss = scenario.cutFromCoordinators(primary);
        String token = incrementCounter();
        syncFollower.replaceImage(imageWithoutWrite);
        primary.replaceImage(new DiskImage());
        loss.endFault();
        members.forEach(Host::startProcess);

        assertGroupIsStopped();

        assertThat(scenario.fetchGroup(0).problem()).contains("group recover");
        runRecovery(new RecoverGroup(0));
        assertThat(readCounter(token).toString()).contains("BADTOKEN");
    }

    @Test
    void blankFollowerDoesNotConfirmThePrimarysOldDisk() {
        DiskImage oldImage = primary.getImage().createCopy();
        Fault lag = stopReplicationTo(asyncFollower);
        Fault loss = scenario.cutFromCoordinators(primary);
        incrementCounter();
        primary.replaceImage(oldImage);
        syncFollower.replaceImage(new DiskImage());
        List.of(lag, loss).forEach(Fault::endFault);
        members.forEach(Host::startProcess);

        assertGroupIsStopped();
    }

    /** The second term begins without the exclusion, and commits a write that both remaining disks lack. */
    @Test
    void exclusionOfAnEarlierTermDoesNotSurviveARestart() {
        excludeAsyncFollower();
        DiskImage oldImage = primary.getImage().createCopy();
        Fault lag = stopReplicationTo(syncFollower);
        long term = primary.getStatus().term();
        Fault commitFloorDelay = scenario.network.dropMessages(envelope ->
                envelope.message() instanceof Heartbeat status && status.isServing() && status.term() > term);
        asyncFollower.startProcess();
        scenario.submitDeposit();
        asyncFollower.killProcess();
        primary.replaceImage(oldImage);
        restartSurvivors();
        List.of(lag, commitFloorDelay).forEach(Fault::endFault);

        assertGroupIsStopped();
    }

    @Test
    void restartRecoversNoExclusionFromBeforeTheLastTermOfTheLog() {
        excludeAsyncFollower();
        primary.killProcess();
        asyncFollower.startProcess();
        scenario.awaitFailover(primary);
        primary.startProcess();
        scenario.runUntil(primary::isVerified);
        asyncFollower.killProcess();

        restartSurvivors();

        assertGroupIsStopped();
    }

    @Test
    void blankMemberDoesNotConfirmTheTermOfOldMetadata() {
        excludeAsyncFollower();
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault partition = scenario.network.dropMessages(hasSender(syncFollower).or(hasReceiver(syncFollower)));
        asyncFollower.startProcess();
        scenario.submitDeposit();
        primary.killProcess();
        // A router that knows the later term would reveal the old metadata.
        scenario.cluster.getRouters().forEach(Host::killProcess);
        asyncFollower.replaceImage(new DiskImage());
        restartCoordinators(oldMetadata);
        scenario.cluster.getRouters().forEach(Host::startProcess);
        asyncFollower.startProcess();
        partition.endFault();

        assertGroupIsStopped();

        primary.startProcess();
        assertGroupIsStopped();
        runRecovery(new RecoverGroup(0));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyCoordinatorsRebuildAGroupWithABlankMember(boolean hasJoined) {
        String token = incrementCounter();
        scenario.submitDeposit();
        Fault loss = scenario.network.dropMessages(
                hasType(hasJoined ? Append.class : JoinGrant.class).and(hasReceiver(asyncFollower)));
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runForMillis(1_000);
        restartCoordinators(Map.of());
        loss.endFault();
        scenario.runUntil(asyncFollower::isVerified);

        primary.killProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void forcedRecoveryWithEmptyCoordinatorsAndOneEmptyDiskKeepsTokensAndRequestIds() {
        String token = incrementCounter();
        SessionWrite deposit = scenario.createDeposit(scenario.player);
        scenario.completeWrite(deposit);
        asyncFollower.replaceImage(new DiskImage());
        primary.killProcess();
        restartCoordinators(Map.of());
        members.forEach(Host::startProcess);
        assertGroupIsStopped();

        runRecovery(new RecoverGroup(0));

        assertThat(readValue(token)).isEqualTo("1");
        scenario.completeWrite(deposit);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threeOldDisksAreNotAppointed(boolean areCoordinatorsRestarted) {
        List<DiskImage> oldImages =
                members.stream().map(host -> host.getImage().createCopy()).toList();
        String token = incrementCounter();
        scenario.runForMillis(areCoordinatorsRestarted ? 6_000 : 500);
        members.forEach(host -> host.replaceImage(oldImages.get(members.indexOf(host))));
        if (areCoordinatorsRestarted) {
            restartCoordinators(scenario.cluster.getMetadata().copyContents());
        }
        members.forEach(Host::startProcess);

        assertGroupIsStopped();

        runRecovery(new RecoverGroup(0));
        assertThat(readCounter(token).toString()).contains("BADTOKEN");
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void rebuildContinuesAfterRestartsOfTheOtherMembers(boolean isPrimaryRestarted, boolean isFollowerRestarted) {
        scenario.submitDeposit();
        Fault loss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();

        for (int round = 0; round < 3; round++) {
            scenario.runForMillis(700);
            if (isPrimaryRestarted) {
                primary.cutPower();
            }
            if (isFollowerRestarted) {
                syncFollower.cutPower();
            }
            members.forEach(Host::startProcess);
            scenario.submitDeposit();
        }

        loss.endFault();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(400);
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildContinuesAfterAHandoverWhosePrimaryExits(boolean isGroupRestarted) {
        scenario.submitDeposit();
        Fault loss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runForMillis(1_000);
        primary.beginShutdown();
        scenario.runUntilSent(hasType(Appoint.class));
        primary.killProcess();
        scenario.runForMillis(1_000);

        if (isGroupRestarted) {
            members.forEach(Host::killProcess);
            members.forEach(Host::startProcess);
        }
        loss.endFault();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    /** With 100 deposits, the log has discarded the exclusion. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void bothSurvivorsRestartBesideAnExcludedMember(int depositCount) {
        excludeAsyncFollower();
        new DamageScenario(scenario).submitDeposits(depositCount);

        restartSurvivors();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100L * depositCount);
    }

    @Test
    void replacedMemberReturnsIfThePrimaryRestartsBeforeItExcludesTheNewOne() {
        scenario.submitDeposit();
        StorageHost newHost = scenario.cluster.addStorageHost(0);
        newHost.startProcess();
        scenario.cluster
                .getAdmin()
                .sendCommand(
                        new ReplaceNode(asyncFollower.getNodeId(), newHost.getNodeId(), false),
                        Durations.SECOND,
                        _ -> {});
        scenario.runUntilSent(hasType(Appoint.class));

        primary.killProcess();
        primary.startProcess();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.runUntil(asyncFollower::isVerified);
    }

    @Test
    void diskThatOldMetadataHasUnlistedJoinsAgain() {
        assertRejoinAfterTwoRollbacks(2);
    }

    @Test
    void diskThatOldMetadataOfAHigherVersionHasUnlistedJoinsAgain() {
        assertRejoinAfterTwoRollbacks(3);
    }

    @Test
    void diskThatOldMetadataHasUnlistedJoinsAfterAFurtherElection() {
        unlistDiskByTwoRollbacks(3);
        restartCoordinators(scenario.cluster.getMetadata().copyContents());
        scenario.runForMillis(3_000);

        asyncFollower.startProcess();
        scenario.runForMillis(30_000);

        assertThat(scenario.fetchGroup(0).problem()).isEmpty();
        assertThat(asyncFollower.isVerified()).isTrue();
    }

    private void assertRejoinAfterTwoRollbacks(int undoneJoinCount) {
        unlistDiskByTwoRollbacks(undoneJoinCount);

        scenario.checkRecovery();
    }

    private void unlistDiskByTwoRollbacks(int undoneJoinCount) {
        Map<String, byte[]> firstMetadata = scenario.cluster.getMetadata().copyContents();
        Fault loss =
                scenario.network.dropMessages(hasType(MembershipUpdate.class).or(hasType(JoinGrant.class)));
        for (int joinCount = 0; joinCount < undoneJoinCount; joinCount++) {
            asyncFollower.replaceImage(new DiskImage());
            asyncFollower.startProcess();
            scenario.runUntilSent(hasType(JoinGrant.class));
        }
        Map<String, byte[]> secondMetadata = scenario.cluster.getMetadata().copyContents();
        asyncFollower.replaceImage(new DiskImage());
        restartCoordinators(firstMetadata);
        loss.endFault();
        asyncFollower.startProcess();
        scenario.runUntil(asyncFollower::isVerified);
        scenario.runForMillis(100);

        asyncFollower.killProcess();
        restartCoordinators(secondMetadata);
        scenario.runForMillis(3_000);
    }

    @Test
    void oldMetadataListsNoDiskThatADeposedPrimaryHasVerified() {
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        Fault firstPartition = scenario.network.dropMessages(hasSender(primary).or(hasReceiver(primary)));
        scenario.submitDeposit();
        StorageHost successor = scenario.awaitFailover(primary);
        StorageHost follower = successor.equals(syncFollower) ? asyncFollower : syncFollower;
        Fault secondPartition =
                scenario.network.dropMessages(hasSender(successor).or(hasReceiver(successor)));
        scenario.cluster.getRouters().forEach(Host::killProcess);
        follower.replaceImage(new DiskImage());
        restartCoordinators(oldMetadata);
        firstPartition.endFault();
        follower.startProcess();
        scenario.cluster.getRouters().forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        scenario.assertNotCounted(primary, follower);

        Fault fenceLoss = scenario.network.dropMessages(hasType(Fence.class)
                .or(hasSender(successor).and(envelope -> envelope.receiver() instanceof StorageHost)));
        secondPartition.endFault();
        scenario.runForMillis(2_000);
        scenario.assertNotCounted(primary, follower);

        fenceLoss.endFault();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void rebuildEndsAfterTheOtherFollowerFailsTogetherWithTheElectedCoordinator() {
        scenario.submitDeposit();
        restartCoordinators(scenario.cluster.getMetadata().copyContents());
        scenario.cluster.waitUntilHealthy();
        Fault loss = scenario.network.dropMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runForMillis(200);

        syncFollower.killProcess();
        scenario.getElectedCoordinator().killProcess();
        loss.endFault();
        assertThatCode(scenario::submitDeposit).as("the write after the crash").doesNotThrowAnyException();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
    }

    /** A member with a damaged log quarantines every file, which leaves an empty disk. */
    @Test
    void groupResumesAfterAPowerLossThatRevealsADamagedFile() {
        assertGroupResumesAfterPowerLossAndDamage(RecordLifetime.PERMANENT);
    }

    @Test
    @ExpectedFailure("the primary after the power loss")
    void groupWithoutPermanentRecordsResumesAfterAPowerLossThatRevealsADamagedFile() {
        assertGroupResumesAfterPowerLossAndDamage(RecordLifetime.BOOT);
    }

    private void assertGroupResumesAfterPowerLossAndDamage(RecordLifetime lifetime) {
        scenario.cluster.setRecordLifetime(lifetime);
        scenario.submitDeposit();
        members.forEach(Host::cutPower);
        asyncFollower.replaceImage(new DiskImage());
        members.forEach(Host::startProcess);

        scenario.runForMillis(30_000);
        assertThat(scenario.cluster.findPrimary(0))
                .as("the primary after the power loss")
                .isNotNull();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void forcedRecoveryListsANewDiskWithoutTheThirdMember() {
        String token = incrementCounter();
        excludeAsyncFollower();
        syncFollower.replaceImage(new DiskImage());
        restartCoordinators(scenario.cluster.getMetadata().copyContents());
        syncFollower.startProcess();
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(0, List.of(asyncFollower.getNodeId()), List.of()));

        assertThat(readValue(token)).isEqualTo("1");
        scenario.submitDeposit();
    }

    private void excludeAsyncFollower() {
        asyncFollower.killProcess();
        scenario.runUntil(() -> syncFollower.getStatus().excludedPosition() != Membership.NO_POSITION);
        scenario.runForMillis(200);
    }

    private void restartSurvivors() {
        for (StorageHost survivor : List.of(primary, syncFollower)) {
            survivor.cutPower();
            survivor.startProcess();
        }
    }

    private void restartCoordinators(Map<String, byte[]> metadata) {
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(metadata);
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
    }

    private void assertGroupIsStopped() {
        scenario.runForMillis(15_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }
}
