package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.FormatRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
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
import io.shardgate.simulator.disk.OlderDataEditor;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Host;
import io.shardgate.simulator.runtime.SimulationContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** A cluster that is stopped, copied and restored. No checker is attached, because a restore loses writes. */
abstract class BackupFixture {
    /** A key of shard 0, which starts in group 0. */
    static final String KEY = "b";

    static final String KEY_OF_SHARD_1 = "c";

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

    /** The {@link #backup} has {@code formatLevel}. */
    BackupFixture(ClusterSettings settings, int formatLevel) {
        cluster = new SimulatedCluster(context, settings);
        router = cluster.getRouters().getFirst();
        cluster.getHosts().forEach(host -> host.setMaxFormatLevel(Math.max(formatLevel, FormatLevels.MIN_RUNNING)));
        cluster.createCluster();
        cluster.getHosts().forEach(host -> host.setMaxFormatLevel(FormatLevels.MAX_SUPPORTED));
        cluster.waitUntilHealthy();
        runForSeconds(2);
        assertThat(runCommand("SET", KEY, "saved")).isEqualTo("OK");
        if (formatLevel < FormatLevels.MIN_RUNNING) {
            lowerFormatLevel(formatLevel);
        }
        backup = takeBackup();
        startServers();
        assertThat(runCommand("SET", KEY, "undone")).isEqualTo("OK");
    }

    private void lowerFormatLevel(int formatLevel) {
        stopServers();
        cluster.listStorageHosts().forEach(host -> OlderDataEditor.lowerFormatLevel(host.getImage(), formatLevel));
        editMetadata(stored ->
                List.of(new FormatRecord(formatLevel), stored.cluster().withAutomaticSplits(false)));
    }

    /** Leaves the servers stopped. */
    final Backup takeBackup() {
        stopServers();
        Map<StorageHost, DiskImage> imagesByHost = new LinkedHashMap<>();
        cluster.listStorageHosts()
                .forEach(host -> imagesByHost.put(host, host.getImage().createCopy()));
        return new Backup(imagesByHost, cluster.getMetadata().copyContents());
    }

    /** Without {@link #declareRestore}, this is an unsupported restore that keeps the cluster ID. */
    void copyFilesBack(Backup restored) {
        restored.imagesByHost().forEach((host, image) -> host.replaceImage(image.createCopy()));
        restored.imagesByHost().keySet().forEach(StorageHost::eraseContinuityRecords);
        cluster.getMetadata().restoreContents(restored.metadata());
    }

    /** Restores the present files of the stopped servers as a new cluster, and restarts the router. */
    final void declareRestore() {
        declareRestore(backup.imagesByHost().keySet());
    }

    /** Like {@link #declareRestore()}, but only the directories of {@code verifiedHosts} match the manifest. */
    final void declareRestore(Collection<StorageHost> verifiedHosts) {
        long clusterId =
                cluster.runCommand(prepareRestore(), AdminResult.Restored.class).clusterId();
        verifiedHosts.forEach(host -> host.getImage().assignClusterId(clusterId));
        router.killProcess();
        router.startProcess();
    }

    /** Starts the coordinators empty, and returns the command that restores their former metadata. */
    final AdminCommand.RestoreCluster prepareRestore() {
        Map<String, byte[]> metadata = cluster.getMetadata().copyContents();
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getCoordinators().forEach(Host::startProcess);
        return AdminCommand.RestoreCluster.createCommand(1, metadata, List.of(0));
    }

    /** Adds the entries that {@code editor} derives from the metadata of the stopped coordinators. */
    final void editMetadata(Function<StoredMetadata, List<StoredMetadata.Entry>> editor) {
        Map<String, byte[]> contents = new TreeMap<>(cluster.getMetadata().copyContents());
        editor.apply(StoredMetadata.decodeEntries(contents))
                .forEach(entry ->
                        contents.put(entry.getKey(), StoredMetadata.encodeEntry(entry, FormatLevels.MAX_SUPPORTED)));
        cluster.getMetadata().restoreContents(contents);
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

    /** Checks that no read or write of {@link #KEY} succeeds. */
    final void assertShardIsStopped() {
        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(router, List.of("GET", KEY), replies::add);
        RouterConnection.sendSingleCommand(router, List.of("SET", "{" + KEY + "}other", "1"), replies::add);
        runForSeconds(20);
        assertThat(replies).allMatch(Reply::isError);
    }

    final Reply fetchReply(String... command) {
        List<Reply> replies = new ArrayList<>();
        RouterConnection.sendSingleCommand(router, List.of(command), replies::add);
        context.scheduler().runUntil(() -> !replies.isEmpty(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        return replies.getFirst();
    }
}
