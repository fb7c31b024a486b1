package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.JoinGrant;
import io.shardgate.core.message.ControlMessage.JoinRefusal;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** An operator acts on a refusal, so only a coordinator with the current member list may send one. */
class JoinRefusalTest {
    private final Scenario scenario = new Scenario(1, 2);

    @Test
    void oldMetadataDoesNotCallTheCurrentDiskReplaced() {
        StorageHost member = scenario.getAsyncFollower(0);
        List<StorageHost> peers = List.of(scenario.getPrimary(0), scenario.getSyncFollower(0));
        var oldMetadata = scenario.cluster.getMetadata().copyContents();
        member.replaceImage(new DiskImage());
        scenario.checkRecovery();
        List<Fault> partitions =
                peers.stream().map(scenario::cutFromCoordinators).toList();
        member.killProcess();
        scenario.cluster.getMetadata().restoreContents(oldMetadata);

        member.startProcess();

        assertThat(scenario.runUntilSent(Scenario.hasType(JoinRefusal.class))
                        .message()
                        .toString())
                .doesNotContain("--data-dir");
        partitions.forEach(Fault::endFault);
        scenario.checkRecovery();
    }

    @Test
    void deposedCoordinatorRefusesNoDisk() {
        StorageHost member = scenario.getAsyncFollower(0);
        StorageHost otherFollower = scenario.getSyncFollower(0);
        DiskImage formerImage = member.getImage();
        List<Envelope> grants = scenario.recordMessages(Scenario.hasType(JoinGrant.class));
        member.replaceImage(new DiskImage());
        scenario.checkRecovery();
        Host deposed = scenario.getElectedCoordinator();
        // A paused coordinator is not elected again.
        deposed.setPaused(true);
        scenario.cluster.getMetadata().deposeLeader(TimeUnit.SECONDS.toNanos(6));
        scenario.runUntil(() -> scenario.cluster.getCoordinators().stream()
                .anyMatch(host -> scenario.cluster.getMetadata().isLeader(host.getProcess())));
        deposed.setPaused(false);
        List<Envelope> refusals = scenario.recordMessages(Scenario.hasType(JoinRefusal.class));

        // Beside two intact members, the former disk would join as a blank one.
        otherFollower.killProcess();
        member.replaceImage(formerImage);
        member.startProcess();
        scenario.runForMillis(10_000);

        assertThat(refusals)
                .map(Envelope::sender)
                .isNotEmpty()
                .doesNotContain(grants.getLast().sender());
    }
}
