package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.ControlMessage.DeletionGrant;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Host;
import org.junit.jupiter.api.Test;

/** {@code cluster restore} accepts no loss of the writes before its backup. */
class IncompleteBackupTest extends BackupFixture {
    @Test
    void absentMemberNeedsTheOperatorsConsent() {
        StorageHost absentHost = cluster.getGroupHosts(0).getLast();
        stopServers();
        declareRestore();
        cluster.getHosts().stream().filter(host -> !host.equals(absentHost)).forEach(Host::startProcess);
        runForSeconds(15);

        assertThat(cluster.findPrimary(0)).isNull();

        startServers();
        assertThat(runCommand("GET", KEY)).isEqualTo("undone");
    }

    @Test
    void logsOfTheOwnerContinueTheCopyOfAFormerOwner() {
        restoreWithoutStores(false);

        assertThat(runCommand("GET", KEY)).isEqualTo("latest");
    }

    private void restoreWithoutStores(boolean areDirectoriesMissing) {
        cluster.getNetwork().dropMessages(Scenario.hasType(DeletionGrant.class));
        cluster.runCommand(new AdminCommand.MoveShard(1, 2), AdminResult.Move.class);
        moveShard(1);
        runCommand("SET", KEY, "latest");
        stopServers();
        for (StorageHost host : cluster.getGroupHosts(1)) {
            if (areDirectoriesMissing) {
                host.replaceImage(new DiskImage());
            } else {
                host.getImage().deleteStore(DamageScenario.findStoreId(host, 0));
            }
        }
        declareRestore();
        cluster.getHosts().forEach(Host::startProcess);
        runForSeconds(15);
    }

    @Test
    void outdatedCopyOfAFormerOwnerNeedsTheOperatorsConsent() {
        restoreWithoutStores(true);

        assertThat(runCommand("GET", KEY)).startsWith("CLUSTERDOWN");

        cluster.runCommand(new AdminCommand.RecoverGroup(1), AdminResult.Done.class);
        cluster.waitUntilHealthy();
        assertThat(runCommand("GET", KEY)).isEqualTo("undone");
    }
}
