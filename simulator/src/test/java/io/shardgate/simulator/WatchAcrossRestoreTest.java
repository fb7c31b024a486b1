package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.Reply;
import io.shardgate.simulator.cluster.RouterConnection;
import io.shardgate.simulator.cluster.RouterHost;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router and its connections outlive a restore. No checker is attached, because a restore loses writes. */
class WatchAcrossRestoreTest {
    private final SimulationContext context = new SimulationContext(1, null);
    private final SimulatedCluster cluster = new SimulatedCluster(context, ClusterSettings.createDefault(1, 1, 1));
    private final RouterHost router = cluster.getRouters().getFirst();
    private RouterConnection writer;
    private RouterConnection watcher;

    @BeforeEach
    void writeInitialValue() {
        cluster.createCluster();
        waitUntilServing();
        writer = new RouterConnection(router);
        watcher = new RouterConnection(router);
        writeValue("gold", "100", 1);
    }

    /** With 30 writes after the restore, the shard's sequence is above that of the watch again. */
    @ParameterizedTest
    @CsvSource({"0", "30"})
    void execFailsAfterARestore(int laterWriteCount) {
        stopServers();
        Map<StorageHost, DiskImage> backupImages = new LinkedHashMap<>();
        cluster.listStorageHosts()
                .forEach(host -> backupImages.put(host, host.getImage().createCopy()));
        Map<String, byte[]> backupMetadata = cluster.getMetadata().copyContents();
        startServers();
        writeValue("other", "lost", 20);
        assertThat(runCommand(watcher, "WATCH", "gold").getText()).isEqualTo("OK");

        stopServers();
        backupImages.forEach(StorageHost::replaceImage);
        backupImages.keySet().forEach(StorageHost::eraseContinuityRecords);
        cluster.getMetadata().restoreContents(backupMetadata);
        startServers();
        writeValue("gold", "5100", 1);
        writeValue("other", "kept", laterWriteCount);

        assertThat(spendGold()).isEqualTo("5100");
        runCommand(watcher, "WATCH", "gold");
        assertThat(spendGold()).isEqualTo("90");
    }

    /** No restart skip follows a rolling restart, so only the age of the watch fails it. */
    @Test
    void execFailsOnAPrimaryThatStartedAfterTheWatch() {
        runCommand(watcher, "WATCH", "gold");
        for (StorageHost host : cluster.getGroupHosts(0)) {
            host.killProcess();
            context.scheduler().runFor(Durations.SECOND);
            host.startProcess();
            waitUntilServing();
        }

        assertThat(spendGold()).isEqualTo("100");
        runCommand(watcher, "WATCH", "gold");
        assertThat(spendGold()).isEqualTo("90");
    }

    @Test
    void execSucceedsAfterAFailover() {
        runCommand(watcher, "WATCH", "gold");
        cluster.findPrimary(0).killProcess();
        context.scheduler().runFor(3 * Durations.SECOND);
        assertThat(spendGold()).isEqualTo("90");
    }

    /** Runs the transaction of the watcher, and returns the gold after it. */
    private String spendGold() {
        runCommand(watcher, "MULTI");
        runCommand(watcher, "SET", "gold", "90");
        assertThat(runCommand(watcher, "EXEC").isError()).isFalse();
        return runCommand(writer, "GET", "gold").getText();
    }

    private void writeValue(String key, String value, int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            assertThat(runCommand(writer, "SET", key, value).getText()).isEqualTo("OK");
        }
    }

    private Reply runCommand(RouterConnection connection, String... command) {
        List<Reply> replies = new ArrayList<>();
        connection.sendCommand(List.of(command), replies::add);
        assertThat(context.scheduler().runUntil(() -> !replies.isEmpty(), 5 * Durations.SECOND))
                .isTrue();
        return replies.getFirst();
    }

    private void stopServers() {
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.listStorageHosts().forEach(Host::killProcess);
        context.scheduler().runFor(Durations.SECOND);
    }

    private void startServers() {
        cluster.getHosts().forEach(Host::startProcess);
        waitUntilServing();
    }

    private void waitUntilServing() {
        cluster.waitUntilHealthy();
        context.scheduler().runFor(3 * Durations.SECOND);
    }
}
