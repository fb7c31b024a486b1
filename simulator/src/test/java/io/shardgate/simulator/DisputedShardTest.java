package io.shardgate.simulator;

import static io.shardgate.simulator.DamageScenario.findStoreId;
import static io.shardgate.simulator.Scenario.hasType;
import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.shardgate.coordinator.runtime.PlacementSettings;
import io.shardgate.core.admin.AdminCommand.ReplaceNode;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.RepairMessage.StoreReport;
import io.shardgate.core.message.ReplicationMessage.Append;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.StateFileEditor;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import io.shardgate.storage.log.ControlEntry.ScrubBegin;
import io.shardgate.storage.log.ControlEntry.ScrubEnd;
import io.shardgate.storage.runtime.ScrubSettings;
import io.shardgate.storage.state.GroupSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrubs of shard 0 that meet copied stores. Group 0 also owns shard 2. */
@Tag("slow")
class DisputedShardTest {
    private final Scenario scenario = DamageScenario.createScenario(2, 3, new ScrubSettings(2_000, 1_000));
    private final DamageScenario damage = new DamageScenario(scenario);

    @BeforeEach
    void depositGold() {
        damage.submitDeposits(30);
    }

    @Test
    void shardIsRefusedUntilAnOperatorChoosesAStore() {
        StorageHost correctHost = damage.copyAlteredStore();
        damage.assertShardIsRefused();
        damage.submitDeposits(2, 1);

        damage.resolveDispute(correctHost);

        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
        scenario.checkRecovery();
        assertThat(correctHost.getImage().listAlteredStores()).isEmpty();
    }

    @Test
    void spareDoesNotReplaceAMemberDuringADispute() {
        StorageHost correctHost = damage.copyAlteredStore();
        scenario.cluster.addStorageHost(0).startProcess();

        correctHost.killProcess();
        scenario.runForMillis(PlacementSettings.DEFAULT.replaceAfterMillis() + 30_000);

        assertThat(scenario.fetchGroup(0).memberIds()).contains(correctHost.getNodeId());
        damage.waitForProblem("waits: " + correctHost.getNodeId() + " may have the only correct store");
        correctHost.startProcess();
        scenario.runForMillis(30_000);
        damage.assertShardIsRefused();
    }

    @Test
    void nodeReplaceWaitsUntilTheDisputeEnds() {
        StorageHost correctHost = damage.copyAlteredStore();
        StorageHost spare = scenario.cluster.addStorageHost(0);
        spare.startProcess();
        List<AdminResult> results = new ArrayList<>();

        scenario.cluster
                .getAdmin()
                .sendCommand(
                        new ReplaceNode(correctHost.getNodeId(), spare.getNodeId(), false), 300 * SECOND, results::add);
        scenario.runForMillis(30_000);

        assertThat(results).isEmpty();
        damage.assertShardIsRefused();
        damage.resolveDispute(correctHost);
        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
    }

    @Test
    void lossOfOneDiskDoesNotEndTheDispute() {
        StorageHost correctHost = damage.copyAlteredStore();

        damage.rebuildMember(correctHost);
        scenario.runForMillis(30_000);
        scenario.cluster.getGroupHosts(0).forEach(StorageHost::cutPower);
        scenario.cluster.getGroupHosts(0).forEach(StorageHost::startProcess);
        scenario.runForMillis(30_000);

        damage.assertShardIsRefused();
        damage.resolveDispute(correctHost);
        scenario.checkRecovery();
    }

    @Test
    void lossOfOneStoreDirectoryDoesNotEndTheDispute() {
        StorageHost correctHost = damage.copyAlteredStore();
        scenario.runForMillis(30_000);
        damage.assertShardIsRefused();

        correctHost.killProcess();
        correctHost.getImage().deleteStore(new StoreId(0, 0));
        correctHost.startProcess();

        assertThatCode(() -> {
                    scenario.runForMillis(30_000);
                    damage.assertShardIsRefused();
                })
                .as("the refusal of the disputed shard")
                .doesNotThrowAnyException();
    }

    @Test
    void disputedShardWaitsForAtMostOneOtherScrub() {
        Scenario slowScenario = DamageScenario.createScenario(1, 4, new ScrubSettings(2_000, 1_000));
        DamageScenario slowDamage = new DamageScenario(slowScenario);
        slowDamage.submitDeposits(30);
        slowDamage.copyAlteredStore();
        slowDamage.waitForProblem("no majority decides");
        for (int shardId = 1; shardId < 4; shardId++) {
            String key =
                    slowScenario.players.getShardPlayers(shardId).getFirst().getProfileKey() + ":padding";
            for (int index = 0; index < 60; index++) {
                slowScenario.runCommand("SET", key + index, "x");
            }
        }
        List<Envelope> appends = slowScenario.recordMessages(
                hasType(ScrubBegin.class).and(Scenario.hasReceiver(slowScenario.getSyncFollower(0))));

        slowScenario.runForMillis(60_000);

        String shardIds = appends.stream()
                .flatMap(envelope -> ((Append) envelope.message()).entries().stream())
                .map(entry -> ControlEntry.decodePayload(entry.payload()) instanceof ScrubBegin(int shardId)
                        ? String.valueOf(shardId)
                        : "")
                .collect(Collectors.joining());
        assertThat(shardIds).contains("01", "02", "03").doesNotContainPattern("[1-3]{2}");
    }

    @Test
    void twoDisputedShardsDoNotStopTheScrubsOfOtherShards() {
        Scenario singleGroup = DamageScenario.createScenario(1, 3, new ScrubSettings(200, 1_000));
        DamageScenario groupDamage = new DamageScenario(singleGroup);
        for (int shardId = 0; shardId < 3; shardId++) {
            for (int index = 0; index < 10; index++) {
                singleGroup.completeWrite(singleGroup.createDeposit(
                        singleGroup.players.getShardPlayers(shardId).getFirst()));
            }
        }
        StorageHost primary = singleGroup.getPrimary(0);
        StorageHost follower = singleGroup.getAsyncFollower(0);
        for (int shardId = 0; shardId < 2; shardId++) {
            // A running scrub could see only one of the two alterations, and repair that store.
            singleGroup.runUntilSent(Scenario.hasType(ScrubEnd.class));
            primary.alterStore(findStoreId(follower, shardId), 0);
            follower.alterStore(findStoreId(follower, shardId), 1);
            groupDamage.waitForProblem("shard " + shardId + " has different content");
        }
        singleGroup.runForMillis(10_000);

        follower.alterStore(findStoreId(follower, 2), 0);
        singleGroup.runForMillis(60_000);

        assertThat(follower.getImage().listAlteredStores())
                .extracting(StoreId::shardId)
                .containsExactly(0, 1);
    }

    @Test
    void shardDoesNotMove() {
        damage.copyAlteredStore();

        assertThat(scenario.awaitMove(scenario.startMove(0, 1)).toString()).contains("no majority decides");
        assertThat(scenario.fetchShard(0).groupId()).isZero();
    }

    @Test
    void moveAbortsIfAScrubOutvotesTheSourceOfItsCheckpoint() {
        StorageHost source = scenario.getAsyncFollower(0);
        scenario.runUntilSent(hasType(ControlEntry.ScrubEnd.class).and(Scenario.hasReceiver(source)));
        source.alterStore(findStoreId(source, 0), 0);
        scenario.runUntilSent(hasType(ScrubBegin.class)
                .and(envelope -> ((Append) envelope.message())
                        .entries().stream()
                                .anyMatch(entry -> ControlEntry.decodePayload(entry.payload())
                                        .equals(new ScrubBegin(0)))));
        Fault statusLoss = scenario.network.dropMessages(
                envelope -> envelope.message() instanceof ImportStatus status && status.committedSequence() >= 0);
        long moveId = scenario.startMove(0, 1);
        scenario.runUntil(
                () -> !scenario.getPrimary(1).getImage().listAlteredStores().isEmpty());
        scenario.runUntil(() -> !source.getImage().listQuarantines().isEmpty());

        statusLoss.endFault();

        assertThat(scenario.awaitMove(moveId).toString()).contains("a scrub has outvoted");
        assertThat(scenario.fetchShard(0).groupId()).isZero();
    }

    @Test
    void snapshotKeepsTheDisputedStore() {
        StorageHost correctHost = damage.repairFromAlteredStore();
        scenario.runUntilSent(envelope -> envelope.message() instanceof StoreReport report
                && report.copiedShardIds().contains(0));
        byte[] savedState = correctHost.getImage().readStateFile(GroupSnapshot.FILE_NAME);
        scenario.submitDeposit();
        damage.waitForProblem("no majority decides");
        DiskImage flushedImage = correctHost.getImage().createCopy();
        correctHost.cutPower();
        // A crash keeps a random prefix of the unflushed batches. This one keeps none.
        correctHost.getImage().restoreStore(flushedImage, findStoreId(correctHost, 0));
        // The crash precedes the next save, so the start does not know that the deposit has committed.
        StateFileEditor.updateStateFile(correctHost.getImage(), GroupSnapshot.FILE_NAME, _ -> savedState);
        assertThat(correctHost.getImage().getStoreSequence(findStoreId(correctHost, 0)))
                .isLessThan(scenario.getTokenSequence());
        damage.submitDeposits(2, 60);

        correctHost.startProcess();
        scenario.runForMillis(60_000);

        assertThat(correctHost.getImage().listAlteredStores()).isEmpty();
        damage.assertShardIsRefused();
    }

    @Test
    void replacementOfEveryStoreDoesNotEndTheDispute() {
        StorageHost correctHost = damage.copyAlteredStore();
        damage.damageShard(correctHost, 0);
        scenario.runForMillis(60_000);
        damage.assertShardIsRefused();

        damage.rebuildPeersFrom(correctHost);
        scenario.runForMillis(30_000);
        damage.assertShardIsRefused();

        DiskImage image = correctHost.getImage();
        image.deleteQuarantine(image.listQuarantines().getFirst().name());
        scenario.runForMillis(30_000);
        damage.assertShardIsRefused();

        damage.resolveDispute(correctHost);
        scenario.checkRecovery();
    }

    @Test
    void archivedQuarantineAloneDoesNotEndTheDispute() {
        StorageHost correctHost = damage.copyAlteredStore();
        damage.damageShard(correctHost, 0);

        DiskImage image = correctHost.getImage();
        image.deleteQuarantine(image.listQuarantines().getFirst().name());
        scenario.runForMillis(60_000);

        damage.assertShardIsRefused();
    }

    @Test
    void oldDiskOfTheCorrectMemberDoesNotEndTheDispute() {
        DiskImage oldImage = scenario.getPrimary(0).getImage().createCopy();
        damage.submitDeposits(60);
        StorageHost correctHost = damage.copyAlteredStore();

        correctHost.replaceImage(oldImage);
        correctHost.startProcess();
        scenario.runForMillis(30_000);

        assertThat(correctHost.getImage().listAlteredStores()).isNotEmpty();
        damage.assertShardIsRefused();
    }

    @Test
    void copiesOfOneCheckpointOutvoteAnAlteredStore() {
        scenario.completeMove(0, 1);
        StorageHost host = scenario.getAsyncFollower(1);
        host.alterStore(findStoreId(host, 0), 0);

        scenario.checkRecovery();

        assertThat(host.getImage().listAlteredStores()).isEmpty();
    }

    @Test
    void scrubOfAFormerStoreDoesNotDisputeAShardThatHasMovedBack() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost syncFollower = scenario.getSyncFollower(0);
        Predicate<Envelope> beginsScrub = hasType(ScrubBegin.class)
                .and(Scenario.hasSender(primary))
                .and(envelope -> ((Append) envelope.message())
                        .entries().stream()
                                .anyMatch(entry -> ControlEntry.decodePayload(entry.payload())
                                        .equals(new ScrubBegin(0))));
        scenario.runUntilSent(beginsScrub);
        primary.alterStore(findStoreId(primary, 0), 0);
        syncFollower.alterStore(findStoreId(syncFollower, 0), 1);
        // The followers complete their digests, which reach the primary only after both moves.
        Fault reportDelay =
                scenario.network.holdMessages(hasType(StoreReport.class).and(Scenario.hasReceiver(primary)));
        // The former stores stay, as they do until a coordinator grants their deletion.
        Fault grantLoss = scenario.network.dropMessages(hasType(DeletionGrant.class));
        scenario.runForMillis(10_000);
        scenario.completeMove(0, 1);
        scenario.completeMove(0, 0);

        reportDelay.endFault();
        scenario.runForMillis(3_000);
        grantLoss.endFault();

        assertThat(damage.listProblems()).noneMatch(problem -> problem.contains("no majority decides"));
        assertThat(scenario.readGold(scenario.player)).isEqualTo(3_000);
    }

    @Test
    void recordOfAMissingCopyDoesNotApplyToALaterStore() {
        StorageHost host = scenario.getAsyncFollower(0);
        StoreId storeId = findStoreId(host, 0);
        damage.damageShard(host, 0);
        scenario.runUntil(() -> host.getImage().isCopy(storeId));
        // A crash between the record of a copy and its installation leaves this state.
        host.killProcess();
        DiskImage imageWithStore = host.getImage().createCopy();
        host.getImage().deleteStore(storeId);
        damage.holdCopies(host, 0);
        host.startProcess();
        scenario.runForMillis(1_000);

        // The replay of a log that still has the shard's first entry creates such a store.
        host.killProcess();
        host.getImage().restoreStore(imageWithStore, storeId);
        host.startProcess();

        assertThat(listCopiedShardIds(host)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedStoreIsACopyOnlyIfTheInstallationPrecededTheCrash(boolean isInstalled) {
        StorageHost host = scenario.getAsyncFollower(0);
        StoreId storeId = findStoreId(host, 0);
        host.killProcess();
        DiskImage oldImage = host.getImage().createCopy();
        damage.submitDeposits(60);
        // Without reports, the snapshot keeps the old store until it has the copy.
        scenario.network.dropMessages(hasType(StoreReport.class));
        host.startProcess();
        scenario.runUntil(() -> host.getImage().isCopy(storeId));
        host.killProcess();
        if (!isInstalled) {
            host.getImage().restoreStore(oldImage, storeId);
        }
        damage.holdCopies(host, 0);

        host.startProcess();

        assertThat(listCopiedShardIds(host)).isEqualTo(isInstalled ? List.of(0) : List.of());
    }

    private List<Integer> listCopiedShardIds(StorageHost host) {
        Envelope envelope = scenario.runUntilSent(hasType(StoreReport.class).and(Scenario.hasSender(host)));
        return ((StoreReport) envelope.message()).copiedShardIds();
    }
}
