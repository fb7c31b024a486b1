package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasEntryAfter;
import static io.shardgate.simulator.Scenario.hasSender;
import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The only surviving disk of group 0 ends in an uncommitted Handoff and one later write, and the appointments are lost. Shard 0 has since been
 * written in group 1, and has moved back.
 */
class HandoffTailRecoveryTest extends RecoveryFixture {
    private final StorageHost source = scenario.getPrimary(0);
    private final String tailKey = key + ":tail";

    HandoffTailRecoveryTest() {
        ClusterSettings defaults = ClusterSettings.createDefault(2, 2, 2);
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 1 << 20, 1 << 20, 20_000, 1 << 26);
        super(new Scenario(1, defaults.withBehavior(defaults.timing(), defaults.disk(), limits)));
    }

    @Test
    void logOfTheTargetContinuesAWriteThatFollowedTheHandoff() {
        Fault commitDelay = scenario.appendUncommittedHandoff();
        List<Reply> replies = scenario.startPipeline("SESSION NEW REQID tail SET " + tailKey + " 1");
        scenario.runForMillis(10);
        commitDelay.endFault();
        String tailToken = scenario.awaitFirst(replies).getElement(0).getText();
        DiskImage oldImage = source.getImage().createCopy();

        String token = writeOnTargetAndRecover(oldImage);

        assertThat(scenario.runCommand("MGET", tailKey, key)).hasToString("[1, 1]");
        assertThat(readValue(tailToken)).isEqualTo("1");
        assertThat(readValue(token)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void targetThatActivatesWithoutThatWriteDoesNotReuseItsSequence(boolean isNoticeFromCoordinator) {
        Fault commitDelay = scenario.appendUncommittedHandoff();
        Fault tailLoss = scenario.network.dropMessages(
                hasSender(source).and(hasEntryAfter(source.getStatus().lastIndex())));
        RouterHost lostRouter = scenario.cluster.getRouters().getLast();
        RouterConnection.sendSingleCommand(lostRouter, List.of("SET", tailKey, "1"), _ -> {});
        scenario.runForMillis(10);
        Fault noticeLoss = scenario.network.dropMessages(hasType(HandoffNotice.class)
                .and(envelope ->
                        source.isRunning() || envelope.sender() instanceof StorageHost == isNoticeFromCoordinator));
        commitDelay.endFault();
        scenario.runForMillis(10);
        DiskImage oldImage = source.getImage().createCopy();
        List.of(source, lostRouter).forEach(Host::killProcess);
        tailLoss.endFault();
        scenario.awaitMove(1);
        noticeLoss.endFault();
        List.of(source, lostRouter).forEach(Host::startProcess);
        scenario.cluster.waitUntilHealthy();

        String token = writeOnTargetAndRecover(oldImage);

        assertThat(scenario.runCommand("GET", key)).hasToString("1");
        assertThat(scenario.runCommand("GET", tailKey).isNull()).isTrue();
        assertThat(readValue(token)).isEqualTo("1");
    }

    /** Returns the token of the write. */
    private String writeOnTargetAndRecover(DiskImage oldImage) {
        scenario.awaitMove(1);
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(1);
        discardImportedWrites();
        String token = incrementCounter();
        scenario.completeMove(0, 0);
        scenario.runForMillis(5_000);
        List<StorageHost> members = scenario.cluster.getGroupHosts(0);
        members.forEach(host -> host.replaceImage(host.equals(source) ? oldImage : new DiskImage()));
        // A router would know a commit that proves the surviving log.
        scenario.cluster.getRouters().forEach(Host::killProcess);
        deleteAppointments();
        members.forEach(Host::startProcess);
        scenario.cluster.getRouters().forEach(Host::startProcess);
        scenario.runForMillis(5_000);
        runRecovery(new RecoverGroup(0));
        return token;
    }

    private void discardImportedWrites() {
        String otherKey = scenario.players.getShardPlayers(1).getFirst().getProfileKey() + ":save";
        for (int index = 0; index < 40; index++) {
            scenario.runCommand("SET", otherKey, index + "x".repeat(2_000));
        }
        scenario.runForMillis(30_000);
    }
}
