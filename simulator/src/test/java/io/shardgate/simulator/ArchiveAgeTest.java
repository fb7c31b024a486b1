package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.runtime.Durations;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long the objects of an archive stay, and how long its newest point needs them. */
class ArchiveAgeTest {
    private static final long RETENTION_MILLIS = 24_000;

    private final Scenario scenario = new Scenario(1, 1);
    private final SimulatedArchive store = scenario.cluster.getArchive();
    private final ClusterArchive archive =
            new ClusterArchive(store, scenario.cluster.fetchStatus().clusterId());

    /** Expired objects are deleted at intervals of half this retention. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedValueLeavesTheArchiveWithTheRetention(boolean isSplit) {
        String value = new Random(1)
                .ints(20_000, '!', '~')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        assertThat(scenario.runCommand("SET", "{ann}:photo", value)).hasToString("OK");
        startBackup();
        scenario.runForMillis(2_000);
        List<String> names = store.getObjects().keySet().stream()
                .filter(name -> store.getObjects().get(name).length > value.length() / 2)
                .toList();
        assertThat(names).isNotEmpty();
        if (isSplit) {
            scenario.cluster.runCommand(new AdminCommand.SplitShard(0), AdminResult.class);
        }

        assertThat(scenario.runCommand("ERASETAG", "ann")).hasToString("1");
        scenario.runForMillis(RETENTION_MILLIS * 3 / 2 + 5_000);

        assertThat(store.getObjects().keySet())
                .as("the objects with erased bytes after the retention and the next deletion")
                .doesNotContainAnyElementsOf(names);
    }

    @Test
    void newestPointOfAnIdleShardSurvivesALifecycleRuleOfFourRetentions() throws IOException {
        store.addPutListener(name -> scheduleDeletion(name, 4 * RETENTION_MILLIS));
        scenario.submitDeposit();
        startBackup();

        scenario.runForMillis(6 * RETENTION_MILLIS);

        assertThat(ClusterArchive.listClusterIds(store))
                .as("the archive beside a lifecycle rule")
                .containsExactly(archive.clusterId());
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .as("the archive beside a lifecycle rule")
                .isEmpty();
        assertThat(archive.listPoints().getLast().timeMillis())
                .isGreaterThan(scenario.router.getWallClockMillis() - RETENTION_MILLIS);
    }

    @Test
    void replacedCheckpointsOfAnIdleShardExpire() throws IOException {
        scenario.submitDeposit();
        startBackup();

        scenario.runForMillis(10 * RETENTION_MILLIS);

        assertThat(store.getObjects().keySet())
                .filteredOn(name -> name.endsWith("-index"))
                .hasSizeBetween(1, 3);
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems()).isEmpty();
    }

    private void startBackup() {
        scenario.cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, RETENTION_MILLIS, 1_000_000),
                AdminResult.Done.class);
    }

    /** A later write of the object starts its age again. */
    private void scheduleDeletion(String name, long ageMillis) {
        byte[] content = store.getObjects().get(name).clone();
        store.getObjects().put(name, content);
        scenario.context
                .scheduler()
                .scheduleAction(
                        ageMillis * Durations.MILLISECOND,
                        () -> store.getObjects().remove(name, content));
    }
}
