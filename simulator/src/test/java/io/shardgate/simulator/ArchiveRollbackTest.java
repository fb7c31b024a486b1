package io.shardgate.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.backup.format.PointName;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.message.BackupMessage.UploadReply;
import io.shardgate.core.message.BackupMessage.UploadState;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.RestorePointChecker;
import io.shardgate.simulator.runtime.Envelope;
import io.shardgate.simulator.runtime.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive returns to a state that has the last point, but lacks a later upload. The fixture restores each new point. */
class ArchiveRollbackTest {
    private final Scenario scenario = new Scenario(1, 1);
    private final SimulatedArchive store = scenario.cluster.getArchive();
    private final List<String> lostNames = new ArrayList<>();

    @Test
    void checkpointThatLosesAPartDuringItsUploadIsRepeated() {
        scenario.submitDeposit();
        undoNextPut("-part-");
        List<Envelope> failures = scenario.recordMessages(
                envelope -> envelope.message() instanceof UploadReply reply && reply.state() == UploadState.FAILED);

        ArchiveFixture backup = new ArchiveFixture(scenario);

        assertThat(lostNames).hasSize(1);
        assertThat(failures).isNotEmpty();
        backup.checker.checkRemainingPoints();
    }

    @Test
    void segmentThatIsLostBeforeItsPointIsRepeated() {
        ArchiveFixture backup = new ArchiveFixture(scenario);
        undoNextPut("/segments/");

        scenario.submitDeposit();
        backup.waitForRestorePoint();

        assertThat(lostNames).hasSize(1);
        backup.checker.checkRemainingPoints();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-part-", "-index"})
    void checkpointThatIsLostAfterItsUploadIsRepeated(String nameInfix) {
        scenario.submitDeposit();
        store.addPutListener(name -> {
            if (lostNames.isEmpty() && name.contains(nameInfix)) {
                lostNames.add(name);
            }
        });
        RestorePointChecker checker = new RestorePointChecker(scenario.cluster, scenario.checkers.shards());
        startBackup();
        scenario.runUntilSent(envelope -> envelope.message() instanceof UploadReply reply
                && reply.state() == UploadState.COMPLETED
                && !lostNames.isEmpty());
        assertThat(store.getObjects().remove(lostNames.getFirst())).isNotNull();

        scenario.runUntil(() -> checker.getConsistentPointCount() > 0);

        checker.checkRemainingPoints();
    }

    @Test
    void statusHasAProblemWhileSegmentsAreLostAndTheChainThenContinuesWithoutAGap() throws IOException {
        ArchiveFixture backup = new ArchiveFixture(scenario);
        long firstSequence = backup.readLastChain(0).firstSequence();
        AtomicBoolean isLosing = new AtomicBoolean(true);
        store.addPutListener(name -> {
            if (isLosing.get() && name.contains("/segments/")) {
                store.getObjects().remove(name);
            }
        });

        scenario.submitDeposit();
        scenario.runForMillis(2_000);
        // The samples span several repetitions of the upload, and the time at which the backup becomes late.
        for (int sampleCount = 0; sampleCount < 100; sampleCount++) {
            assertThat(scenario.cluster.fetchStatus().problems()).anyMatch(problem -> problem.contains("/segments/"));
            scenario.runForMillis(300);
        }
        isLosing.set(false);
        backup.waitForRestorePoint();

        assertThat(scenario.cluster.fetchStatus().problems()).isEmpty();
        assertThat(backup.readLastChain(0).sequence()).isGreaterThan(firstSequence);
        for (PointName name : backup.archive.listPoints().stream()
                .dropWhile(name -> !name.isConsistent())
                .toList()) {
            assertThat(name.kind()).isEqualTo(PointName.Kind.CONSISTENT);
        }
        assertThat(ArchiveVerifier.verifyArchive(backup.archive, _ -> {}).problems())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pointWhoseSegmentIsLostDuringItsWriteIsNotContinued(boolean isCoordinatorRestarted) throws IOException {
        startBackup();
        scenario.runForMillis(3_000);
        store.addPutListener(name -> {
            if (lostNames.isEmpty() && name.contains("/points/")) {
                store.getObjects().keySet().stream()
                        .filter(key -> key.contains("/segments/"))
                        .forEach(lostNames::add);
                lostNames.forEach(store.getObjects()::remove);
            }
        });
        scenario.submitDeposit();
        scenario.runUntil(() -> !lostNames.isEmpty());
        // It restores each later point.
        RestorePointChecker checker = new RestorePointChecker(scenario.cluster, scenario.checkers.shards());
        if (isCoordinatorRestarted) {
            scenario.cluster.getCoordinators().forEach(Host::killProcess);
            scenario.cluster.getCoordinators().forEach(Host::startProcess);
        }

        scenario.runUntil(() -> checker.getConsistentPointCount() > 1);

        ClusterArchive archive =
                new ClusterArchive(store, scenario.cluster.fetchStatus().clusterId());
        assertThat(ArchiveVerifier.verifyArchive(archive, _ -> {}).problems())
                .containsExactly("the archive lacks object=" + lostNames.getFirst());
    }

    private void startBackup() {
        scenario.cluster.runCommand(
                new AdminCommand.StartBackup(SimulatedArchive.URL, 1_000, 3_600_000, 1_000_000),
                AdminResult.Done.class);
    }

    private void undoNextPut(String nameInfix) {
        store.addPutListener(name -> {
            if (lostNames.isEmpty() && name.contains(nameInfix)) {
                lostNames.add(name);
                store.getObjects().remove(name);
            }
        });
    }
}
