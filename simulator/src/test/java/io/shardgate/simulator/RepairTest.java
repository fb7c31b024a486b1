package io.shardgate.simulator;

import static io.shardgate.core.message.DataMessage.NO_SEQUENCE;
import static io.shardgate.simulator.DamageScenario.findStoreId;
import static io.shardgate.simulator.DamageScenario.isDamaged;
import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.DataMessage.DataRefusal;
import io.shardgate.core.message.DataMessage.DataReply;
import io.shardgate.core.message.DataMessage.DataRequest;
import io.shardgate.core.message.DataMessage.RefusalReason;
import io.shardgate.core.message.Message;
import io.shardgate.core.message.RepairMessage.StoreReply;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.StateFileEditor;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.workload.Player;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.storage.state.GroupSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The repair of single shards in one group, and the rules that keep acknowledged writes meanwhile. */
class RepairTest {
    private final Scenario scenario = DamageScenario.createScenario(1, 2, ScrubSettings.DEFAULT);
    private final DamageScenario damage = new DamageScenario(scenario);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost syncFollower = scenario.getSyncFollower(0);
    private final StorageHost asyncFollower = scenario.getAsyncFollower(0);

    @Test
    void damagedFollowerRefusesOnlyThatShardAndStillAcknowledges() {
        damage.submitDeposits(1);
        Fault firstHold = damage.damageShardAndHoldRepair(syncFollower, 1);
        assertThat(scenario.awaitFirst(scenario.probeFreshRead(syncFollower))).isInstanceOf(DataReply.class);
        Fault secondHold = damage.damageShardAndHoldRepair(syncFollower, 0);
        assertRefusedAsDamaged(scenario.probeFreshRead(syncFollower));

        asyncFollower.killProcess();
        damage.submitDeposits(30);
        firstHold.endFault();
        secondHold.endFault();
        scenario.runUntil(() -> syncFollower.getStatus().storeHealth() == null);

        assertThat(scenario.awaitFirst(scenario.probeRead(syncFollower, scenario.getTokenSequence())))
                .isInstanceOf(DataReply.class);
        scenario.checkRecovery();
        assertThat(syncFollower.getImage().listQuarantines()).isEmpty();
        assertThat(syncFollower.getImageVersion()).isZero();
        assertThat(damage.listProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesDuringTheCopyAreReplayedFromTheLog(boolean isRestartedAfterCopy) {
        damage.submitDeposits(1);
        List<Envelope> checkpoints = scenario.recordMessages(
                envelope -> envelope.message() instanceof StoreReply reply && reply.checkpoint() != null);
        Fault repairHold = damage.damageShardAndHoldRepair(asyncFollower, 0);
        Fault copyStall = asyncFollower.stallCopies();
        repairHold.endFault();
        scenario.awaitFirst(checkpoints);
        damage.submitDeposits(50);
        Fault laterCopyHold = damage.holdCopies(asyncFollower, 0);

        copyStall.endFault();
        scenario.runUntil(() -> asyncFollower.getImage().listStores().size() == 2);
        if (isRestartedAfterCopy) {
            asyncFollower.killProcess();
            asyncFollower.startProcess();
        }

        scenario.runUntil(() -> !isDamaged(asyncFollower, 0));
        laterCopyHold.endFault();
        scenario.checkRecovery();
    }

    /** The damaged follower's disk still has the entries that the stopped one lacks, but not their terms. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardedEntriesOfARestartedFollowerAreNoSecondCopy(boolean isOtherFollowerKilled) {
        damage.submitDeposits(1);
        if (isOtherFollowerKilled) {
            asyncFollower.killProcess();
        }
        Fault lag = isOtherFollowerKilled ? () -> {} : damage.holdReplication(asyncFollower);
        Map<Long, LogEntry> entriesByIndex = new HashMap<>();
        DiskImage image = syncFollower.getImage();
        scenario.network.addObserver(_ -> LongStream.rangeClosed(image.getFirstLogIndex(), image.getLastLogIndex())
                .forEach(index -> entriesByIndex.put(index, image.findLogEntry(index))));
        scenario.runForMillis(3_000);
        for (int index = 0; index < 2; index++) {
            StorageHost successor = index % 2 == 0 ? syncFollower : primary;
            scenario.cluster.runCommand(
                    new AdminCommand.SwitchPrimary(0, successor.getNodeId()), AdminResult.Done.class);
        }
        damage.submitDeposits(60);
        syncFollower.killProcess();
        StateFileEditor.updateStateFile(image, GroupSnapshot.FILE_NAME, RepairTest::removeFirstTerm);
        while (entriesByIndex.containsKey(image.getFirstLogIndex() - 1)) {
            image.prependLogEntry(entriesByIndex.get(image.getFirstLogIndex() - 1));
        }
        image.deleteStore(findStoreId(syncFollower, 0));
        Fault repairHold = damage.holdCopies(syncFollower, 0);
        syncFollower.startProcess();
        waitUntilOnlyTheStoreIsMissing(syncFollower);
        scenario.runForMillis(1_000);

        assertRefusedAsDamaged(
                scenario.probeWrite(primary, 1, primary.getStatus().term()));
        repairHold.endFault();
        lag.endFault();
        scenario.checkRecovery();
    }

    @Test
    void damageSurvivesARestart() {
        damage.submitDeposits(30);
        Fault repairHold = damage.damageShardAndHoldRepair(asyncFollower, 0);

        asyncFollower.killProcess();
        asyncFollower.startProcess();
        waitUntilOnlyTheStoreIsMissing(asyncFollower);

        assertRefusedAsDamaged(scenario.probeRead(asyncFollower, 1));
        repairHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void damagedPrimarySwitchesOverToTheIntactFollower() {
        damage.submitDeposits(1);
        Fault followerHold = damage.damageShardAndHoldRepair(syncFollower, 1);
        Fault primaryHold = damage.damageShardAndHoldRepair(primary, 0);

        assertThat(scenario.awaitFailover(primary)).isEqualTo(asyncFollower);
        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
        assertThat(scenario.cluster.fetchStatus().groups().getFirst().isHealthy())
                .isFalse();
        followerHold.endFault();
        primaryHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void failoverPrefersTheIntactFollower() {
        damage.submitDeposits(1);
        Fault repairHold = damage.damageShardAndHoldRepair(syncFollower, 0);
        List<Envelope> appointments = scenario.recordMessages(hasType(Appoint.class));

        primary.killProcess();

        assertThat(scenario.awaitFirst(appointments).receiver()).isEqualTo(asyncFollower);
        repairHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void rebuildThatMeetsDamageOnThePrimaryLosesNothing() {
        damage.submitDeposits(30);
        primary.damageStore(findStoreId(primary, 0));
        // A rebuild asks the other follower first.
        Fault requestLoss = scenario.network.dropMessages(
                Scenario.hasType(StoreRequest.class).and(Scenario.hasReceiver(syncFollower)));

        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runUntil(() -> !primary.getImage().hasUndetectedDamage());
        requestLoss.endFault();
        scenario.runUntil(() -> !asyncFollower.getStatus().isBlank());

        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        scenario.checkRecovery();
        assertThat(primary.getImageVersion()).isZero();
    }

    @Test
    void snapshotTakesEachStoreFromTheMemberThatHasIt() {
        scenario.completeWrite(scenario.createDeposit(getPlayerOfOtherShard()));
        damage.submitDeposits(30);
        asyncFollower.replaceImage(new DiskImage());
        Fault followerHold = damage.damageShardAndHoldRepair(syncFollower, 1);
        Fault primaryHold = damage.damageShardAndHoldRepair(primary, 0);

        asyncFollower.startProcess();
        scenario.runUntil(() -> !asyncFollower.getStatus().isBlank());

        assertThat(asyncFollower.getImage().listStores()).hasSize(2);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        assertThat(scenario.readGold(getPlayerOfOtherShard())).isEqualTo(100);
        followerHold.endFault();
        primaryHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void snapshotWaitsForAStoreThatWasDamagedAfterItsCopy() {
        scenario.completeWrite(scenario.createDeposit(getPlayerOfOtherShard()));
        damage.submitDeposits(30);
        // With two intact peers, the snapshot would be installed before its stores.
        syncFollower.killProcess();
        Fault secondStoreHold = damage.holdCopies(asyncFollower, 1);
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runUntilSent(envelope -> envelope.message() instanceof StoreRequest request && request.shardId() == 1);

        Fault firstStoreHold = damage.damageShardAndHoldRepair(asyncFollower, 0);
        secondStoreHold.endFault();
        scenario.runForMillis(5_000);

        assertThat(asyncFollower.getStatus().lastIndex()).isZero();
        firstStoreHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void blankMemberWithADamagedStoreStaysBlank() {
        damage.submitDeposits(30);
        Fault sessionHold = scenario.network.holdMessages(envelope -> envelope.message() instanceof FollowReply reply
                && reply.snapshot() == null
                && envelope.receiver().equals(asyncFollower));
        asyncFollower.replaceImage(new DiskImage());
        asyncFollower.startProcess();
        scenario.runUntil(() -> asyncFollower.getStatus().commitIndex() > 0);

        Fault repairHold = damage.damageShardAndHoldRepair(asyncFollower, 0);
        sessionHold.endFault();
        scenario.runForMillis(5_000);

        assertThat(asyncFollower.getStatus().isBlank()).isTrue();
        repairHold.endFault();
        scenario.runUntil(() -> !asyncFollower.getStatus().isBlank());
        scenario.checkRecovery();
    }

    @Test
    void logOfTheDamagedFollowerAndStoreOfTheLaggingOneSurviveThePrimary() {
        damage.submitDeposits(1);
        Fault lag = scenario.network.holdMessages(hasSender(primary).and(hasReceiver(asyncFollower)));
        Fault repairHold = damage.damageShardAndHoldRepair(syncFollower, 0);
        damage.submitDeposits(60);

        primary.replaceImage(new DiskImage());
        repairHold.endFault();

        assertThat(scenario.readGold(scenario.player)).isEqualTo(6_100);
        lag.endFault();
        scenario.checkRecovery();
    }

    @Test
    void primaryRefusesWritesThatItsFollowersCouldNotRebuild() {
        Fault lag = damage.holdReplication(asyncFollower);
        damage.submitDeposits(60);
        Fault repairHold = damage.damageShardAndHoldRepair(syncFollower, 0);

        assertRefusedAsDamaged(
                scenario.probeWrite(primary, 1, primary.getStatus().term()));
        scenario.completeWrite(scenario.createDeposit(getPlayerOfOtherShard()));

        repairHold.endFault();
        scenario.submitDeposit();
        lag.endFault();
        scenario.checkRecovery();
    }

    @Test
    void copyThatTheLogDoesNotContinueIsNotInstalled() {
        Fault lag = damage.holdReplication(asyncFollower);
        damage.submitDeposits(60);
        Fault primaryCopyHold =
                scenario.network.holdMessages(hasType(StoreRequest.class).and(hasReceiver(primary)));

        damage.damageShard(syncFollower, 0);
        scenario.runForMillis(5_000);

        assertRefusedAsDamaged(scenario.probeRead(syncFollower, 1));
        assertThat(syncFollower.getImage().listQuarantines()).hasSize(1);
        primaryCopyHold.endFault();
        lag.endFault();
        scenario.checkRecovery();
    }

    @Test
    void shardWithoutAnIntactCopyKeepsItsFilesAndStopsNoOtherShard() {
        damage.submitDeposits(30);
        List<StorageHost> hosts = List.of(primary, syncFollower, asyncFollower);
        hosts.stream()
                .map(host -> damage.damageShardAndHoldRepair(host, 0))
                .toList()
                .forEach(Fault::endFault);
        scenario.runForMillis(20_000);

        assertThat(hosts)
                .allSatisfy(
                        host -> assertThat(host.getImage().listQuarantines()).hasSize(1));
        assertThat(damage.listProblems())
                .anyMatch(problem -> problem.startsWith("shard 0 has no intact copy"))
                .filteredOn(problem -> problem.startsWith("quarantine-"))
                .hasSize(3)
                .allMatch(problem -> problem.contains("must be kept"));
        scenario.completeWrite(scenario.createDeposit(getPlayerOfOtherShard()));
        assertThat(scenario.readGold(getPlayerOfOtherShard())).isEqualTo(100);

        scenario.cluster.runCommand(new AdminCommand.RecoverGroup(0, List.of(), List.of(0)), AdminResult.Done.class);
        scenario.cluster.waitUntilHealthy();
        scenario.runForMillis(20_000);

        assertThat(scenario.runCommand("HGETALL", scenario.player.getProfileKey())
                        .getFields())
                .isEmpty();
        assertThat(scenario.readGold(getPlayerOfOtherShard())).isEqualTo(100);
        assertThat(hosts)
                .allSatisfy(
                        host -> assertThat(host.getImage().listQuarantines()).hasSize(1));
    }

    @Test
    void formerPrimaryIsRepairedAfterItsUncommittedWriteWasDiscarded() {
        damage.submitDeposits(1);
        Fault partition = scenario.network.cutLinks(
                (sender, receiver) -> sender.equals(primary) && !(receiver instanceof ProbeHost));
        long lastIndex = primary.getStatus().lastIndex();
        scenario.probeWrite(primary, 1, primary.getStatus().term());
        scenario.runUntil(() -> primary.getStatus().lastIndex() > lastIndex);
        damage.damageShard(primary, 0);
        scenario.awaitFailover(primary);

        partition.endFault();

        scenario.runUntil(() -> !isDamaged(primary, 0));
        scenario.checkRecovery();
    }

    @Test
    void storeThatEndsBeforeTheLogIsRepairedAlone() {
        damage.submitDeposits(1);
        DiskImage oldImage = asyncFollower.getImage().createCopy();
        damage.submitDeposits(60);
        Fault repairHold = damage.holdCopies(asyncFollower, 0);

        asyncFollower.killProcess();
        asyncFollower.getImage().restoreStore(oldImage, findStoreId(asyncFollower, 0));
        asyncFollower.startProcess();
        waitUntilOnlyTheStoreIsMissing(asyncFollower);

        assertRefusedAsDamaged(scenario.probeRead(asyncFollower, 1));
        assertThat(isDamaged(asyncFollower, 1)).isFalse();
        repairHold.endFault();
        scenario.checkRecovery();
        assertThat(asyncFollower.getImageVersion()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, false", "-1, 0, true", "0, 1, true"})
    void storeIsServedOnlyForTheRequestedHistory(long termOffset, long recoveryTerm, boolean isRefused) {
        long term = primary.getStatus().term() + termOffset;
        StoreRequest request = new StoreRequest(1, syncFollower.getNodeId(), term, recoveryTerm, 0, 0, 0);

        assertThat(scenario.awaitFirst(scenario.sendProbe(primary, request)))
                .isEqualTo(new StoreReply(1, isRefused, null));
    }

    /** A member without the store of shard 0 is unverified, and must serve its other shard like a verified one. */
    private void waitUntilOnlyTheStoreIsMissing(StorageHost host) {
        scenario.runUntil(() -> host.getStatus().isLogVerified());
        byte[][] command = {
            "HGETALL".getBytes(UTF_8), getPlayerOfOtherShard().getProfileKey().getBytes(UTF_8)
        };
        DataRequest freshRead = new DataRequest(
                1,
                host.getStatus().clusterId(),
                1,
                1,
                1,
                NO_SEQUENCE,
                false,
                null,
                command,
                NO_SEQUENCE,
                0,
                false,
                0,
                0);

        assertThat(scenario.awaitFirst(scenario.sendProbe(host, freshRead))).isInstanceOf(DataReply.class);
        assertThat(isDamaged(host, 0)).isTrue();
        assertThat(host.getStatus().isBlank()).isFalse();
        assertThat(host.isVerified()).isFalse();
    }

    private Player getPlayerOfOtherShard() {
        return scenario.players.getShardPlayers(1).getFirst();
    }

    private void assertRefusedAsDamaged(List<Message> answers) {
        assertThat(scenario.awaitFirst(answers))
                .isInstanceOfSatisfying(
                        DataRefusal.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(RefusalReason.DAMAGED));
    }

    /** Returns the state as earlier releases saved it, without the term of the discarded entries. */
    private static byte[] removeFirstTerm(byte[] content) {
        GroupSnapshot state = GroupSnapshot.decodeSnapshot(content, Integer.MAX_VALUE);
        return new GroupSnapshot(
                        state.index(),
                        state.termStarts().stream().skip(1).toList(),
                        state.replayIndex(),
                        state.recoveryTerm(),
                        state.shards(),
                        state.recoveries(),
                        state.formatLevel(),
                        state.pools(),
                        state.exclusion())
                .encodeSnapshot();
    }
}
