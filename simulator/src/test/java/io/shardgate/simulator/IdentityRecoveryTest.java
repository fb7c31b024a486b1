package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.core.admin.AdminCommand.RecoverGroup;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.simulator.disk.DiskImage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries that override the rules for replaced disks and for rebuilds. */
class IdentityRecoveryTest extends RecoveryFixture {
    private final StorageHost follower = scenario.getAsyncFollower(0);

    IdentityRecoveryTest() {
        super(1, 1);
    }

    @Test
    void replacedDiskReturnsWhenItIsTheOnlyCopy() {
        String token = incrementCounter();
        scenario.runForMillis(100);
        DiskImage replacedImage = follower.getImage();
        follower.replaceImage(new DiskImage());
        follower.startProcess();
        scenario.runUntil(follower::isVerified);
        follower.replaceImage(replacedImage);

        recoverFrom(follower, () -> {});

        assertThat(readValue(token)).isEqualTo("1");
        scenario.cluster.waitUntilHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryCompletesARebuildThatLacksOneDisk(boolean isBlankMemberRunning) {
        follower.replaceImage(new DiskImage());
        String token = incrementCounter();
        scenario.cluster.getMetadata().restoreContents(Map.of());
        scenario.runForMillis(4_000);
        if (isBlankMemberRunning) {
            // A primary that keeps running would complete the rebuild without an operator.
            StorageHost primary = scenario.getPrimary(0);
            primary.killProcess();
            primary.startProcess();
            follower.startProcess();
            scenario.runForMillis(2_000);
        }
        assertThat(scenario.fetchGroup(0).problem()).contains("rebuilding");

        runRecovery(new RecoverGroup(0, isBlankMemberRunning ? List.of() : List.of(follower.getNodeId()), List.of()));

        assertThat(readValue(token)).isEqualTo("1");
        follower.startProcess();
        scenario.cluster.waitUntilHealthy();
    }
}
