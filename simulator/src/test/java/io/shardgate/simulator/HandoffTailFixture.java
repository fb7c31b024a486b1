package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.cluster.StorageLimits;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;

/**
 * The only surviving disk of group 0 ends in an uncommitted Handoff and one later write, and the appointments are lost. Shard 0 has since been
 * written in group 1, and has moved back.
 */
abstract class HandoffTailFixture extends RecoveryFixture {
    final StorageHost source = scenario.getPrimary(0);
    final String tailKey = key + ":tail";

    HandoffTailFixture(int formatLevel) {
        ClusterSettings defaults = ClusterSettings.createDefault(2, 2, 2);
        StorageLimits limits = new StorageLimits(3_600_000, 1 << 24, 1 << 20, 1 << 20, 20_000, 1 << 26);
        super(defaults.withBehavior(defaults.timing(), defaults.disk(), limits), formatLevel);
    }

    /** Returns the tokens of two acknowledged writes: of {@link #tailKey} after the Handoff, and of {@link #key} on the target. */
    final List<String> loseDisksWithCommittedTail() {
        Fault commitDelay = scenario.appendUncommittedHandoff();
        List<Reply> replies = scenario.startPipeline("SESSION NEW REQID tail SET " + tailKey + " 1");
        scenario.runForMillis(10);
        commitDelay.endFault();
        String tailToken = scenario.awaitFirst(replies).getElement(0).getText();
        DiskImage oldImage = source.getImage().createCopy();

        return List.of(tailToken, writeOnTargetAndLoseDisks(oldImage));
    }

    /** Returns the token of the write. */
    final String writeOnTargetAndLoseDisks(DiskImage oldImage) {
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
