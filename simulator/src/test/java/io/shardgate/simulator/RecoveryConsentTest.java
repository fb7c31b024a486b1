package io.shardgate.simulator;

import static io.shardgate.simulator.runtime.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.RecoveryPreview;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.Fence;
import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ReplicationMessage.LogEntry;
import io.shardgate.protocol.SessionToken;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery gives up only the members and shards that the operator names. */
class RecoveryConsentTest extends RecoveryFixture {
    RecoveryConsentTest() {
        super(2, 4);
    }

    @Test
    void twoBlankMembersAreNotRecoveredWhileTheIntactOneIsAbsent() {
        String token = incrementCounter();
        StorageHost survivor = scenario.getPrimary(0);
        loseOtherDisks(survivor, survivor::killProcess);
        survivor.killProcess();
        scenario.runForMillis(2_000);

        assertThat(fetchPreview(0).absentMemberIds()).containsExactly(survivor.getNodeId());
        assertThat(runRefusedRecovery(new RecoverGroup(0)))
                .endsWith("--abandon-member " + survivor.getNodeId() + " --abandon-shard 0,2");
        assertThat(runRefusedRecovery(new RecoverGroup(0, List.of(survivor.getNodeId()), List.of(0))))
                .endsWith("--abandon-shard 2");

        survivor.startProcess();
        scenario.runForMillis(2_000);
        assertThat(runRefusedRecovery(new RecoverGroup(0, List.of(survivor.getNodeId()), List.of())))
                .contains("the absent members of groupId=0 are []");
        assertThat(runRefusedRecovery(new RecoverGroup(0, List.of(), List.of(0))))
                .contains("without an intact copy are []");
        runRecovery(new RecoverGroup(0));
        assertThat(readValue(token)).isEqualTo("1");
        scenario.checkRecovery();
    }

    @Test
    void previewShowsWhatEachMemberHoldsAndChangesNothing() {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        String lostToken = incrementCounter();
        scenario.runForMillis(2_000);
        survivor.killProcess();
        loseOtherDisks(survivor, lag);
        Heartbeat before = survivor.getStatus();

        RecoveryPreview preview = fetchPreview(0);

        assertThat(preview.primaryId()).isEqualTo(survivor.getNodeId());
        assertThat(preview.candidates()).hasSize(3).allSatisfy(candidate -> {
            assertThat(candidate.isBlank()).isEqualTo(!candidate.nodeId().equals(survivor.getNodeId()));
            assertThat(candidate.stores()).hasSize(candidate.isBlank() ? 0 : 2);
        });
        assertThat(preview.shards().getFirst())
                .isEqualTo(new RecoveryPreview.ShardOutcome(
                        0, survivor.getNodeId(), getSequence(keptToken), getSequence(lostToken)));
        assertThat(survivor.getStatus().commitIndex()).isEqualTo(before.commitIndex());
        assertThat(survivor.getStatus().term()).isEqualTo(before.term());
    }

    /** A new coordinator has not seen the survivor's copies, so only the missing consent stops it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryWaitsForASurvivorThatStopsAfterTheCommandWasAccepted(boolean restartsCoordinators) {
        String token = incrementCounter();
        StorageHost survivor = scenario.getSyncFollower(0);
        scenario.runForMillis(100);
        loseOtherDisks(survivor, () -> {});
        List<AdminResult> results = new ArrayList<>();
        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 100 * SECOND, results::add);
        scenario.runUntilSent(Scenario.hasType(Fence.class));
        survivor.killProcess();
        if (restartsCoordinators) {
            scenario.cluster.getCoordinators().forEach(Host::killProcess);
            scenario.cluster.getCoordinators().forEach(Host::startProcess);
        }

        assertThat(scenario.awaitFirst(results)).isInstanceOf(AdminResult.Failed.class);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("1");
    }

    /** Unlike the holder of the best copy, this member is protected by no other rule. */
    @Test
    void recoveryNeedsConsentForABlankMemberThatStopsAfterTheCommandWasAccepted() {
        String token = incrementCounter();
        StorageHost absentHost = scenario.getAsyncFollower(0);
        scenario.runForMillis(100);
        loseOtherDisks(scenario.getSyncFollower(0), () -> {});
        List<Envelope> appointments = scenario.recordMessages(Scenario.hasType(Appoint.class));
        scenario.cluster.getAdmin().sendCommand(new RecoverGroup(0), 100 * SECOND, _ -> {});
        scenario.runUntilSent(Scenario.hasType(Fence.class));

        absentHost.killProcess();
        scenario.runForMillis(20_000);

        assertThat(appointments).isEmpty();
        runRecovery(new RecoverGroup(0, List.of(absentHost.getNodeId()), List.of()));
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void abandonedMemberWithMoreWritesStopsAndKeepsItsFiles() {
        incrementCounter();
        StorageHost absentHost = scenario.getPrimary(0);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        incrementCounter();
        recoverWithout(absentHost, survivor, lag);
        DiskImage image = absentHost.getImage();
        long lastIndex = image.getLastLogIndex();
        LogEntry lastEntry = image.findLogEntry(lastIndex);

        absentHost.startProcess();
        scenario.runUntil(() -> !absentHost.isRunning());

        assertThat(absentHost.getImage()).isSameAs(image);
        assertThat(image.findLogEntry(lastIndex)).isSameAs(lastEntry);
        assertThat(image.listStores()).hasSize(2);
        assertThat(readValue(SessionToken.NEW)).isEqualTo("1");
        absentHost.replaceImage(new DiskImage());
        scenario.checkRecovery();
    }

    @Test
    void statusDoesNotAdviseErasingADiskThatReturnsAfterTheRecovery() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost survivor = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(survivor);
        incrementCounter();
        DiskImage formerImage = primary.getImage();
        recoverFrom(survivor, lag);
        scenario.checkRecovery();

        primary.replaceImage(formerImage);
        primary.startProcess();
        scenario.runForMillis(3_000);

        assertThat(scenario.fetchGroup(0).problem())
                .contains("archive the directory")
                .doesNotContain("empty the directory");
    }

    @Test
    void abandonedMemberThatWasBehindRejoins() {
        StorageHost absentHost = scenario.getAsyncFollower(0);
        Fault lag = stopReplicationTo(absentHost);
        String token = incrementCounter();
        recoverWithout(absentHost, scenario.getSyncFollower(0), lag);

        DiskImage image = absentHost.getImage();

        scenario.checkRecovery();

        assertThat(absentHost.getImage()).isSameAs(image);
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void replacedDiskReturnsWhenNoOtherIsLeft() {
        String keptToken = incrementCounter();
        StorageHost survivor = scenario.getAsyncFollower(0);
        scenario.runForMillis(100);
        DiskImage formerImage = survivor.getImage();
        survivor.replaceImage(new DiskImage());
        scenario.checkRecovery();
        String lostToken = incrementCounter();

        recoverFrom(survivor, () -> survivor.replaceImage(formerImage));

        assertThat(readValue(keptToken)).isEqualTo("1");
        assertThat(readCounter(lostToken).getText()).startsWith("BADTOKEN");
    }

    @Test
    void emptyCoordinatorsRecoverAGroupWithoutItsThirdMember() {
        String token = incrementCounter();
        StorageHost absentHost = scenario.getAsyncFollower(0);
        scenario.cluster.getHosts().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(Map.of());
        scenario.cluster.getHosts().stream()
                .filter(host -> !host.equals(absentHost))
                .forEach(Host::startProcess);
        scenario.runForMillis(5_000);

        assertThat(runRefusedRecovery(new RecoverGroup(0))).endsWith("--abandon-member " + absentHost.getNodeId());
        runRecovery(new RecoverGroup(0, List.of(absentHost.getNodeId()), List.of()));

        scenario.checkRecovery();
        assertThat(readValue(token)).isEqualTo("1");
    }

    @Test
    void recoveryWaitsForARunningMemberThatHasNotJoined() {
        StorageHost primary = scenario.getPrimary(0);
        StorageHost syncFollower = scenario.getSyncFollower(0);
        Fault lag = stopReplicationTo(scenario.getAsyncFollower(0));
        String token = incrementCounter();
        primary.killProcess();
        syncFollower.replaceImage(new DiskImage());
        lag.endFault();
        Fault joinDelay =
                scenario.network.dropMessages(Scenario.hasType(JoinGrant.class).and(Scenario.hasReceiver(primary)));
        scenario.cluster.getGroupHosts(0).forEach(Host::startProcess);
        scenario.runForMillis(2_000);
        scenario.context.scheduler().scheduleAction(10 * SECOND, joinDelay::endFault);

        runRecovery(new RecoverGroup(0));

        assertThat(readValue(token)).isEqualTo("1");
    }

    private void recoverWithout(StorageHost absentHost, StorageHost survivor, Fault lag) {
        absentHost.killProcess();
        survivor.killProcess();
        DiskImage image = absentHost.getImage();
        loseOtherDisks(survivor, lag);
        absentHost.replaceImage(image);
        scenario.runForMillis(2_000);
        assertThat(runRefusedRecovery(new RecoverGroup(0))).endsWith("--abandon-member " + absentHost.getNodeId());
        runRecovery(new RecoverGroup(0, List.of(absentHost.getNodeId()), List.of()));
    }
}
