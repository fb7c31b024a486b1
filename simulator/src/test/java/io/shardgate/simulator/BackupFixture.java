package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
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

/** A cluster that is stopped, copied and restored. No checker is attached, because a restore loses writes. */
abstract class BackupFixture {
    /** A key of shard 0, which starts in group 0. */
    static final String KEY = "b";

    record Backup(Map<StorageHost, DiskImage> imagesByHost, Map<String, byte[]> metadata) {}

    final SimulationContext context = new SimulationContext(1, null);
    final SimulatedCluster cluster;
    final RouterHost router;
    /** Has the value "saved", which the cluster has since replaced with "undone". */
    final Backup backup;

    BackupFixture() {
        this(ClusterSettings.createDefault(3, 1, 3));
    }

    BackupFixture(ClusterSettings settings) {
        this(settings, FormatLevels.MAX_SUPPORTED);
    }

    /** The cluster is created at {@code formatLevel}, and runs this release from its next start. */
    BackupFixture(ClusterSettings settings, int formatLevel) {
        cluster = new SimulatedCluster(context, settings);
        router = cluster.getRouters().getFirst();
        cluster.getCoordinators().forEach(host -> host.setMaxFormatLevel(formatLevel));
        cluster.createCluster();
        cluster.getCoordinators().forEach(host -> host.setMaxFormatLevel(FormatLevels.MAX_SUPPORTED));
        cluster.waitUntilHealthy();
        runForSeconds(2);
        assertThat(runCommand("SET", KEY, "saved")).isEqualTo("OK");
        backup = takeBackup();
        startServers();
        assertThat(runCommand("SET", KEY, "undone")).isEqualTo("OK");
    }

    /** Leaves the servers stopped. */
    final Backup takeBackup() {
        stopServers();
        Map<StorageHost, DiskImage> imagesByHost = new LinkedHashMap<>();
        cluster.listStorageHosts()
                .forEach(host -> imagesByHost.put(host, host.getImage().createCopy()));
        return new Backup(imagesByHost, cluster.getMetadata().copyContents());
    }

    void restoreFiles(Backup restored) {
        restored.imagesByHost().forEach((host, image) -> host.replaceImage(image.createCopy()));
        cluster.getMetadata().restoreContents(restored.metadata());
    }

    final void declareRestore() {
        cluster.getCoordinators().forEach(Host::startProcess);
        cluster.runCommand(new AdminCommand.RestoreCluster(), AdminResult.Done.class);
    }

    final void moveShard(int targetGroupId) {
        cluster.runCommand(new AdminCommand.MoveShard(0, targetGroupId), AdminResult.Move.class);
        cluster.waitUntilHealthy();
        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isEqualTo(targetGroupId);
    }

    final void stopServers() {
        cluster.getCoordinators().forEach(Host::killProcess);
        cluster.listStorageHosts().forEach(Host::killProcess);
        runForSeconds(3);
    }

    /** Starts the servers that {@link #backup} includes. */
    final void startServers() {
        cluster.getCoordinators().forEach(Host::startProcess);
        backup.imagesByHost().keySet().forEach(Host::startProcess);
        cluster.waitUntilHealthy();
        runForSeconds(2);
    }

    final void runForSeconds(int durationSeconds) {
        context.scheduler().runFor(durationSeconds * Durations.SECOND);
    }

    final String runCommand(String... command) {
        return fetchReply(command).getText();
    }

    final Reply fetchReply(String... command) {
        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(router, List.of(command), replies::add);
        context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        return replies.getFirst();
    }
}
