package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.FenceReply;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinOffer;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.core.message.ControlMessage.MembershipUpdate;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.PrimaryAnnouncement;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.cluster.CoordinatorHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Network;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts in which a node ID has several processes or several disks. */
class IdentityTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final Network network = scenario.network;
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @BeforeEach
    void dropCommitReports() {
        scenario.cluster.dropCommitReports();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeSurvivesThePrimaryAfterAReplacedProcessResumes(boolean isNameStale) {
        scenario.submitDeposit();
        asyncFollower.setPaused(true);
        StorageHost successor = scenario.startDuplicate(asyncFollower, new DiskImage(), true);
        network.resetConnections(asyncFollower, _ -> true);
        scenario.runUntil(successor::isVerified);

        successor.setPaused(true);
        Fault staleName = network.misdirectAddress(
                successor.getAddress(), primary::equals, isNameStale ? asyncFollower : successor);
        network.resetConnections(primary, successor::equals);
        asyncFollower.setPaused(false);
        scenario.runForMillis(1_500);
        successor.setPaused(false);
        syncFollower.injectLag(0, 5 * Durations.SECOND, 0);
        scenario.submitDeposit();
        primary.killProcess();
        staleName.endFault();
        syncFollower.injectLag(0, 0, 0);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        assertThat(asyncFollower.isRunning()).isFalse();
        scenario.checkRecovery();
    }

    @Test
    void supersededFollowerThatHearsNothingOfItsSuccessorIsNotCounted() {
        scenario.cutFromCoordinators(asyncFollower);
        network.dropMessages(hasType(PrimaryAnnouncement.class).and(hasReceiver(asyncFollower)));
        network.misdirectAddress(asyncFollower.getAddress(), _ -> true, asyncFollower);
        StorageHost clone = startClone(asyncFollower, true);
        scenario.runUntil(() -> hasListed(primary, clone));
        scenario.runForMillis(50);
        syncFollower.killProcess();

        scenario.assertNotCounted(primary, asyncFollower);
        assertThat(asyncFollower.isVerified()).isTrue();
    }

    @Test
    void supersededFollowerDoesNotOutvoteTheOnlyCopiesOfAWrite() {
        Fault loss = network.dropMessages(hasSender(asyncFollower).or(hasReceiver(asyncFollower)));
        StorageHost clone = startClone(asyncFollower, false);
        scenario.runUntil(clone::isVerified);
        scenario.cluster.waitUntilHealthy();
        submitDepositWithout(syncFollower);
        clone.killProcess();
        loss.endFault();
        scenario.runForMillis(5_000);

        assertThat(scenario.cluster.findPrimary(0)).isNull();
        assertThat(asyncFollower.isRunning()).isFalse();
        primary.startProcess();
        clone.startProcess();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void supersededPrimaryExitsWhenItReachesACoordinatorAgain() {
        scenario.submitDeposit();
        Fault loss = scenario.cutFromCoordinators(primary);
        scenario.runUntil(startClone(primary, false)::isVerified);
        assertThat(primary.isRunning()).isTrue();
        loss.endFault();
        scenario.runForMillis(1_000);

        assertThat(primary.isRunning()).isFalse();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void delayedJoinRequestDoesNotListItsIncarnationAgain() {
        restartHost(asyncFollower);
        Heartbeat joinRequest = asyncFollower.getStatus();
        scenario.runUntil(asyncFollower::isVerified);
        restartHost(asyncFollower);
        scenario.runUntil(asyncFollower::isVerified);
        asyncFollower.setPaused(true);
        scenario.runForMillis(1_000);
        new ProbeHost(network, "delayed").sendMessage(scenario.getElectedCoordinator(), joinRequest);
        scenario.runForMillis(500);

        assertThat(hasListed(primary, asyncFollower)).isTrue();
    }

    @Test
    void grantThatPrecedesTheLastJoinRequestIsIgnored() {
        Fault loss = network.dropMessages(
                hasType(JoinGrant.class).and(envelope -> envelope.sender() instanceof CoordinatorHost));
        restartHost(asyncFollower);
        JoinGrant grant =
                (JoinGrant) scenario.runUntilSent(hasType(JoinGrant.class)).message();
        scenario.sendProbe(
                asyncFollower,
                new JoinOffer(grant.incarnation(), grant.membership().version() + 1));
        scenario.runForMillis(50);
        scenario.sendProbe(asyncFollower, grant);
        scenario.runForMillis(50);

        assertThat(asyncFollower.getStatus().hasJoined()).isFalse();
        loss.endFault();
        scenario.checkRecovery();
    }

    @Test
    void delayedOlderListIsIgnored() {
        Heartbeat before = primary.getStatus();
        restartHost(asyncFollower);
        scenario.runUntil(asyncFollower::isVerified);
        scenario.sendProbe(primary, new MembershipUpdate(before.clusterId(), 0, before.membership()));
        scenario.runForMillis(5);

        assertThat(hasListed(primary, asyncFollower)).isTrue();
    }

    @Test
    void olderListIsIgnoredWhileNoMessageRepeatsTheNewerOne() {
        Heartbeat before = primary.getStatus();
        restartHost(asyncFollower);
        scenario.runUntil(asyncFollower::isVerified);
        scenario.runForMillis(1_000);
        network.dropMessages(hasReceiver(primary).and(envelope -> !(envelope.sender() instanceof ProbeHost)));

        scenario.sendProbe(primary, new MembershipUpdate(before.clusterId(), 0, before.membership()));
        scenario.runForMillis(200);

        assertThat(hasListed(primary, asyncFollower)).isTrue();
    }

    @Test
    void primaryVerifiesNoProcessBeforeItHasStoredAListThatNamesIt() {
        Fault stall = primary.getProcess().stallLane(WorkerLane.LOG);
        restartHost(asyncFollower);
        scenario.runForMillis(1_500);

        assertThat(asyncFollower.getStatus().route()).isNotNull();
        assertThat(asyncFollower.isVerified()).isFalse();
        stall.endFault();
        scenario.checkRecovery();
    }

    @Test
    void oldDiskIsNotVerifiedWithoutWhatItsPredecessorAcknowledged() {
        DiskImage oldImage = asyncFollower.getImage().createCopy();
        scenario.submitDeposit();
        Fault loss = network.dropMessages(hasType(Append.class).and(hasReceiver(asyncFollower)));
        startOnImage(asyncFollower, oldImage);
        scenario.runUntilSent(hasType(FollowReply.class));
        scenario.runForMillis(500);

        assertThat(asyncFollower.getStatus().isLogVerified()).isFalse();
        loss.endFault();
        scenario.checkRecovery();
    }

    @Test
    void restartedFollowerRejoinsAPrimaryThatReachesNoCoordinator() {
        scenario.cutFromCoordinators(primary);
        syncFollower.killProcess();
        restartHost(asyncFollower);
        scenario.submitDeposit();

        assertThat(scenario.getPrimary(0)).isEqualTo(primary);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    @Test
    void appointeeHasTheListThatChangedDuringItsFence() {
        Fault loss = network.dropMessages(hasType(MembershipUpdate.class));
        Fault delay = network.holdMessages(hasType(FenceReply.class));
        primary.killProcess();
        scenario.runUntilSent(hasType(FenceReply.class));
        startOnImage(primary, new DiskImage());
        scenario.runUntil(() -> primary.getStatus().hasJoined());
        delay.endFault();

        StorageHost appointee =
                (StorageHost) scenario.runUntilSent(hasType(Appoint.class)).receiver();
        assertThat(hasListed(appointee, primary)).isTrue();
        loss.endFault();
        scenario.checkRecovery();
    }

    @Test
    void verifiedMemberIsNotCountedUntilItsDiskIsListed() {
        startOnImage(asyncFollower, new DiskImage());
        Fault loss = network.dropMessages(hasSender(asyncFollower)
                .and(envelope -> envelope.message() instanceof Heartbeat heartbeat && heartbeat.isVerified()));
        scenario.runUntil(() -> asyncFollower.getStatus().isVerified());
        syncFollower.killProcess();

        scenario.assertNotCounted(primary, asyncFollower);
        loss.endFault();
        scenario.submitDeposit();
        scenario.checkRecovery();
    }

    @Test
    void blankMemberIsVerifiedWhileWritesWaitForACountedFollower() {
        syncFollower.setPaused(true);
        asyncFollower.setPaused(true);
        for (int writeCount = 0; writeCount < 2; writeCount++) {
            scenario.probeWrite(primary, 1, primary.getStatus().term());
            scenario.runForMillis(10);
        }
        startOnImage(asyncFollower, new DiskImage());
        scenario.runForMillis(1_000);

        assertThat(asyncFollower.isVerified()).isTrue();
        scenario.submitDeposit();
    }

    @Test
    void volumeThatFailedToMountReturnsWithTheOnlyCopyOfAWrite() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        submitDepositWithout(syncFollower);
        DiskImage volume = asyncFollower.getImage();
        startOnImage(asyncFollower, new DiskImage());
        startOnImage(primary, new DiskImage());
        scenario.runForMillis(5_000);
        assertThat(asyncFollower.getStatus().hasJoined()).isTrue();
        assertThat(scenario.cluster.findPrimary(0)).isNull();

        startOnImage(asyncFollower, volume);
        scenario.runForMillis(1_000);
        scenario.cluster.runCommand(new RecoverGroup(0), AdminResult.Done.class);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void replacedDiskJoinsAsABlankOneOnlyBesideTwoIntactMembers() {
        DiskImage replacedImage = asyncFollower.getImage();
        startOnImage(asyncFollower, new DiskImage());
        scenario.runUntil(asyncFollower::isVerified);
        scenario.submitDeposit();
        primary.killProcess();
        startOnImage(asyncFollower, replacedImage);
        scenario.runForMillis(1_000);
        assertThat(asyncFollower.getStatus().hasJoined()).isFalse();
        assertThat(scenario.fetchGroup(0).problem())
                .contains("was replaced by", "keep the directory")
                .doesNotContain("empty");

        Fault copyLoss = scenario.network.dropMessages(
                hasType(Append.class).or(hasType(FollowReply.class)).and(hasReceiver(asyncFollower)));
        primary.startProcess();
        scenario.runUntil(() -> asyncFollower.getStatus().hasJoined());

        assertThat(asyncFollower.getStatus().isBlank()).isTrue();
        copyLoss.endFault();
        scenario.checkRecovery();
    }

    @Test
    void threeFormerDisksAreToldWhichDisksHaveReplacedThem() {
        List<StorageHost> members = List.of(primary, syncFollower, asyncFollower);
        List<DiskImage> formerImages =
                members.stream().map(StorageHost::getImage).toList();
        for (StorageHost member : members) {
            startOnImage(member, new DiskImage());
            scenario.runUntil(member::isVerified);
            scenario.cluster.waitUntilHealthy();
        }
        scenario.submitDeposit();
        List<DiskImage> listedImages =
                members.stream().map(StorageHost::getImage).toList();
        List<String> expectedAdvice = members.stream()
                .map(member ->
                        "was replaced by diskId=" + member.getStatus().diskId() + ", so start the node on that disk")
                .toList();

        members.forEach(member -> startOnImage(member, formerImages.get(members.indexOf(member))));
        scenario.runForMillis(5_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
        assertThat(scenario.fetchGroup(0).problem()).contains(expectedAdvice).doesNotContain("empty");

        members.forEach(member -> startOnImage(member, listedImages.get(members.indexOf(member))));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
    }

    @Test
    void refusedProcessDoesNotKeepTheListedDiskFromJoining() {
        asyncFollower.killProcess();
        StorageHost successor = scenario.startDuplicate(asyncFollower, new DiskImage(), true);
        scenario.runUntil(successor::isVerified);
        successor.killProcess();
        syncFollower.killProcess();
        asyncFollower.startProcess();
        scenario.runUntilSent(hasType(JoinRefusal.class));
        successor.startProcess();

        scenario.runUntil(successor::isVerified);
        assertThat(asyncFollower.getStatus().hasJoined()).isFalse();
    }

    @Test
    void replacedNodeReturnsWhileItsSpareIsBlank() {
        scenario.submitDeposit();
        asyncFollower.killProcess();
        StorageHost spare = scenario.cluster.addStorageHost(0);
        network.dropMessages(hasType(Append.class).and(hasReceiver(spare)));
        spare.startProcess();
        scenario.cluster
                .getAdmin()
                .sendCommand(
                        new ReplaceNode(asyncFollower.getNodeId(), spare.getNodeId(), false),
                        Durations.SECOND,
                        _ -> {});
        scenario.runForMillis(3_000);
        startOnImage(primary, new DiskImage());
        asyncFollower.startProcess();
        scenario.runForMillis(3_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();

        scenario.cluster.runCommand(
                new ReplaceNode(spare.getNodeId(), asyncFollower.getNodeId(), false), AdminResult.Done.class);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
    }

    /** Commits a deposit that {@code follower} does not receive, and kills the primary. */
    private void submitDepositWithout(StorageHost follower) {
        Fault loss = network.dropMessages(hasType(Append.class).and(hasReceiver(follower)));
        scenario.submitDeposit();
        primary.killProcess();
        loss.endFault();
    }

    private StorageHost startClone(StorageHost original, boolean hasSameAddress) {
        return scenario.startDuplicate(original, original.getImage().createCopy(), hasSameAddress);
    }

    private static void restartHost(StorageHost host) {
        host.killProcess();
        host.startProcess();
    }

    private static void startOnImage(StorageHost host, DiskImage image) {
        host.replaceImage(image);
        host.startProcess();
    }

    private static boolean hasListed(StorageHost member, StorageHost listed) {
        return member.getStatus()
                .membership()
                .hasIncarnation(listed.getNodeId(), listed.getStatus().incarnation());
    }
}
