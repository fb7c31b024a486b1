package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Old disks undo a write that a watcher has read, and the new primary's process is older than the watch. */
class WatchAcrossRestartSkipTest extends BackupFixture {
    private final RouterConnection watcher = new RouterConnection(router);
    private final StorageHost survivor = cluster.getGroupHosts(0).stream()
            .filter(host -> !host.equals(cluster.findPrimary(0)))
            .toList()
            .getLast();

    WatchAcrossRestartSkipTest() {
        super(ClusterSettings.createDefault(1, 1, 1));
    }

    @BeforeEach
    void undoWatchedWrite() {
        runCommand("SET", KEY, "100");
        runForSeconds(1);
        Map<StorageHost, DiskImage> oldImages = new LinkedHashMap<>();
        cluster.getGroupHosts(0)
                .forEach(host -> oldImages.put(host, host.getImage().createCopy()));
        oldImages.remove(survivor);
        Backup oldFiles = new Backup(oldImages, cluster.getMetadata().copyContents());
        Fault partition =
                cluster.getNetwork().dropMessages(Scenario.hasSender(survivor).or(Scenario.hasReceiver(survivor)));
        runCommand("SET", KEY, "1000");
        runWatcherCommand("WATCH", KEY);
        assertThat(runWatcherCommand("GET", KEY).getText()).isEqualTo("1000");

        cluster.getCoordinators().forEach(Host::killProcess);
        copyFilesBack(oldFiles);
        runForSeconds(60);
        partition.endFault();
        startServers();
        switchToSurvivor();
    }

    private void switchToSurvivor() {
        if (!survivor.equals(cluster.findPrimary(0))) {
            cluster.runCommand(new AdminCommand.SwitchPrimary(0, survivor.getNodeId()), AdminResult.Done.class);
        }
        runForSeconds(6);
    }

    @Test
    void transactionFailsAfterTheSkip() {
        cluster.runCommand(new AdminCommand.SwitchPrimary(0, ""), AdminResult.Done.class);
        runCommand("SET", "{" + KEY + "}other", "1");
        switchToSurvivor();

        assertTransactionFails("DECRBY", KEY, "900");
    }

    @Test
    void transactionThatCausesTheSkipFails() {
        assertTransactionFails("DECRBY", KEY, "900");
    }

    @Test
    void readOnlyTransactionFailsBeforeTheSkip() {
        cluster.getNetwork()
                .dropMessages(envelope -> envelope.sender().equals(router)
                        && envelope.receiver() instanceof StorageHost host
                        && !host.equals(cluster.findPrimary(0)));
        for (int index = 0; index < 10; index++) {
            runCommand("GET", KEY);
        }

        assertTransactionFails("GET", KEY);
    }

    private void assertTransactionFails(String... command) {
        assertThat(runTransaction(command).isNull()).as("whether EXEC failed").isTrue();
        assertThat(runCommand("GET", KEY)).isEqualTo("100");

        runWatcherCommand("WATCH", KEY);
        assertThat(runTransaction(command).getElement(0).getText()).isIn("100", "-800");
    }

    private Reply runTransaction(String... command) {
        runWatcherCommand("MULTI");
        runWatcherCommand(command);
        return runWatcherCommand("EXEC");
    }

    private Reply runWatcherCommand(String... command) {
        List<Reply> replies = new ArrayList<>();
        watcher.sendCommand(List.of(command), replies::add);
        context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        return replies.getFirst();
    }
}
