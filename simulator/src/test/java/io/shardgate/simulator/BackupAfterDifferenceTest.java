package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.cluster.StorageHost;
import io.shardgate.storage.runtime.ScrubSettings;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A scrub's difference makes no point suspect whose backup has begun after it. */
class BackupAfterDifferenceTest {
    private final Scenario scenario = DamageScenario.createScenario(2, 2, new ScrubSettings(2_000, 1_000));

    @Test
    void stopDoesNotRecordTheEarlierDifferenceOfARemovedGroup() throws IOException {
        StorageHost follower = scenario.getAsyncFollower(0);
        new DamageScenario(scenario).submitDeposits(5);
        follower.alterStore(DamageScenario.findStoreId(follower, 0), 0);
        scenario.runUntil(() -> !follower.getImage().listQuarantines().isEmpty());
        scenario.runForMillis(15_000);
        scenario.completeMove(0, 1);
        scenario.cluster.runCommand(new AdminCommand.RemoveGroup(0), AdminResult.Done.class);
        ArchiveFixture backup = new ArchiveFixture(scenario);

        scenario.cluster.runCommand(new AdminCommand.StopBackup(), AdminResult.Done.class);
        scenario.runForMillis(15_000);

        assertThat(backup.archive.listPoints()).isNotEmpty();
        assertThat(ArchiveVerifier.verifyArchive(backup.archive, _ -> {}).problems())
                .isEmpty();
    }
}
