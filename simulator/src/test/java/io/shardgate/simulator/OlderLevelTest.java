package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.codec.FormatLevels;
import io.shardgate.core.message.ControlMessage.Appoint;
import io.shardgate.core.message.ControlMessage.FormatNotice;
import io.shardgate.simulator.cluster.ClusterSettings;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.runtime.Fault;
import io.shardgate.simulator.runtime.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** This release starts on the files of a cluster below its lowest running level. */
@ParameterizedClass
@ValueSource(ints = {2, 3, 4})
class OlderLevelTest extends BackupFixture {
    OlderLevelTest(int formatLevel) {
        super(ClusterSettings.createDefault(3, 1, 3), formatLevel);
    }

    @BeforeEach
    void restoreOlderFiles() {
        stopServers();
        router.killProcess();
        copyFilesBack(backup);
        router.startProcess();
    }

    @Test
    void electionRaisesTheLevelWithoutOneMember() {
        StorageHost absent = cluster.getGroupHosts(0).getLast();
        cluster.getHosts().stream()
                .filter(host -> !host.isRunning() && !host.equals(absent))
                .forEach(Host::startProcess);
        runForSeconds(10);
        // The copied files have no continuity records.
        cluster.runCommand(new AdminCommand.ResumeGroups(List.of(0)), AdminResult.Done.class);

        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
        absent.startProcess();
        cluster.waitUntilHealthy();
        runForSeconds(2);
        assertThat(cluster.fetchStatus().formatLevel()).isEqualTo(FormatLevels.MIN_RUNNING);
        assertThat(cluster.listStorageHosts())
                .allMatch(host -> host.getStatus().formatLevel() == FormatLevels.MIN_RUNNING);
    }

    @Test
    void noMemberIsAppointedBeforeItHasLearnedTheRaisedLevel() {
        List<Object> appointments = new ArrayList<>();
        cluster.getNetwork().addObserver(envelope -> {
            if (envelope.message() instanceof Appoint) {
                appointments.add(envelope);
            }
        });
        Fault noticeLoss = cluster.getNetwork().dropMessages(Scenario.hasType(FormatNotice.class));
        cluster.getHosts().stream().filter(host -> !host.isRunning()).forEach(Host::startProcess);
        runForSeconds(10);
        assertThat(appointments).isEmpty();

        noticeLoss.endFault();

        cluster.waitUntilHealthy();
        assertThat(runCommand("GET", KEY)).isEqualTo("saved");
    }
}
