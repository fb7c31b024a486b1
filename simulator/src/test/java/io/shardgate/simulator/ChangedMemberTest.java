package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasType;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.message.MoveMessage.AbortNotice;
import io.shardgate.core.message.MoveMessage.CopyReply;
import io.shardgate.core.message.MoveMessage.CopyRequest;
import io.shardgate.core.message.MoveMessage.HandoffNotice;
import io.shardgate.core.message.MoveMessage.ImportStatus;
import io.shardgate.core.message.ReplicationMessage.FollowRequest;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.storage.log.ControlEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Members change their address or their disk while others still refer to the former one. */
class ChangedMemberTest {
    private final Scenario scenario = new Scenario(2, 2);

    @Test
    void groupSurvivesAFailureAfterAnotherNodeTookTheAddressOfAMember() {
        scenario.submitDeposit();
        scenario.reuseAddress(scenario.getAsyncFollower(0), scenario.getAsyncFollower(1));
        scenario.cluster.waitUntilHealthy();
        scenario.getPrimary(0).killProcess();
        scenario.submitDeposit();
        assertThat(scenario.readGold(scenario.player)).isEqualTo(200);
    }

    @Test
    void handoffCompletesAfterEveryAddressInTheMovePlanHasChanged() {
        scenario.submitDeposit();
        Fault noticeLoss = scenario.network.dropMessages(hasType(HandoffNotice.class));
        List<Envelope> notices = scenario.recordMessages(hasType(HandoffNotice.class));
        scenario.startMove(0, 1);
        scenario.awaitFirst(notices);
        scenario.cluster.listStorageHosts().forEach(host -> host.changeAddress(scenario.network.allocateAddress()));
        noticeLoss.endFault();
        scenario.cluster.listStorageHosts().forEach(StorageHost::startProcess);
        assertThat(scenario.readGold(scenario.player)).isEqualTo(100);
        scenario.checkRecovery();
        assertThat(scenario.fetchShard(0).groupId()).isEqualTo(1);
    }

    @Test
    void targetDeletesItsCopyAfterTheSourceHasAbortedSplitAndChangedEveryAddress() {
        scenario.submitDeposit();
        List<Envelope> imports = scenario.recordMessages(hasType(ControlEntry.MoveInBegin.class));
        Fault linkLoss = scenario.network.dropMessages(
                hasType(ImportStatus.class).or(hasType(AbortNotice.class)).and(_ -> !imports.isEmpty()));
        long moveId = scenario.startMove(0, 1);
        scenario.awaitFirst(imports);
        scenario.runMoveCommand(new AdminCommand.CancelMove(moveId));
        scenario.awaitMove(moveId);
        scenario.completeSplit(0);
        List<StorageHost> sourceHosts = scenario.cluster.getGroupHosts(0);
        sourceHosts.forEach(host -> host.changeAddress(scenario.network.allocateAddress()));
        linkLoss.endFault();
        sourceHosts.forEach(StorageHost::startProcess);

        scenario.runUntil(() -> scenario.cluster.getGroupHosts(1).stream()
                .allMatch(host -> host.getImage().listStores().stream().noneMatch(store -> store.shardId() == 0)));
    }

    @Test
    void targetCommitsAfterBothFollowersCopiedACheckpointToDisksThatWereNeverListed() {
        scenario.submitDeposit();
        Fault copyLoss = scenario.network.dropMessages(hasType(CopyRequest.class));
        scenario.startMove(0, 1);
        scenario.runUntilSent(hasType(CopyRequest.class));
        Fault sessionLoss = scenario.network.dropMessages(hasType(FollowRequest.class));
        Map<StorageHost, DiskImage> formerImages = new LinkedHashMap<>();
        for (StorageHost follower : List.of(scenario.getSyncFollower(1), scenario.getAsyncFollower(1))) {
            formerImages.put(follower, follower.getImage());
            follower.replaceImage(new DiskImage());
            follower.startProcess();
        }
        var replies = scenario.recordMessages(
                hasType(CopyReply.class).and(envelope -> formerImages.containsKey(envelope.sender())));
        copyLoss.endFault();
        scenario.runForMillis(2_000);
        assertThat(replies).isNotEmpty().allMatch(envelope -> ((CopyReply) envelope.message()).sequence() < 0);

        formerImages.forEach(StorageHost::replaceImage);
        sessionLoss.endFault();
        scenario.checkRecovery();
    }
}
