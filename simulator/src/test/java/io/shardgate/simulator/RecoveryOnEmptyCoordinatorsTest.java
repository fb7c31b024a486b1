package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryOnEmptyCoordinatorsTest extends RecoveryFixture {
    RecoveryOnEmptyCoordinatorsTest() {
        super(1, 1);
    }

    @Test
    void onlySurvivingDiskOfAClusterIsRecovered() {
        String token = incrementCounter();
        for (StorageHost host : List.of(scenario.getSyncFollower(0), scenario.getAsyncFollower(0))) {
            host.replaceImage(new DiskImage());
            host.startProcess();
        }
        rebuildCoordinators();

        runRecovery(new RecoverGroup(0));

        assertThat(readValue(token)).isEqualTo("1");
        scenario.checkRecovery();
    }
}
