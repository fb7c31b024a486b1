package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadRequest;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.runtime.Durations;
import io.shardgate.simulator.runtime.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long the objects of an archive stay, and how long its newest point needs them. */
class ArchiveAgeTest {
    private static final long RETENTION_MILLIS = 24_000;

    /** Does not compress, so the size of an object shows it. */
    private static final String PHOTO =
            new Random(1).ints(20_000, '!', '~').mapToObj(Character::toString).collect(Collectors.joining());

    private final Scenario scenario = new Scenario(1, 1);
    private final SimulatedArchive store = scenario.cluster.getArchive();
    private final ClusterArchive archive =
            new ClusterArchive(store, scenario.cluster.fetchStatus().clusterId());

    /** Expired objects are deleted at intervals of half this retention. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasedValueLeavesTheArchiveWithTheRetention(boolean isSplit) {
        assertThat(scenario.runCommand("SET", "{ann}:photo", PHOTO)).hasToString("OK");
        startBackup();
        scenario.runForMillis(2_000);
        List<String> names = listObjectsWithPhoto();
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
    void erasedValueInASegmentThatSpansACheckpointLeavesWithTheRetention() {
        Fault requestHold = scenario.network.holdMessages(Scenario.hasType(UploadRequest.class));
        Fault replyHold = scenario.network.holdMessages(
                envelope -> envelope.message() instanceof UploadReply reply && !reply.isAwaitingMark());
        scenario.cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 4_000, RETENTION_MILLIS, 1_000_000),
                AdminResult.Done.class);
        scenario.runUntilSent(Scenario.hasType(UploadRequest.class));
        assertThat(scenario.runCommand("SET", "{ann}:photo", PHOTO)).hasToString("OK");
        assertThat(scenario.runCommand("ERASETAG", "ann")).hasToString("1");
        scenario.runForMillis(2_000);
        requestHold.endFault();
        scenario.runUntil(() -> store.getObjects().keySet().stream().anyMatch(name -> name.endsWith("-index")));
        assertThat(scenario.runCommand("SET", "{bob}:gold", "1")).hasToString("OK");
        replyHold.endFault();
        scenario.runForMillis(1_000);
        assertThat(listObjectsWithPhoto()).singleElement().asString().contains("segments");

        scenario.runForMillis(RETENTION_MILLIS * 3 / 2 + 9_000);

        assertThat(listObjectsWithPhoto()).isEmpty();
    }

    @Test
    void idleShardIsCopiedDailyAtALongInterval() {
        AdminCommand start = new AdminCommand.StartBackup(
                SimulatedArchive.URL,
                Duration.ofHours(2).toMillis(),
                Duration.ofDays(7).toMillis(),
                1_000_000);
        scenario.cluster.runCommand(start, AdminResult.Done.class);
        scenario.runForMillis(2_000);
        scenario.cluster
                .getHosts()
                .forEach(host -> host.setClockOffsetMillis(Duration.ofHours(25).toMillis()));

        scenario.cluster.runCommand(start, AdminResult.Done.class);
        scenario.runForMillis(2_000);

        assertThat(store.getObjects().keySet())
                .filteredOn(name -> name.endsWith("-index"))
                .hasSize(2);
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

    private List<String> listObjectsWithPhoto() {
        return store.getObjects().keySet().stream()
                .filter(name -> store.getObjects().get(name).length > PHOTO.length() / 2)
                .toList();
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
