package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.disk.Quarantine;
import io.shardgate.core.disk.StoreId;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.core.message.ReplicationMessage.FollowReply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.storage.runtime.ScrubSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are out of use become the last copy of writes to shard 0, which starts in group 0. */
class LastCopyTest extends RecoveryFixture {
    private static final String ARCHIVE_VERDICT = " can hold writes that no other copy has";
    private static final StoreId STORE_ID = new StoreId(0, 0);

    private final DamageScenario damage = new DamageScenario(scenario);
    private final StorageHost holder = scenario.getAsyncFollower(0);
    private final long lastSequence = getSequence(incrementCounter());

    LastCopyTest() {
        super(DamageScenario.createScenario(2, 4, ScrubSettings.DEFAULT));
        scenario.runForMillis(100);
    }

    @Test
    void returningMemberOfTheFormerGroupQuarantinesAnAbandonedShard() {
        moveShardWithoutHolder();
        abandonShard(1);

        holder.startProcess();
        scenario.runForMillis(10_000);

        assertThat(holder.getImage().listQuarantines()).singleElement().matches(Quarantine::hasDifferentContent);
        damage.waitForProblem(holder.getNodeId() + ARCHIVE_VERDICT);
    }

    @Test
    void rebuiltCoordinatorsLearnThatAShardWasAbandoned() {
        moveShardWithoutHolder();
        abandonShard(1);
        holder.startProcess();
        Fault grantLoss = scenario.network.dropMessages(Scenario.hasType(DeletionGrant.class));
        scenario.cluster.waitUntilHealthy();

        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(Map.of());
        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        scenario.cluster.waitUntilHealthy();
        grantLoss.endFault();
        scenario.runForMillis(5_000);

        assertThat(holder.getImage().listQuarantines()).hasSize(1);
    }

    @Test
    void restartKeepsTheWritesOfAReleasedStore() {
        moveShardWithoutHolder();
        deleteStores(1);
        holder.startProcess();
        scenario.runForMillis(5_000);

        checkShardIsRecoveredAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotKeepsTheLoggedWritesOfAReleasedStore(boolean hasLaterTerm) {
        moveShardWithoutHolder();
        if (hasLaterTerm) {
            scenario.cluster.runCommand(
                    new AdminCommand.SwitchPrimary(
                            0, scenario.getSyncFollower(0).getNodeId()),
                    AdminResult.Done.class);
        }
        deleteStores(1);
        startHolderBehindTheLog();

        checkShardIsRecoveredAfterRestart();
    }

    @Test
    void snapshotQuarantinesTheLoggedWritesOfAnAbandonedShard() {
        holder.killProcess();
        List<StorageHost> peers = scenario.cluster.getGroupHosts(0).stream()
                .filter(Host::isRunning)
                .toList();
        damageStores(peers);
        runRecovery(new RecoverGroup(0, List.of(holder.getNodeId()), List.of(0)));

        startHolderBehindTheLog();

        assertThat(holder.getImage().listQuarantines())
                .singleElement()
                .satisfies(quarantine -> assertThat(quarantine.findSequence()).hasValue(lastSequence));
    }

    @Test
    void repairKeepsOnlyTheQuarantineFromBeforeAForcedRecovery() {
        StorageHost survivor = scenario.getSyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        incrementCounter();
        scenario.runForMillis(1_000);
        Fault repairHold = damage.damageShardAndHoldRepair(holder, 0);
        List<Quarantine> quarantines = holder.getImage().listQuarantines();
        scenario.getPrimary(0).replaceImage(new DiskImage());
        holder.replaceImage(holder.getImage().copyQuarantines());
        lag.endFault();
        repairHold.endFault();
        scenario.cluster.getGroupHosts(0).forEach(Host::startProcess);
        scenario.runForMillis(10_000);

        runRecovery(new RecoverGroup(0));
        scenario.cluster.waitUntilHealthy();
        scenario.runForMillis(10_000);
        assertThat(holder.getImage().listQuarantines()).hasSize(1).isEqualTo(quarantines);

        damage.damageShard(holder, 0);
        scenario.runForMillis(10_000);
        assertThat(holder.getImage().listQuarantines()).isEqualTo(quarantines);
    }

    @Test
    void quarantineOfAShardThatAnotherGroupAbandonedIsNotDeletable() {
        damage.damageShardAndHoldRepair(holder, 0);
        scenario.completeMove(0, 1);
        waitUntilStoreIsDeleted();
        damage.waitForProblem(holder.getNodeId() + " may be deleted");

        abandonShard(1);
        scenario.runForMillis(3_000);

        assertThat(damage.listProblems()).anyMatch(problem -> problem.contains(holder.getNodeId() + ARCHIVE_VERDICT));
    }

    @Test
    void snapshotKeepsTheLoggedWritesOfAMemberThatMissedManyTerms() {
        moveShardWithoutHolder();
        for (int index = 0; index < 70; index++) {
            scenario.cluster.runCommand(
                    new AdminCommand.SwitchPrimary(
                            0, scenario.getSyncFollower(0).getNodeId()),
                    AdminResult.Done.class);
            scenario.runForMillis(500);
        }
        deleteStores(1);
        startHolderBehindTheLog();

        checkShardIsRecoveredAfterRestart();
    }

    private void moveShardWithoutHolder() {
        holder.killProcess();
        assertThat(holder.getImage().getStoreSequence(STORE_ID))
                .as("the flushed sequence")
                .isLessThan(lastSequence);
        scenario.completeMove(0, 1);
        waitUntilStoreIsDeleted();
    }

    private void waitUntilStoreIsDeleted() {
        scenario.runUntil(() -> scenario.cluster.getGroupHosts(0).stream()
                .filter(Host::isRunning)
                .noneMatch(host -> host.getImage().listStores().contains(STORE_ID)));
    }

    private void startHolderBehindTheLog() {
        int otherShardId = IntStream.range(1, 4)
                .filter(shardId -> scenario.fetchShard(shardId).groupId() == 0)
                .findFirst()
                .orElseThrow();
        String otherKey =
                scenario.players.getShardPlayers(otherShardId).getFirst().getProfileKey() + ":padding";
        for (int index = 0; index < 30; index++) {
            scenario.runCommand("SET", otherKey, "x".repeat(1_000));
            scenario.runForMillis(200);
        }
        holder.startProcess();
        scenario.runUntilSent(envelope -> envelope.message() instanceof FollowReply reply && reply.snapshot() != null);
        scenario.runForMillis(10_000);
    }

    private void damageStores(List<StorageHost> hosts) {
        hosts.stream()
                .map(host -> damage.damageShardAndHoldRepair(host, 0))
                .toList()
                .forEach(Fault::endFault);
        scenario.runForMillis(3_000);
    }

    private void deleteStores(int groupId) {
        List<StorageHost> hosts = scenario.cluster.getGroupHosts(groupId);
        damageStores(hosts);
        for (StorageHost host : hosts) {
            host.getImage()
                    .listQuarantines()
                    .forEach(quarantine -> host.getImage().deleteQuarantine(quarantine.name()));
        }
    }

    private void abandonShard(int groupId) {
        deleteStores(groupId);
        runRecovery(new RecoverGroup(groupId, List.of(), List.of(0)));
    }

    private void checkShardIsRecoveredAfterRestart() {
        assertThat(holder.getImage().getStoreSequence(STORE_ID))
                .as("the flushed sequence")
                .isEqualTo(lastSequence);
        holder.killProcess();
        holder.startProcess();
        scenario.runForMillis(5_000);
        runRecovery(new RecoverGroup(1));
        assertThat(scenario.runCommand("GET", key).getText()).isEqualTo("1");
    }
}
