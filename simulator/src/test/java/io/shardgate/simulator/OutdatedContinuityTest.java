package io.shardgate.simulator;

import static io.shardgate.simulator.Scenario.hasEntryAfter;
import static io.shardgate.simulator.Scenario.hasReceiver;
import static io.shardgate.simulator.Scenario.hasSender;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.message.ControlMessage.Heartbeat;
import io.shardgate.core.topology.LogPosition;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A continuity record or a stored proof that no longer describes its position's log. */
class OutdatedContinuityTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final StorageHost primary = scenario.getPrimary(0);
    private final StorageHost staleFollower = scenario.getSyncFollower(0);
    private final StorageHost follower = scenario.getAsyncFollower(0);

    /** The partial catch-up overwrites the recorded log end. */
    @Test
    void missingEntryIsReportedAfterAPartialCatchUpAndARestart() {
        DiskImage oldImage = follower.getImage().createCopy();
        for (int index = 0; index < 8; index++) {
            scenario.runCommand("SET", "key", "x".repeat(400_000));
        }
        scenario.runForMillis(500);
        follower.replaceImage(oldImage);
        follower.startProcess();
        long oldIndex = follower.getStatus().lastIndex();
        LogPosition missingLogEnd = follower.getStatus().missingLogEnd();
        assertThat(missingLogEnd).isNotNull();
        scenario.network.dropMessages(hasReceiver(follower).and(hasEntryAfter(missingLogEnd.index() - 1)));
        scenario.runUntil(() -> follower.getStatus().durableIndex() > oldIndex);

        follower.killProcess();
        follower.startProcess();

        assertThat(follower.getStatus().missingLogEnd()).isEqualTo(missingLogEnd);
    }

    /** Only the clone and the primary's lost disk have the write, and neither the metadata nor a running member knows of the clone. */
    @Test
    void proofInRolledBackMetadataDoesNotCompleteASupersededLog() {
        scenario.cluster.dropCommitReports();
        scenario.runForMillis(500);
        Map<String, byte[]> oldMetadata = scenario.cluster.getMetadata().copyContents();
        DiskImage oldImage = primary.getImage().createCopy();
        Fault partition = scenario.network.dropMessages(hasSender(staleFollower).or(hasReceiver(staleFollower)));
        follower.killProcess();
        StorageHost clone =
                scenario.startDuplicate(follower, follower.getImage().createCopy(), false);
        scenario.runUntil(clone::isVerified);
        scenario.submitDeposit();
        List.of(primary, clone).forEach(Host::killProcess);
        scenario.cluster.getCoordinators().forEach(Host::killProcess);
        scenario.cluster.getMetadata().restoreContents(oldMetadata);
        primary.replaceImage(oldImage);

        scenario.cluster.getCoordinators().forEach(Host::startProcess);
        List.of(primary, follower).forEach(Host::startProcess);
        partition.endFault();
        scenario.runForMillis(15_000);

        assertThat(List.of(primary, staleFollower, follower))
                .extracting(StorageHost::getStatus)
                .allMatch(Heartbeat::hasJoined)
                .noneMatch(Heartbeat::isServing);
    }
}
