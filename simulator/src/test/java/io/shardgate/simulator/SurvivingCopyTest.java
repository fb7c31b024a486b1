package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.RecoveryMessage.CommitKeptLog;
import io.shardgate.core.message.RecoveryMessage.FetchStore;
import io.shardgate.core.message.ReplicationMessage;
import io.shardgate.core.message.ReplicationMessage.Ack;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery keeps the writes in the stores and the log of every running node. Shards 0 and 2 start in group 0. */
class SurvivingCopyTest extends RecoveryFixture {
    private final StorageHost holder = scenario.getAsyncFollower(0);

    SurvivingCopyTest() {
        super(2, 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedMemberSuppliesItsShards(boolean isRestarted) {
        String token = incrementCounter();
        scenario.runForMillis(100);
        StorageHost replacement = scenario.cluster.addStorageHost(0);
        replacement.startProcess();
        runCommand(new AdminCommand.ReplaceNode(holder.getNodeId(), replacement.getNodeId(), false));
        String lostToken = incrementCounter();

        recoverFrom(holder, isRestarted ? holder::cutPower : () -> {});

        assertThat(readValue(token)).isEqualTo("1");
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
    }

    @Test
    void memberOfARemovedGroupSuppliesItsShards() {
        String token = removeGroupWithoutHolder();

        loseGroup(1);
        runRecovery(new RecoverGroup(1, List.of(), List.of(1)));

        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void copyOfUnknownHistoryIsKeptWithoutItsTokens() {
        String token = removeGroupWithoutHolder();
        scenario.cluster.getGroupHosts(0).forEach(Host::killProcess);
        rebuildCoordinators();

        loseGroup(1);
        runRecovery(new RecoverGroup(1, List.of(), List.of(1)));

        assertThat(scenario.runCommand("GET", key).getText()).isEqualTo("1");
        assertThat(readCounter(token).getText()).startsWith("BADTOKEN");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorKeepsTheLoggedWritesOfEveryMovedShard(boolean areAppointmentsLost) {
        String secondKey = scenario.players.getShardPlayers(2).getFirst().getProfileKey() + ":second";
        scenario.runForMillis(100);
        DiskImage formerImage = holder.getImage().createCopy();
        incrementCounter();
        scenario.completeMove(0, 1);
        scenario.runCommand("SET", secondKey, "second");
        scenario.completeMove(2, 1);
        scenario.runForMillis(100);
        long endIndex = scenario.getPrimary(0).getImage().getLastLogIndex();
        holder.replaceImage(formerImage);
        holder.startProcess();
        scenario.runUntilSent(Scenario.hasSender(holder)
                .and(envelope -> envelope.message() instanceof Ack ack && ack.durableIndex() >= endIndex));
        holder.cutPower();
        scenario.cluster.listStorageHosts().stream()
                .filter(host -> !host.equals(holder))
                .forEach(host -> host.replaceImage(new DiskImage()));
        if (areAppointmentsLost) {
            deleteAppointments();
        }
        scenario.cluster.listStorageHosts().forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        // The target's recovery ends first, while the source's has yet to apply any entry.
        Fault commitDelay = scenario.network.dropMessages(Scenario.hasType(CommitKeptLog.class));
        scenario.context.scheduler().scheduleAction(5 * SECOND, commitDelay::endFault);
        startRecovery(new RecoverGroup(0));
        runRecovery(new RecoverGroup(1, List.of(), List.of(1)));
        scenario.cluster.waitUntilHealthy();

        assertThat(scenario.runCommand("MGET", key, secondKey)).hasToString("[1, second]");
        scenario.cluster.listStorageHosts().forEach(Host::cutPower);
        scenario.checkRecovery();
        assertThat(scenario.runCommand("MGET", key, secondKey)).hasToString("[1, second]");
    }

    @Test
    void recoveryWaitsUntilAFollowerOfTheFormerOwnerHasAppliedItsLog() {
        String token = incrementCounter();
        moveWithoutHolder();
        Fault lag = dropReplicationToHolder();
        loseGroup(1);
        scenario.context.scheduler().scheduleAction(10 * SECOND, lag::endFault);

        runRecovery(new RecoverGroup(1, List.of(), List.of(1)));

        assertThat(readValue(token)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logOfTheOwnerContinuesTheCopyOfTheFormerOwner(boolean hasGap) {
        String firstToken = incrementCounter();
        Fault lag = dropReplicationToHolder();
        if (hasGap) {
            incrementCounter();
        }
        scenario.completeMove(0, 1);
        scenario.runForMillis(2_000);
        String lastToken = incrementCounter();
        for (StorageHost host : scenario.cluster.getGroupHosts(1)) {
            host.cutPower();
            host.getImage().deleteStore(DamageScenario.findStoreId(host, 0));
        }
        scenario.cluster.listStorageHosts().forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        runRecovery(new RecoverGroup(1));
        lag.endFault();
        scenario.cluster.listStorageHosts().forEach(Host::cutPower);
        scenario.checkRecovery();

        assertThat(readValue(hasGap ? firstToken : lastToken)).isEqualTo(hasGap ? "1" : "2");
    }

    @Test
    void nextCoordinatorWaitsForTheHolderOfTheBestCopy() {
        String token = loseGroupExceptForAnOldDisk();
        Fault copyDelay = scenario.network.dropMessages(Scenario.hasType(FetchStore.class));
        List<AdminResult> results = startRecovery(new RecoverGroup(1));
        scenario.runUntilSent(Scenario.hasType(FetchStore.class));

        holder.setPaused(true);
        scenario.getElectedCoordinator().killProcess();
        scenario.runForMillis(15_000);
        holder.setPaused(false);
        copyDelay.endFault();

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Done.class);
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void recoveryWaitsForAShownCopyWhoseHolderStoppedBeforeTheCommand() {
        String token = loseGroupExceptForAnOldDisk();
        RecoverGroup command =
                new RecoverGroup(1, List.of(), List.of(), fetchPreview(1).shards());
        holder.killProcess();
        scenario.context.scheduler().scheduleAction(10 * SECOND, holder::startProcess);

        runRecovery(command);

        assertThat(holder.isRunning()).isTrue();
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void shardOfAGroupThatWasLostWithTheCoordinatorsCanBeAbandoned() {
        String lostToken = incrementCounter();
        scenario.cluster.getGroupHosts(0).forEach(host -> host.replaceImage(new DiskImage()));
        rebuildCoordinators();
        assertThat(scenario.cluster.fetchStatus().problems())
                .anyMatch(problem -> problem.contains("no known group owns"));

        runRecovery(new RecoverGroup(1, List.of(), List.of(0, 2)));

        assertThat(scenario.cluster.fetchStatus().isReady()).isTrue();
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
        assertThat(readValue(incrementCounter())).isEqualTo("1");
    }

    /** Returns the token of a write that only {@link #holder} has. */
    private String loseGroupExceptForAnOldDisk() {
        scenario.completeMove(0, 1);
        scenario.runForMillis(100);
        StorageHost survivor = scenario.getAsyncFollower(1);
        DiskImage oldImage = survivor.getImage().createCopy();
        scenario.completeMove(0, 0);
        String token = incrementCounter();
        moveWithoutHolder();
        loseOtherDisks(survivor, () -> survivor.replaceImage(oldImage));
        holder.startProcess();
        scenario.runForMillis(3_000);
        return token;
    }

    private String removeGroupWithoutHolder() {
        String token = incrementCounter();
        moveWithoutHolder();
        runCommand(new AdminCommand.DrainGroup(0));
        scenario.runForMillis(2_000);
        runCommand(new AdminCommand.RemoveGroup(0));
        return token;
    }

    private Fault dropReplicationToHolder() {
        scenario.runForMillis(100);
        return scenario.network.dropMessages(
                Scenario.hasReceiver(holder).and(Scenario.hasType(ReplicationMessage.class)));
    }

    private void moveWithoutHolder() {
        scenario.runForMillis(100);
        holder.cutPower();
        scenario.completeMove(0, 1);
        scenario.runForMillis(2_000);
    }

    /** Empties every disk of the group, and then starts {@link #holder}. */
    private void loseGroup(int groupId) {
        StorageHost member = scenario.getPrimary(groupId);
        loseOtherDisks(member, () -> member.replaceImage(new DiskImage()));
        holder.startProcess();
        scenario.runForMillis(3_000);
    }

    private List<AdminResult> startRecovery(RecoverGroup command) {
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster.getAdmin().sendCommand(command, 60 * SECOND, results::add);
        return results;
    }

    private void runCommand(AdminCommand command) {
        scenario.cluster.runCommand(command, AdminResult.Done.class);
    }
}
