package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Host;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A cluster that changes its members, groups and owners after a backup. */
abstract class AbandonedHistoryFixture extends BackupFixture {
    private int writeCount;

    AbandonedHistoryFixture(int formatLevel) {
        super(ClusterSettings.createDefault(3, 1, 3), formatLevel);
    }

    final void copyFilesBackExcept(Backup restored, List<StorageHost> omittedHosts) {
        stopServers();
        Map<StorageHost, DiskImage> imagesByHost = new LinkedHashMap<>(restored.imagesByHost());
        omittedHosts.forEach(imagesByHost::remove);
        copyFilesBack(new Backup(imagesByHost, restored.metadata()));
    }

    final void assertHostsChangeNothing(List<StorageHost> laterHosts) {
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
        assertThat(runCommand("SET", KEY, "new")).isEqualTo("OK");

        laterHosts.forEach(Host::startProcess);
        runForSeconds(10);

        assertThat(cluster.listStorageHosts()).allMatch(Host::isRunning);
        assertThat(cluster.fetchStatus().shards().getFirst().groupId()).isZero();
        assertThat(runCommand("GET", KEY)).isEqualTo("new");
    }

    /** Restarts every server except {@code absentHosts}, with empty coordinators. */
    final void rebuildCoordinatorsWithout(List<StorageHost> absentHosts) {
        stopServers();
        cluster.getMetadata().restoreContents(Map.of());
        cluster.getHosts().stream().filter(host -> !absentHosts.contains(host)).forEach(Host::startProcess);
        runForSeconds(20);
    }

    final void recoverFromFirstMember(int groupId) {
        List<StorageHost> members = cluster.getGroupHosts(groupId);
        members.getFirst().killProcess();
        members.subList(1, 3).forEach(host -> host.replaceImage(new DiskImage()));
        members.forEach(Host::startProcess);
        runForSeconds(6);
        cluster.runCommand(new AdminCommand.RecoverGroup(groupId), AdminResult.Done.class);
        runForSeconds(3);
    }

    final void runUndeclaredRestore() {
        stopServers();
        copyFilesBack(backup);
        startServers();
    }

    final void runDeclaredRestore(Backup restored) {
        stopServers();
        copyFilesBack(restored);
        declareRestore();
        startServers();
    }

    final void startDrainedLaterGroup() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        moveShard(1);
        runForSeconds(3);
        runUndeclaredRestore();

        assertHostsChangeNothing(laterHosts);
    }

    final List<StorageHost> addGroup() {
        List<StorageHost> hosts =
                Stream.generate(() -> cluster.addStorageHost(2)).limit(3).toList();
        hosts.forEach(Host::startProcess);
        cluster.runCommand(
                new AdminCommand.AddGroup(hosts.stream().map(Host::getNodeId).toList(), false),
                AdminResult.GroupAdded.class);
        return hosts;
    }

    /** Returns the token of the write. */
    final String writeValue(String value) {
        return fetchReply("SESSION", "NEW", "REQID", "write-" + writeCount++, "SET", KEY, value)
                .getElement(0)
                .getText();
    }

    final String fetchVersion() {
        return fetchReply("KEYVERSION", KEY).toString();
    }

    final List<StorageHost> listHostsExcept(StorageHost omittedHost) {
        return cluster.listStorageHosts().stream()
                .filter(host -> !host.equals(omittedHost))
                .toList();
    }

    final StorageHost replaceMember(int hostIndex) {
        String formerId = cluster.getGroupHosts(0).get(hostIndex).getNodeId();
        StorageHost host = cluster.addStorageHost(0);
        host.startProcess();
        cluster.runCommand(new AdminCommand.ReplaceNode(formerId, host.getNodeId(), false), AdminResult.Done.class);
        return host;
    }
}
