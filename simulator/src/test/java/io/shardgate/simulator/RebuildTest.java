package io.shardgate.simulator;

import static io.shardgate.simulator.DamageScenario.isDamaged;
import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.ClusterStatus;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.RepairMessage.StoreRequest;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.DiskSettings;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.TimingSettings;
import io.shardgate.simulator.workload.Player;
import io.shardgate.simulator.workload.SessionWrite;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rebuild of a member with three shards, in a group that retains the log of about 200 writes for a follower. */
class RebuildTest {
    private static final int SHARD_COUNT = 3;

    private final Scenario scenario = new Scenario(
            1,
            ClusterSettings.createDefault(1, 2, SHARD_COUNT)
                    .withBehavior(
                            TimingSettings.DEFAULT,
                            DiskSettings.DEFAULT,
                            new StorageLimits(3_600_000, 1 << 24, 1 << 20, 4_000, 20_000, 40_000)));
    private final DamageScenario damage = new DamageScenario(scenario);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost follower = scenario.getSyncFollower(0);
    private final StorageHost member = scenario.getAsyncFollower(0);
    private final Set<Long> snapshotSessionIds = new HashSet<>();
    private final List<Envelope> storeRequests =
            scenario.recordMessages(Scenario.hasType(StoreRequest.class).and(hasSender(member)));

    enum Interruption {
        NONE,
        PRIMARY_FAILURE,
        MEMBER_RESTART
    }

    @BeforeEach
    void recordSnapshots() {
        scenario.network.addObserver(envelope -> {
            if (envelope.message() instanceof FollowReply reply
                    && reply.snapshot() != null
                    && envelope.receiver().equals(member)) {
                snapshotSessionIds.add(reply.sessionId());
            }
        });
    }

    @ParameterizedTest
    @CsvSource({
        "NONE, true",
        "NONE, false",
        "PRIMARY_FAILURE, true",
        "PRIMARY_FAILURE, false",
        "MEMBER_RESTART, true",
        "MEMBER_RESTART, false"
    })
    void rebuildKeepsItsCopiesWhileItOutlastsThePinnedLog(Interruption interruption, boolean isBlank) {
        Fault lastCopyHold = damage.holdCopies(member, 2);
        startRebuild(isBlank);
        scenario.runUntil(() -> storeRequests.stream().anyMatch(envelope -> getShardId(envelope) == 2));
        scenario.runForMillis(3_000);
        storeRequests.clear();
        snapshotSessionIds.clear();
        submitDeposits(100);

        if (interruption != Interruption.NONE) {
            StorageHost host = interruption == Interruption.PRIMARY_FAILURE ? primary : member;
            host.killProcess();
            host.startProcess();
            scenario.runForMillis(1_000);
        }
        submitDeposits(100);
        lastCopyHold.endFault();
        scenario.checkRecovery();

        assertThat(snapshotSessionIds).isEmpty();
        assertThat(storeRequests).map(RebuildTest::getShardId).containsOnly(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebuildOutlastsThePinnedLogWhileAPeerStaysDamaged(boolean isBlank) {
        Fault lastCopyHold = damage.holdCopies(member, 2);
        startRebuild(isBlank);
        member.killProcess();
        Fault repairHold = damage.damageShardAndHoldRepair(follower, 0);
        member.startProcess();
        scenario.runForMillis(5_000);
        storeRequests.clear();
        snapshotSessionIds.clear();

        // Beside a blank member, the damaged shard has one usable store and takes no writes.
        for (int index = 0; index < 300; index++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(1 + index % 2).getFirst()));
        }
        scenario.runForMillis(1_500);

        assertThat(member.getStatus().lastIndex()).isEqualTo(primary.getStatus().lastIndex());
        lastCopyHold.endFault();
        scenario.runUntil(() -> member.getImage().listStores().size() == SHARD_COUNT && !isDamaged(member, 2));
        assertThat(snapshotSessionIds).isEmpty();
        assertThat(storeRequests).map(RebuildTest::getShardId).containsOnly(2);
        repairHold.endFault();
        scenario.checkRecovery();
    }

    @Test
    void statusShowsTheCopiedAndTheRemainingBytes() {
        Fault lastCopyHold = damage.holdCopies(member, 2);
        startRebuild(true);
        scenario.runForMillis(5_000);

        ClusterStatus status = scenario.cluster.fetchStatus();

        List<Long> sizes = status.shards().stream()
                .map(ClusterStatus.ShardStatus::sizeBytes)
                .toList();
        assertThat(status.nodes())
                .filteredOn(node -> node.rebuild() != null)
                .singleElement()
                .satisfies(node -> {
                    assertThat(node.nodeId()).isEqualTo(member.getNodeId());
                    assertThat(node.rebuild().remainingShardCount()).isEqualTo(1);
                    assertThat(node.rebuild().copiedBytes()).isEqualTo(sizes.get(0) + sizes.get(1));
                    assertThat(node.rebuild().totalBytes()).isEqualTo(sizes.get(0) + sizes.get(1) + sizes.get(2));
                });
        lastCopyHold.endFault();
        scenario.checkRecovery();
        assertThat(scenario.cluster.fetchStatus().nodes()).allMatch(node -> node.rebuild() == null);
    }

    @Test
    void onlyTheRunningCopyHoldsBackTheLog() {
        Fault copyStall = member.stallCopies();
        startRebuild(true);
        scenario.runUntil(() -> isDamaged(member, 0));
        submitDeposits(100);
        long laterIndex = primary.getStatus().commitIndex();

        copyStall.endFault();
        scenario.runUntil(() -> member.getImage().listStores().size() == 1);
        copyStall = member.stallCopies();
        submitDeposits(100);

        assertThat(isDamaged(member, 2)).isTrue();
        // The simulated disk keeps a random part of the entries that the member has discarded.
        assertThat(member.getStatus().storeHealth().firstLogIndex()).isGreaterThan(laterIndex - 150);
        copyStall.endFault();
        scenario.checkRecovery();
    }

    @Test
    void memberKeepsItsOldStoresWhileAPeerIsDamaged() {
        submitDeposits(1);
        Fault lag = damage.holdReplication(member);
        long oldIndex = member.getStatus().lastIndex();
        submitDeposits(100);
        Fault repairHold = damage.damageShardAndHoldRepair(follower, 0);
        Fault copyStall = member.stallCopies();

        lag.endFault();
        scenario.runForMillis(5_000);

        assertThat(snapshotSessionIds).isNotEmpty();
        assertThat(member.getImage().listStores()).hasSize(SHARD_COUNT);
        assertThat(member.getImage().findLogEntry(oldIndex)).isNotNull();
        repairHold.endFault();
        copyStall.endFault();
        scenario.checkRecovery();
    }

    @Test
    void memberKeepsTheStoresThatAPeersLogContinuesAlthoughItsDamageIsReportedLate() {
        submitDeposits(1);
        Fault lag = damage.holdReplication(member);
        // The first damage makes the follower retain the log that the primary discards.
        Fault repairHold = damage.damageShardAndHoldRepair(follower, 1);
        submitDeposits(100);
        scenario.network.dropMessages(hasSender(follower)
                .and(hasReceiver(member))
                .and(envelope -> envelope.message() instanceof StoreReport report
                        && report.damagedShardIds().contains(0)));
        repairHold.endFault();
        scenario.runUntilSent(hasSender(follower)
                .and(hasReceiver(member))
                .and(envelope -> envelope.message() instanceof StoreReport report
                        && report.damagedShardIds().isEmpty()));
        damage.damageShardAndHoldRepair(follower, 0);
        assertThat(follower.getStatus().storeHealth().firstLogIndex())
                .isLessThanOrEqualTo(member.getStatus().lastIndex() + 1);
        member.stallCopies();

        lag.endFault();
        scenario.runForMillis(5_000);

        assertThat(snapshotSessionIds).isNotEmpty();
        assertThat(member.getImage().listStores()).hasSize(SHARD_COUNT);
    }

    @Test
    void memberKeepsItsOldStoresWhileAPeerIsDown() {
        Fault copyStall = member.stallCopies();
        startRebuild(false);
        follower.killProcess();

        scenario.runForMillis(5_000);

        assertThat(snapshotSessionIds).isNotEmpty();
        assertThat(member.getImage().listStores()).hasSize(SHARD_COUNT);
        copyStall.endFault();
        scenario.checkRecovery();
    }

    @Test
    void writesThatOnlyTheRebuiltMemberAcknowledgedSurviveThePrimary() {
        startRebuild(false);
        scenario.runUntil(() -> member.isVerified() && primary.getStatus().excludedPosition() < 0);
        Fault lag = scenario.network.holdMessages(hasSender(primary).and(hasReceiver(follower)));
        submitDeposits(100);

        primary.replaceImage(new DiskImage());

        assertThat(scenario.readGold(scenario.player)).isEqualTo(20_100);
        lag.endFault();
        scenario.checkRecovery();
    }

    @Test
    void laggingMemberWithTheOnlyIntactStoreCatchesUpFromTheDamagedMember() {
        submitDeposits(101);
        Fault copyStall = member.stallCopies();
        damage.damageShard(member, 2);
        Fault lag = damage.holdReplication(follower);
        submitDeposits(100);
        follower.killProcess();
        lag.endFault();
        damage.damageShard(primary, 2);

        follower.startProcess();
        copyStall.endFault();

        assertThat(scenario.readGold(scenario.players.getShardPlayers(2).getFirst()))
                .isEqualTo(20_100);
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingMemberCatchesUpFromAMemberThatHasYetToCopyEveryStore(boolean isRestarted) {
        submitDeposits(101);
        Fault copyStall = member.stallCopies();
        IntStream.range(0, SHARD_COUNT).forEach(shardId -> damage.damageShard(member, shardId));
        Fault lag = damage.holdReplication(follower);
        submitDeposits(100);
        follower.killProcess();
        lag.endFault();
        if (isRestarted) {
            member.killProcess();
            member.startProcess();
            scenario.runForMillis(1_000);
        }
        damage.damageShard(primary, 2);

        follower.startProcess();
        copyStall.endFault();

        assertThat(scenario.readGold(scenario.players.getShardPlayers(2).getFirst()))
                .isEqualTo(20_100);
        scenario.checkRecovery();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true"})
    void unfinishedRebuildConfirmsNoWriteThatAFaultOfThePrimaryLoses(boolean isDiskLost, boolean isFollowerKilled) {
        Fault copyStall = member.stallCopies();
        startRebuild(false);
        scenario.runUntil(() -> isDamaged(member, 2));
        scenario.runForMillis(3_000);
        Fault lag = scenario.network.holdMessages(hasSender(primary).and(hasReceiver(follower)));
        if (isFollowerKilled) {
            follower.killProcess();
        }
        Player player = scenario.players.getShardPlayers(2).getFirst();
        List<SessionWrite> deposits =
                Stream.generate(() -> scenario.createDeposit(player)).limit(100).toList();
        List<List<Reply>> replies = deposits.stream().map(scenario::startWrite).toList();
        assertThat(replies).map(scenario::awaitFirst).allMatch(Reply::isError);

        if (isDiskLost) {
            primary.replaceImage(new DiskImage());
        } else {
            damage.damageShard(primary, 2);
        }
        lag.endFault();
        copyStall.endFault();
        follower.startProcess();

        deposits.forEach(scenario::completeWrite);
        assertThat(scenario.readGold(player)).isEqualTo(20_100);
        scenario.checkRecovery();
    }

    @Test
    void memberStopsAcknowledgingBeforeTheLogFillsItsVolume() {
        Fault copyStall = member.stallCopies();
        member.setVolumeBytes(1_000_000);
        member.setForeignBytes(900_000);
        startRebuild(true);
        scenario.runUntil(() -> isDamaged(member, 0));

        submitDeposits(300);

        assertThat(member.isRunning()).isTrue();
        // Half of the margin of 100,000 bytes stays free for the copies.
        assertThat(member.getVolumeSpace().freeBytes()).isBetween(40_000L, 50_000L);
        member.setForeignBytes(0);
        copyStall.endFault();
        scenario.checkRecovery();
    }

    /** Starts {@link #member} on an empty disk, or on one whose log the primary no longer continues. */
    private void startRebuild(boolean isBlank) {
        submitDeposits(1);
        member.killProcess();
        submitDeposits(100);
        if (isBlank) {
            member.replaceImage(new DiskImage());
        }
        member.startProcess();
    }

    private void submitDeposits(int countPerShard) {
        for (int index = 0; index < countPerShard * SHARD_COUNT; index++) {
            scenario.completeWrite(scenario.createDeposit(
                    scenario.players.getShardPlayers(index % SHARD_COUNT).getFirst()));
            scenario.runForMillis(5);
        }
        scenario.runForMillis(1_500);
    }

    private static int getShardId(Envelope storeRequest) {
        return ((StoreRequest) storeRequest.message()).shardId();
    }
}
