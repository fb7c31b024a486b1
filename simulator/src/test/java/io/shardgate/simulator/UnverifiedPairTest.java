package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.disk.RecordLifetime;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The primary restarts before it has excluded a dead follower, which alone had acknowledged the last write. */
class UnverifiedPairTest extends RecoveryFixture {
    private final StorageHost deadHost = scenario.getSyncFollower(0);
    private String token;

    UnverifiedPairTest() {
        super(1, 1);
    }

    @BeforeEach
    void restartPrimaryBeforeExclusion() {
        scenario.cluster.setRecordLifetime(RecordLifetime.PROCESS);
        StorageHost primary = scenario.getPrimary(0);
        Fault lag = stopReplicationTo(scenario.getAsyncFollower(0));
        token = incrementCounter();
        deadHost.killProcess();
        primary.cutPower();
        lag.endFault();
        primary.startProcess();
        scenario.runForMillis(10_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
    }

    @AfterEach
    void checkThatNoWriteIsLost() {
        scenario.cluster.waitUntilHealthy();
        assertThat(readValue(token)).isEqualTo("1");
        assertThat(readValue(incrementCounter())).isEqualTo("2");
    }

    @BeforeEach
    void dropCommitReports() {
        scenario.cluster.dropCommitReports();
    }

    @Test
    void statusNamesTheRemedies() {
        assertThat(scenario.fetchGroup(0).problem()).contains("start " + deadHost.getNodeId(), "group recover");
        deadHost.startProcess();
    }

    @Test
    void statusDoesNotAdviseASecondBlankMember() {
        StorageHost wipedHost = scenario.cluster.getGroupHosts(0).stream()
                .filter(Host::isRunning)
                .findFirst()
                .orElseThrow();
        wipedHost.replaceImage(new DiskImage());
        wipedHost.startProcess();
        scenario.runForMillis(5_000);

        assertThat(scenario.fetchGroup(0).problem()).contains("is blank").doesNotContain("empty data directory");
        deadHost.startProcess();
        recoverStoppedGroup();
    }

    @Test
    void deadMemberStartsWithAnEmptyDataDirectory() {
        deadHost.replaceImage(new DiskImage());
        deadHost.startProcess();
        recoverStoppedGroup();
    }

    @Test
    void deadMemberStartsOnAnotherHost() {
        scenario.startDuplicate(deadHost, new DiskImage(), false);
        recoverStoppedGroup();
    }

    @Test
    void deadMemberIsAbandoned() {
        runRecovery(new RecoverGroup(0, List.of(deadHost.getNodeId()), List.of()));
        deadHost.startProcess();
    }

    private void recoverStoppedGroup() {
        scenario.runForMillis(5_000);
        assertThat(scenario.cluster.findPrimary(0)).isNull();
        runRecovery(new RecoverGroup(0));
    }
}
