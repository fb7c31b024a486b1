package io.shardgate.simulator.fault;

import static io.shardgate.simulator.runtime.Durations.SECOND;

import io.shardgate.backup.ArchiveVerifier;
import io.shardgate.backup.format.ClusterArchive;
import io.shardgate.core.admin.AdminCommand;
import io.shardgate.core.admin.AdminResult;
import io.shardgate.core.admin.BackupStatus;
import io.shardgate.core.runtime.WorkerLane;
import io.shardgate.simulator.archive.SimulatedArchive;
import io.shardgate.simulator.check.Checkers;
import io.shardgate.simulator.check.RestorePointChecker;
import io.shardgate.simulator.cluster.SimulatedCluster;
import io.shardgate.simulator.runtime.InvariantViolation;
import io.shardgate.simulator.runtime.SeededRandom;
import io.shardgate.simulator.runtime.SimulatedProcess;
import io.shardgate.simulator.runtime.SimulationContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A backup that runs during the faults, to an archive that fails at times. */
public final class RandomBackup {
    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final RestorePointChecker checker;
    private final AdminCommand.StartBackup command;
    private boolean isStopped;

    public RandomBackup(SimulatedCluster cluster, Checkers checkers) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.checker = new RestorePointChecker(cluster, checkers.shards());
        SeededRandom random = context.random();
        this.command = new AdminCommand.StartBackup(
                SimulatedArchive.URL,
                random.nextLogUniform(100, 1_000),
                random.nextLogUniform(1_000, 20_000),
                1_000_000);
    }

    /** The command fails until the cluster is initialized, and a later one changes only the settings' version. */
    public void scheduleSteps() {
        SeededRandom random = context.random();
        context.scheduler().scheduleAction(random.nextLong(SECOND), () -> {
            if (isStopped) {
                return;
            }
            cluster.getArchive()
                    .setFailureProbability(random.nextBoolean(0.8) ? 0 : random.chooseElement(List.of(0.05, 1.0)));
            SimulatedProcess process = random.chooseElement(cluster.getHosts()).getProcess();
            if (process != null && random.nextBoolean(0.2)) {
                context.scheduler()
                        .scheduleAction(random.nextLong(3 * SECOND), process.stallLane(WorkerLane.ARCHIVE)::endFault);
            }
            if (cluster.getArchive().getObjects().size() <= 1 || random.nextBoolean(0.1)) {
                AdminCommand next = random.nextBoolean(0.1) ? new AdminCommand.StopBackup() : command;
                cluster.getAdmin()
                        .sendCommand(next, SECOND, result -> cluster.getAdmin().recordResult(next, result));
            }
            scheduleSteps();
        });
    }

    /** Requires a restore point from after this call, and an intact archive. */
    public void checkRecovery() {
        isStopped = true;
        cluster.getArchive().setFailureProbability(0);
        context.scheduler()
                .runUntil(() -> !cluster.getAdmin().hasRunningCommand(), SimulatedCluster.LIVENESS_TIMEOUT_NANOS);
        long formerCount = checker.getConsistentPointCount();
        cluster.waitUntilResolved(() -> {
            BackupStatus status = cluster.runCommand(new AdminCommand.GetBackup(), AdminResult.Backup.class)
                    .backup();
            if (!status.settings().isRunning()) {
                cluster.runCommand(command, AdminResult.Done.class);
            }
            return checker.getConsistentPointCount() > formerCount + 1
                            && status.problem().isEmpty()
                    ? Optional.empty()
                    : Optional.of("the backup has not recovered: " + status);
        });
        checker.checkRemainingPoints();
        verifyArchive();
    }

    /** Every point has restored the right rows, so the verifier must name no object. */
    private void verifyArchive() {
        try {
            ClusterArchive archive = new ClusterArchive(
                    cluster.getArchive(), cluster.fetchStatus().clusterId());
            List<String> problems = ArchiveVerifier.verifyArchive(archive, _ -> {}).problems().stream()
                    .filter(problem -> problem.contains("object="))
                    .toList();
            if (!problems.isEmpty()) {
                throw new InvariantViolation("IntactArchive", problems.toString());
            }
        } catch (IOException e) {
            throw new InvariantViolation("IntactArchive", String.valueOf(e.getMessage()), e);
        }
    }
}
