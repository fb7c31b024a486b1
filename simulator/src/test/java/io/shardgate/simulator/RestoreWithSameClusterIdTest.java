package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.coordinator.metadata.AppointmentsRecord.TermRange;
import io.shardgate.coordinator.metadata.GroupPhase;
import io.shardgate.coordinator.metadata.GroupRecord;
import io.shardgate.coordinator.metadata.StoredMetadata;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import io.shardgate.simulator.runtime.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata of a restore by release 0.2.0, which kept the cluster ID, still refuses the directories from after the backup. */
class RestoreWithSameClusterIdTest extends AbandonedHistoryFixture {
    RestoreWithSameClusterIdTest() {
        super(3);
    }

    /** After a fast clock, the later term is above the skipped range. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterDirectoryOfAListedMemberIsRefused(boolean isAboveRange) {
        StorageHost member = cluster.getGroupHosts(0).getLast();
        DiskImage laterImage = member.getImage().createCopy();
        restoreAndSkipTerms(isAboveRange);
        member.replaceImage(laterImage);
        runForSeconds(3);

        assertHostsChangeNothing(List.of(member));
        assertThat(cluster.fetchStatus().groups().getFirst().problem()).contains("written after a restored backup");
    }

    @Test
    void forcedRecoveryTakesNoCopyFromALaterMember() {
        StorageHost laterMember = replaceMember(2);
        restoreAndSkipTerms(false);
        assertHostsChangeNothing(List.of(laterMember));
        for (StorageHost host : cluster.getGroupHosts(0).subList(0, 3)) {
            host.replaceImage(new DiskImage());
            host.startProcess();
        }
        runForSeconds(3);

        assertThat(cluster.runCommand(new AdminCommand.RecoverGroup(0), AdminResult.Failed.class)
                        .reason())
                .endsWith("--abandon-shard 0");
    }

    @Test
    void unfinishedRestoreIgnoresTheStoreOfADrainedLaterGroup() {
        List<StorageHost> laterHosts = addGroup();
        moveShard(3);
        laterHosts.getLast().killProcess();
        cluster.runCommand(new AdminCommand.DrainGroup(3), AdminResult.Done.class);
        runForSeconds(3);
        copyFilesBackExcept(backup, List.of());
        editMetadata(stored -> List.of(stored.groups().getFirst().withPhase(new GroupPhase.Recovering(true))));
        cluster.getCoordinators().forEach(Host::startProcess);
        laterHosts.forEach(Host::startProcess);
        runForSeconds(3);
        startServers();

        assertHostsChangeNothing(laterHosts);
    }

    private void restoreAndSkipTerms(boolean isAboveRange) {
        GroupRecord later = StoredMetadata.decodeEntries(cluster.getMetadata().copyContents())
                .groups()
                .getFirst();
        long listVersion = later.membership().version() + 1;
        copyFilesBackExcept(backup, List.of());
        editMetadata(stored -> {
            GroupRecord group = stored.groups().getFirst();
            TermRange range = isAboveRange
                    ? new TermRange(group.allocatedTerm() + 1, later.allocatedTerm() - 1, listVersion)
                    : new TermRange(group.allocatedTerm() + 1, later.allocatedTerm(), 0);
            return List.of(
                    group.withMembership(group.membership().withVersion(listVersion)),
                    stored.appointments().getFirst().withSkippedTerms(List.of(range)));
        });
        startServers();
    }
}
